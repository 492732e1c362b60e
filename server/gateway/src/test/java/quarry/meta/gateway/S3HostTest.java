package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.gateway.ScriptedNode.raw;
import static quarry.meta.gateway.ScriptedNode.request;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.gateway.S3Signer.Framing;
import software.amazon.awssdk.http.SdkHttpMethod;

/** What {@code DELETE /logs/day-1} does under each host, on a node that was given some names. */
class S3HostTest extends S3Fixture {
  @ParameterizedTest
  @CsvSource({
    "'', 10.1.2.3:7102, logs, day-1",
    "'', [fe80::1]:7102, logs, day-1",
    "'', localhost:7102, logs, day-1",
    "'', sales.localhost:7102, sales, logs/day-1",
    "Meta.Test, META.test.:7102, logs, day-1",
    "meta.test, sales.meta.test, sales, logs/day-1",
    "meta.test, eu.sales.meta.test, eu.sales, logs/day-1",
    "meta.test *.meta.test, sales.meta.test, sales, logs/day-1",
    "meta.test *.meta.test node-1.meta.test, node-1.meta.test, logs, day-1",
    "meta.test s3.meta.test *.s3.meta.test, sales.s3.meta.test, sales, logs/day-1"
  })
  void theNodesNamesSayWhereTheBucketIs(String names, String host, String bucket, String key)
      throws IOException {
    assertThat(delete(names, host)).startsWith("HTTP/1.1 204");
    assertThat(node.requests)
        .containsExactly(
            request(
                "write {object_model:true bucket:'%s' delete {key:'%s'}}".formatted(bucket, key)));
  }

  @ParameterizedTest
  @CsvSource({
    "'', sales.meta.test",
    "'', meta",
    "meta.test, salesmeta.test",
    "*.meta.test, sales.meta.test",
    "*.meta.test, meta.test",
    "meta.test *.nodes.meta.test, sales.nodes.meta.test",
    "meta.test s3.meta.test, sales.s3.meta.test"
  })
  void anUnknownOrAmbiguousHostIsRefusedWithTheRemedy(String names, String host)
      throws IOException {
    assertThat(delete(names, host)).startsWith("HTTP/1.1 400").contains(host, "--host NAME");
    assertThat(node.requests).isEmpty();
  }

  private String delete(String names, String host) throws IOException {
    hosts.set(names.isEmpty() ? List.of() : List.of(names.split(" ")));
    return raw(
        endpoint, S3Signer.sign(SdkHttpMethod.DELETE, host + "/logs/day-1", "", Framing.PLAIN));
  }
}

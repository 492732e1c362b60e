package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** A job makes JSON calls through the proxy, with only its S3 key. */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ProxiedCallsTest {
  private ProxySite site;

  @BeforeAll
  void start(@TempDir Path dir) throws IOException {
    site = new ProxySite(dir);
    site.routeByRange();
    site.start();
    site.addRecords(IntStream.range(0, 300).mapToObj("many/%03d"::formatted));
  }

  @AfterAll
  void stop() throws IOException {
    site.close();
  }

  private String python(Object... arguments) throws IOException {
    return site.script("proxy_calls.py", arguments).strip();
  }

  @Test
  @Order(1)
  void listenersAnswer() throws IOException {
    assertThat(python("answers"))
        .isEqualTo(
            """
            key size etag storageClass modifiedMs contentType
            key size etag storageClass modifiedMs contentType
            999 missing
            10 match
            300 in all\
            """);
  }

  @Test
  @Order(1)
  void aJobCanTellWhenItMustUseS3() throws IOException {
    assertThat(python("refusals"))
        .isEqualTo(
            """
            limited key: 501 no answer
            unknown key: 403 InvalidAccessKeyId
            temporary key: 403 AccessDenied
            unsigned body: 400 XAmzContentSHA256Mismatch
            at the store: 501 no answer\
            """);
  }

  @Test
  @Order(1)
  void callsBeyondAKeysShareAreAnsweredToo() throws IOException {
    site.addRecords(IntStream.range(0, 1000).mapToObj(("long/%03d" + "x".repeat(1000))::formatted));

    assertThat(python("pin_beyond_the_share")).isEqualTo("0");
  }

  @Test
  @Order(2)
  void aPinOutlivesItsProxyButNotTheMarkOrItsListener() throws IOException {
    String[] pins = python("open_pins").split(" ", -1);
    site.startProxy(1, UnaryOperator.identity());
    site.python("await_listeners", ProxySite.BUCKET);
    assertThat(python("use_pin", pins[0])).isEqualTo("0");
    assertThat(python("use_pin", pins[1])).isEqualTo("0");

    site.admin("update-bucket", ProxySite.BUCKET, "--complete=false");
    assertThat(python("use_pin", pins[0])).isEqualTo("BucketNotComplete");
    site.markWithoutProof();

    assertThat(python("use_pin", pins[1], "close-pin")).isEqualTo("answered");
    assertThat(python("use_pin", pins[1])).isEqualTo("PinLost");
    assertThat(python("stat_after_killing", site.pid("listener-1"))).isEqualTo("answered");
    assertThat(python("use_pin", pins[0])).isEqualTo("PinLost");
    assertThat(python("await_refusal_after_killing", site.pid("listener-2")))
        .isEqualTo("no answer");
  }
}

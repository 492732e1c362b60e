package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.QuarryClient;

/** Owners, quotas, settings and totals through JSON and the command line. */
@ExtendWith(SharedCluster.Extension.class)
class BucketSettingsTest {
  @TempDir Path dir;
  private final QuarryClient client;
  private final String bucket;
  private final JsonCaller json;
  private final Cli cli;

  BucketSettingsTest(SharedCluster cluster) {
    client = cluster.client();
    bucket = cluster.newBucket();
    json = new JsonCaller(cluster.describe().listeners().getFirst(), bucket);
    cli = new Cli(cluster.dir());
  }

  @Test
  void aPlainBucketShowsNothingThatWasNeverSet() throws Exception {
    assertThat(json.ok("stat-bucket", "").fieldNames())
        .toIterable()
        .containsExactlyInAnyOrder(
            "index", "name", "createdMs", "complete", "id", "objects", "bytes");
    assertThat(
            json.postOnly("list-buckets", "'prefix':'" + bucket + "'")
                .body()
                .at("/buckets/0")
                .fieldNames())
        .toIterable()
        .containsExactly("name", "createdMs", "complete");
  }

  @Test
  void quotasHoldOverJsonAndCanBeLifted() throws Exception {
    json.ok("update-bucket", "'quotaBytes':10,'quotaObjects':2");
    json.ok("put", "'key':'a','size':10,'etag':'e'");

    assertThat(json.outcome("put", "'key':'b','size':1,'etag':'e'")).isEqualTo("403 QuotaExceeded");
    json.ok("put", "'key':'b','size':0,'etag':'e'");
    assertThat(json.outcome("put", "'key':'c','size':0,'etag':'e'")).isEqualTo("403 QuotaExceeded");

    json.ok("update-bucket", "'quotaBytes':-1");
    json.ok("put", "'key':'b','size':" + Long.MAX_VALUE + ",'etag':'e'");
    JsonNode stat = json.ok("stat-bucket", "");
    assertThat(stat.get("bytes").toString()).isEqualTo("9223372036854775817");
    assertThat(stat.get("objects").asInt()).isEqualTo(2);
    assertThat(stat.has("quotaBytes")).isFalse();
  }

  @Test
  void anUpdateWithAnIdSparesALaterBucketOfTheSameName() {
    long first = client.describeBucket(bucket).value().id();
    cli.ok("update-bucket", bucket, "--owner", "ann", "--if-id", first);
    assertThat(cli.ok("stat-bucket", bucket).out()).contains("ann");
    client.deleteBucket(bucket);
    client.createBucket(bucket);

    assertThat(cli.run("update-bucket", bucket, "--owner", "ann", "--if-id", first).code())
        .isEqualTo(4);
    assertThat(cli.run("update-bucket", bucket, "--owner", "ann", "--if-id", 0).code())
        .isEqualTo(2);
    assertThat(cli.ok("stat-bucket", bucket).out()).doesNotContain("ann");
  }

  @Test
  void badUpdatesAreRefusedAndChangeNothing() throws Exception {
    long id = json.ok("stat-bucket", "").get("id").asLong();
    for (String bad :
        List.of(
            "'quotaBytes':-2",
            "'quotaObjects':'5'",
            "'settings':{'a':'*'}",
            "'ifId':0",
            "'settings':{'':'eA=='}")) {
      assertThat(json.outcome("update-bucket", "'owner':'x'," + bad))
          .as(bad)
          .isEqualTo("400 InvalidArgument");
    }
    assertThat(json.outcome("update-bucket", "'owner':'a\\u0000b'"))
        .isEqualTo("400 InvalidArgument");
    assertThat(json.outcome("update-bucket", "'owner':'x','ifId':" + (id + 1)))
        .isEqualTo("412 PreconditionFailed");
    assertThat(cli.run("update-bucket", bucket).code()).isEqualTo(2);
    assertThat(cli.run("update-bucket", bucket, "--quota-bytes", "lots").code()).isEqualTo(2);
    assertThat(cli.run("update-bucket", bucket, "--quota-objects=-1").code()).isEqualTo(2);

    assertThat(json.ok("stat-bucket", "").has("owner")).isFalse();
  }

  @Test
  void theCommandLineAndJsonShowTheSameBucket() throws Exception {
    Path policy = Files.write(dir.resolve("policy"), new byte[20_000]);
    cli.ok("rb", bucket);
    cli.ok(
        "mb", bucket, "--owner", "Äcme", "--quota-bytes", "1KiB", "--setting", "policy=" + policy);
    cli.ok("put", bucket + "/a", "--size", 1024, "--etag", "e");

    Cli.Run refused = cli.run("put", bucket + "/b", "--size", 1, "--etag", "e", "--json");
    ObjectNode shown = (ObjectNode) cli.ok("stat-bucket", bucket, "--json").json();

    assertThat(refused.code()).isEqualTo(4);
    assertThat(refused.json().get("error").asText()).isEqualTo("QuotaExceeded");
    assertThat(shown.get("owner").asText()).isEqualTo("Äcme");
    assertThat(shown.at("/settings/policy").binaryValue()).hasSize(20_000);
    assertThat((JsonNode) shown.without("index"))
        .isEqualTo(((ObjectNode) json.ok("stat-bucket", "")).without("index"));
    assertThat(cli.ok("stat-bucket", bucket).out()).containsPattern("quota of bytes +1024");
  }

  @Test
  void onlyReadersThatAskAreToldOfUpdates() throws Exception {
    long start = client.readIndex();
    client.updateBucket(bucket, BucketUpdate.of().owner("first"));
    client.updateBucket(bucket, BucketUpdate.of().owner("second"));
    client.deleteBucket(bucket);
    client.createBucket(bucket, BucketUpdate.of().owner("third"));
    json.ok("stat-bucket", "");
    String after = "'trustIndex':true,'afterIndex':" + start;

    assertThat(json.ok("changes", after).findValuesAsText("kind"))
        .containsExactly("delete-bucket", "create-bucket");
    JsonNode all = json.ok("changes", after + ",'objectModel':true");
    assertThat(all.findValues("configAfter"))
        .extracting(config -> config.get("owner").asText())
        .containsExactly("first", "second", "third");
    assertThat(all.findValues("configBefore"))
        .extracting(config -> config.get("owner").asText())
        .containsExactly("first", "second");

    assertThat(watch("--after", start, "--trust-index", "--limit", 2))
        .extracting(line -> line.get("kind").asText())
        .containsExactly("delete-bucket", "create-bucket");
    List<JsonNode> lines = watch("--after", start, "--trust-index", "--limit", 6, "--object-model");
    assertThat(lines)
        .extracting(line -> line.get("kind").asText())
        .isEqualTo(all.findValuesAsText("kind"));
    assertThat(lines.get(1).get("configAfter")).isEqualTo(all.findValues("configAfter").get(1));
    String insideEntry = lines.get(2).get("cursor").asText();
    assertThat(watch("--after", insideEntry, "--limit", 3, "--object-model"))
        .extracting(line -> line.get("kind").asText())
        .containsExactly("delete-bucket", "create-bucket", "update-bucket");
    assertThat(cli.run("watch", bucket, "--after", insideEntry, "--limit", 1).code()).isEqualTo(2);
    String ofOldRelease = insideEntry.replaceFirst("~\\p{XDigit}+", "");
    Cli.Run refused =
        cli.run("watch", bucket, "--after", ofOldRelease, "--limit", 1, "--object-model");
    assertThat(refused.code()).isEqualTo(2);
    assertThat(refused.err()).contains("without --object-model");
  }

  private List<JsonNode> watch(Object... options) {
    return cli
        .ok(Stream.concat(Stream.of("watch", bucket, "--json"), Stream.of(options)).toArray())
        .jsonLines()
        .stream()
        .filter(line -> !line.get("kind").asText().equals("progress"))
        .toList();
  }
}

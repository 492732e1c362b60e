package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.ListPage;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Snapshot;

@ExtendWith(SharedCluster.Extension.class)
class CommandLineTest {
  private final QuarryClient client;
  private final Cli cli;
  private final String bucket;

  CommandLineTest(SharedCluster cluster) {
    client = cluster.client();
    cli = new Cli(cluster.dir());
    bucket = cluster.newBucket();
  }

  @Test
  void objectIsPutMovedAndRemoved(@TempDir Path dir) throws IOException {
    Path body = Files.writeString(dir.resolve("marker"), "hello");
    cli.ok("put", "s3://" + bucket + "/é/../@a", "--body", body, "--meta", "job=7");
    assertThat(cli.run("mv", bucket + "/é/../@a", bucket + "/b/").err()).contains("whole new key");
    cli.ok("mv", bucket + "/é/../@a", bucket + "/b");

    JsonNode object = cli.ok("stat", bucket + "/b", "--json").json().path("object");
    assertThat(object.path("etag").asText()).isEqualTo("5d41402abc4b2a76b9719d911017c592");
    assertThat(object.path("body").binaryValue()).asString(UTF_8).isEqualTo("hello");
    assertThat(object.at("/userMetadata/job").asText()).isEqualTo("7");

    cli.ok("rm", bucket + "/b");
    cli.ok("rb", bucket);
    assertThat(cli.ok("ls").out()).doesNotContain(bucket + "\n");
    cli.ok("mb", bucket);
    assertThat(cli.ok("ls").out()).contains(bucket + "\n");
  }

  @Test
  void exitCodesTellFailuresApart() {
    cli.ok("put", bucket + "/a", "--size", 1, "--etag", "e");
    assertThat(cli.run("mb", "No_Good").code()).isEqualTo(2);
    assertThat(cli.run("put", bucket + "/a").code()).isEqualTo(2);
    assertThat(cli.run("ls", "--nonsense").code()).isEqualTo(2);
    assertThat(cli.run("ls", "no-such-bucket").code()).isEqualTo(3);
    assertThat(cli.run("rm", bucket + "/a", "--if-match", "other").code()).isEqualTo(4);
    assertThat(cli.run("rb", bucket).code()).isEqualTo(4);

    Cli.Run missing = cli.run("stat", bucket + "/b", "--json");
    assertThat(missing.code()).isEqualTo(3);
    assertThat(missing.json().path("error").asText()).isEqualTo("NoSuchKey");
  }

  @Test
  void listingMergesPrefixesAndEscapesControlCharacters() {
    client.batch(
        bucket,
        Stream.of("a", "b/1", "b/2", "c\033[2J").map(key -> PutOp.of(key, 1, "e")).toList());
    assertThat(cli.ok("ls", bucket).out().lines().map(line -> line.replaceAll(".* ", "")))
        .containsExactly("a", "b/", "c\\x1b[2J");
    assertThat(cli.ok("ls", bucket, "-r", "--start-after", "a", "--limit", 2, "--json").jsonLines())
        .extracting(line -> line.path("key").asText())
        .containsExactly("b/1", "b/2");
  }

  @Test
  void pinnedListingDoesNotSeeWritesBetweenItsPages() {
    client.batch(
        bucket, IntStream.range(0, 1000).mapToObj(i -> PutOp.of("k" + i, 1, "e")).toList());
    client.put(bucket, PutOp.of("z", 1, "e"));
    try (Snapshot snapshot = client.snapshot()) {
      Iterator<ListPage> pages = snapshot.listAll(ListQuery.of(bucket)).iterator();
      assertThat(pages.next().objects()).hasSize(1000);
      client.rename(bucket, "z", "a");
      ListPage last = pages.next();
      assertThat(last.objects()).extracting(ObjectInfo::key).containsExactly("z");
      assertThat(last.index()).isEqualTo(snapshot.index());
    }
    List<JsonNode> lines = cli.ok("ls", bucket, "--pinned", "--json").jsonLines();
    assertThat(lines).hasSize(1001);
    assertThat(lines.stream().map(line -> line.path("index").asLong()).distinct()).hasSize(1);
  }

  @Test
  void watchResumesFromItsCursorAndRefusesAnotherClusters() {
    long start = client.readIndex();
    client.put(bucket, PutOp.of("a", 5, "e"));
    client.delete(bucket, "a");

    JsonNode put =
        cli.ok("watch", bucket, "--after", start, "--trust-index", "--limit", 1, "--json").json();
    assertThat(put.at("/after/size").asLong()).isEqualTo(5);
    JsonNode next =
        cli.ok("watch", bucket, "--after", put.path("cursor").asText(), "--limit", 1, "--json")
            .json();
    assertThat(next.path("kind").asText()).isEqualTo("delete");
    assertThat(cli.run("watch", "--after", "v1:other:1", "--json").json().path("error").asText())
        .isEqualTo("WrongCluster");
  }
}

package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.PutOp;

/** The commands that read the database of the mirror that {@code up} starts. */
@ExtendWith(SharedCluster.Extension.class)
class LedgerviewCommandsTest {
  private final SharedCluster cluster;
  private final Cli cli;
  @TempDir Path folder;

  LedgerviewCommandsTest(SharedCluster cluster) throws InterruptedException {
    this.cluster = cluster;
    this.cli = new Cli(cluster.dir());
    MirrorWatch.awaitViews(cli, 3, 0);
  }

  @Test
  void freshUsageReflectsEachWriteAtOnce() {
    String bucket = cluster.newBucket();
    for (int i = 1; i <= 10; i++) {
      long index = cluster.client().put(bucket, PutOp.of("k" + i, 100, "e")).index();
      JsonNode usage =
          cli.ok("ledgerview", "usage", "--fresh", "--bucket", bucket, "--json").json();
      assertThat(usage.get("index").asLong()).isGreaterThanOrEqualTo(index);
      assertThat(usage.get("objects").asInt()).isEqualTo(i);
      assertThat(usage.get("bytes").asInt()).isEqualTo(100 * i);
    }
  }

  @Test
  void anExportCoversTheLastWrite() throws Exception {
    String bucket = cluster.newBucket();
    cluster.client().put(bucket, PutOp.of("day=1/a", 42, "e"));
    cli.ok("ledgerview", "export", "--output", folder);
    assertThat(Files.readAllLines(folder.resolve("prefix_usage.csv")))
        .contains("\"" + bucket + "\",1,\"day=1/\",\"STANDARD\",1,42");
    assertThat(folder.resolve("manifest.json")).content().contains("bucket_usage.csv");
  }

  @Test
  void mistakesGetOneClearLine() {
    Path absent = folder.resolve("absent.db");
    assertRefused("no view called nope", "rebuild", "nope");
    assertRefused("no view is called nope", "verify", "--views", "nope");
    assertRefused("objects has not been built", "verify", "--views", "objects");
    assertRefused("prefix depth", "run", "--prefix-depth", 0);
    assertRefused("cannot make a view", "run", "--view-class", "java.lang.String");
    assertRefused("absent.db", "status", "--database", absent);
    assertRefused("must look like", "status", "--database", "jdbc:postgresql://u:secret@h/d");
    assertRefused("must be a file's path", "status", "--database", "postgres://u:secret@h/d");
    assertThat(absent).doesNotExist();
  }

  private void assertRefused(String message, Object... arguments) {
    Cli.Run run = cli.run(MirrorWatch.command(arguments));
    assertThat(run.code()).isNotZero();
    assertThat(run.err()).contains(message).doesNotContain("secret").hasLineCount(1);
  }
}

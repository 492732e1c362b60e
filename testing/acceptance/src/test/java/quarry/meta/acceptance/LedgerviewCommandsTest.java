package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @Test
  void anEmptyBucketHasNoUsageAndAMistypedOneIsRefused() {
    String bucket = cluster.newBucket();
    for (String option : List.of("--fresh", "--timeout=30")) {
      assertThat(cli.ok("ledgerview", "usage", option, "--bucket", bucket).out())
          .contains("0 objects and 0 bytes");
      assertThat(cli.run("ledgerview", "usage", option, "--bucket", bucket + "x").code())
          .isEqualTo(3);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "UPDATE ledgerview_rows_bucket_usage SET objects = objects + 1 | checksum",
        "DELETE FROM ledgerview_generations WHERE view_name = 'bucket_usage' | not been built",
        "UPDATE ledgerview_generations SET applied_index = 99999999999 | the cluster only at"
      })
  void noCommandPassesABadDatabase(String edit, String message) throws Exception {
    Path copy = editedCopy(edit);
    for (Cli.Run run :
        List.of(
            cli.run("ledgerview", "usage", "--fresh", "--database", copy),
            cli.run("ledgerview", "usage", "--database", copy),
            cli.run("ledgerview", "export", "--output", folder.resolve("cut"), "--database", copy),
            cli.run("ledgerview", "verify", "--scratch", folder, "--database", copy))) {
      assertThat(run.code()).as(run.out()).isOne();
      assertThat(run.out() + run.err()).contains(message);
    }
  }

  @Test
  void usageRefusesSoundTotalsOfAnotherLog() throws Exception {
    Path copy = editedCopy("UPDATE ledgerview_generations SET log_hash = 12345");
    assertRefused("another history", "usage", "--database", copy);
    Cli.PLAIN.ok("ledgerview", "usage", "--database", copy);
  }

  @Test
  void aPlainExportNeedsTheBillingView() throws Exception {
    Path copy =
        editedCopy(
            "DROP TABLE ledgerview_rows_bucket_usage;"
                + "DELETE FROM ledgerview_generations WHERE view_name = 'bucket_usage'");
    assertRefused(
        "bucket_usage has not been built",
        "export",
        "--output",
        folder.resolve("cut"),
        "--database",
        copy);
  }

  @Test
  void theLagOfAStalledViewComesFromTheClusterOrIsUnknown() throws Exception {
    Path copy = editedCopy("UPDATE ledgerview_generations SET committed_at_ms = 1");
    long index = cluster.client().put(cluster.newBucket(), PutOp.of("k", 1, "e")).index();
    JsonNode view =
        cli.ok("ledgerview", "status", "--json", "--database", copy).json().at("/views/0");
    assertThat(view.get("state").asText()).isEqualTo("stalled");
    assertThat(view.get("index").asLong() + view.get("lagEntries").asLong())
        .isGreaterThanOrEqualTo(index);
    assertThat(Cli.PLAIN.ok("ledgerview", "status", "--database", copy).out())
        .containsPattern("bucket_usage +stalled +\\d+ +unknown");
  }

  @Test
  void aRebuildWhoseRequestIsLostDoesNotSayThatItRebuilt() throws Exception {
    Path copy =
        editedCopy(
            "CREATE TRIGGER lose AFTER INSERT ON ledgerview_generations BEGIN"
                + " DELETE FROM ledgerview_generations WHERE state = 'building'; END");
    assertRefused("was not rebuilt", "rebuild", "bucket_usage", "--database", copy);
  }

  @Test
  void aRebuildWithNoWaitStoresItsRequestWithoutAMirror() throws Exception {
    Path copy = editedCopy("UPDATE ledgerview_generations SET committed_at_ms = 1");
    Object[] status = {"ledgerview", "status", "--json", "--database", copy};
    JsonNode before = cli.ok(status).json().at("/views/0");
    assertThat(before.hasNonNull("build")).isFalse();

    assertThat(
            cli.ok("ledgerview", "rebuild", "bucket_usage", "--no-wait", "--database", copy).out())
        .contains("is requested");

    JsonNode after = cli.ok(status).json().at("/views/0");
    assertThat(after.hasNonNull("build")).isTrue();
    assertThat(after.get("index")).isEqualTo(before.get("index"));
  }

  private Path editedCopy(String edit) throws Exception {
    long index = cluster.client().put(cluster.newBucket(), PutOp.of("k", 1, "e")).index();
    MirrorWatch.awaitViews(cli, 3, index);
    Path copy = folder.resolve("copy.db");
    String live = Objects.requireNonNull(cluster.describe().ledgerview()).database();
    update(live, "VACUUM INTO '" + copy + "'");
    update(copy.toString(), edit);
    return copy;
  }

  private static void update(String file, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file);
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(sql);
    }
  }

  private void assertRefused(String message, Object... arguments) {
    Cli.Run run = cli.run(MirrorWatch.command(arguments));
    assertThat(run.code()).isNotZero();
    assertThat(run.err()).contains(message).doesNotContain("secret").hasLineCount(1);
  }
}

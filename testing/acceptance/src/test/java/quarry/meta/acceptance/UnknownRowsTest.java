package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.archive.Archive;
import quarry.meta.backup.BackupFile;
import quarry.meta.backup.BackupSource;
import quarry.meta.backup.BackupWriter;
import quarry.meta.backup.PartialBackup;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;
import quarry.meta.namespace.Tally;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.StoredRow;

/** Rows of kinds that have no line in the table go through every tool of a running cluster. */
@Tag("slow")
class UnknownRowsTest {
  /** Before the buckets, between them and the objects, and after those. Several pages of each. */
  private static final List<StoredRow> ROWS =
      Stream.of("a", "p", "q")
          .flatMap(prefix -> IntStream.range(1000, 3000).mapToObj(number -> prefix + number))
          .map(key -> OtherRows.toWire(key.getBytes(UTF_8), key.repeat(200).getBytes(UTF_8)))
          .toList();

  @TempDir Path temp;

  @Test
  void theySurviveRestoreConversionBackupAndTheArchive() throws Exception {
    Path dir = temp.resolve("c");
    Path archive = temp.resolve("archive");
    int port = LoopbackPorts.findFree(18);
    Cli.PLAIN.ok(
        "restore", seed(FormatLevel.NEWEST), "--dir", dir, "--voters", 1, "--base-port", port);
    try (LocalCluster cluster =
            LocalCluster.start(new ClusterSpec(dir).listeners(1).small().withoutLedgerview());
        QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      client.createBucket("logs");
      client.put("logs", PutOp.of("key", 1, "e"));

      assertThat(backedUp("--dir", dir)).isEqualTo(ROWS);
      Cli.Run export = new Cli(dir).ok("export", temp.resolve("all.jsonl"));
      assertThat(export.err()).contains("only buckets, objects and versions");
      archive(dir, archive);
    }

    assertThat(backedUp("--data-dir", dir.resolve("listener-1/data"))).isEqualTo(ROWS);
    Path again = temp.resolve("again");
    Cli.PLAIN.ok(
        "restore", "--archive", archive, "--dir", again, "--voters", 1, "--base-port", port);
    assertThat(backedUp("--data-dir", again.resolve("voter-1/data"))).isEqualTo(ROWS);
  }

  @Test
  void thoseOfALaterLevelAreNotRestored() throws IOException {
    Cli.Run run =
        Cli.PLAIN.run("restore", seed(FormatLevel.NEWEST + 1), "--dir", temp.resolve("c"));

    assertThat(run.code()).isNotZero();
    assertThat(run.err()).contains("restore it with a later release");
  }

  private static void archive(Path cluster, Path folder) throws IOException {
    Process archiver =
        new ProcessBuilder(
                Commands.small("archive", folder.toString(), "--dir", cluster.toString()))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptionsInstanceOf(IOException.class)
          .until(() -> Archive.open(folder), a -> a.baseFor(a.end().index()).isPresent());
    } finally {
      archiver.destroyForcibly().onExit().join();
    }
  }

  private List<StoredRow> backedUp(String option, Path source) throws IOException {
    Path file = temp.resolve(temp.relativize(source).toString().replace('/', '-') + ".qmb");
    Cli.PLAIN.ok("backup", file, option, source);
    List<StoredRow> rows = new ArrayList<>();
    BackupFile.read(
        file,
        new BackupFile.Visitor() {
          @Override
          public void otherRow(StoredRow row) {
            rows.add(row);
          }
        });
    return rows;
  }

  private Path seed(int level) throws IOException {
    Path file = temp.resolve("seed.qmb");
    try (PartialBackup target = new PartialBackup(file)) {
      BackupWriter.write(new OnlyOtherRows(level), target, _ -> {});
    }
    return file;
  }

  private record OnlyOtherRows(int otherRowsLevel) implements BackupSource {
    @Override
    public Optional<String> token() {
      return Optional.empty();
    }

    @Override
    public String clusterId() {
      return "seed";
    }

    @Override
    public long index() {
      return 9;
    }

    @Override
    public long loggedObjects() {
      return 0;
    }

    @Override
    public OptionalLong loggedDigest() {
      Tally tally = new Tally();
      ROWS.forEach(tally::add);
      return OptionalLong.of(tally.digest());
    }

    @Override
    public SortedMap<String, ByteString> settings() {
      return new TreeMap<>();
    }

    @Override
    public List<BucketRecord> buckets() {
      return List.of();
    }

    @Override
    public void scanOtherRows(RowSink rows) throws IOException {
      for (StoredRow row : ROWS) {
        rows.accept(row);
      }
    }

    @Override
    public int ranges() {
      return 0;
    }

    @Override
    public void scan(int range, Runs runs) {}
  }
}

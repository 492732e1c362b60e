package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.acceptance.UndoHistory.ObjectName;
import quarry.meta.archive.Archive;
import quarry.meta.archive.ArchivedNamespace;
import quarry.meta.archive.SharedLocations;
import quarry.meta.client.ListQuery;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.transfer.Exporter;
import quarry.meta.transfer.Observer;

/**
 * Undoes random {@link UndoHistory histories} by the runbook. Each key ends right, or unchanged and
 * reported. Properties return to their own bucket only, and no record names a freed blob.
 */
@Timeout(900)
@Tag("slow")
class UndoModelTest {
  private static final int SEEDS = Integer.getInteger("undo.seeds", 40);

  private static final Observer QUIET =
      new Observer() {
        @Override
        public void onProgress(double fraction, long rows) {}

        @Override
        public void onNotice(String message) {}
      };

  @TempDir Path dir;

  private final List<String> leftOut = new ArrayList<>();
  private int restored;

  @Test
  void anUndoPassesNothingBetweenTwoBucketsOfANameOrTwoHoldersOfABlob() throws Exception {
    Path home = dir.resolve("cluster");
    LocalCluster cluster =
        LocalCluster.start(
            new ClusterSpec(home).voters(1).listeners(1).small().withoutLedgerview());
    try (QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      List<UndoHistory> histories =
          IntStream.range(0, SEEDS).mapToObj(seed -> new UndoHistory(client, seed)).toList();
      // Half are filled before the archive's base, and half after.
      histories.subList(0, SEEDS / 2).forEach(UndoHistory::fill);
      Archive archive = archive(home, client, histories);
      for (UndoHistory history : histories) {
        for (String bucket : history.buckets) {
          export(archive, history, bucket);
        }
        // The runbook has the data layer free nothing from here to the end of the import.
        Set<String> freed = Set.copyOf(history.freed.keySet());
        history.goOn(false);
        history.buckets.forEach(bucket -> load(new Cli(home), client, history, bucket));
        checkKeys(client, history, freed);
      }
    } finally {
      cluster.discard();
    }
    assertThat(restored).isGreaterThan(SEEDS);
    assertThat(leftOut).isNotEmpty();
  }

  private Archive archive(Path home, QuarryClient client, List<UndoHistory> histories)
      throws IOException {
    Path folder = dir.resolve("archive");
    Process archiver =
        new ProcessBuilder(Commands.small("archive", folder.toString(), "--dir", home.toString()))
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("archiver.log").toFile())
            .start();
    try {
      await()
          .atMost(MixedCluster.PATIENCE)
          .ignoreExceptions()
          .until(() -> !Archive.open(folder).bases().isEmpty());
      histories.subList(SEEDS / 2, SEEDS).forEach(UndoHistory::fill);
      histories.forEach(UndoHistory::massDelete);
      histories.forEach(history -> history.goOn(true));
      histories.forEach(history -> history.buckets.forEach(client.migrations()::begin));
      long index = client.readIndex();
      await()
          .atMost(MixedCluster.PATIENCE)
          .until(() -> Archive.open(folder).end().index() >= index);
      return Archive.open(folder);
    } finally {
      archiver.destroyForcibly().onExit().join();
    }
  }

  private void export(Archive archive, UndoHistory history, String bucket) throws IOException {
    try (ArchivedNamespace deleted =
        archive.deletedBetween(
            history.afterIndex,
            history.throughIndex,
            bucket,
            null,
            false,
            SharedLocations.SKIP,
            leftOut::add,
            dir)) {
      assertThat(history.ambiguous).doesNotContain(bucket);
      Exporter.export(deleted, fileOf(bucket), false, QUIET);
    } catch (IllegalArgumentException refusal) {
      assertThat(refusal).hasMessageContaining("removed and made again");
      assertThat(history.ambiguous).contains(bucket);
    }
  }

  private void load(Cli cli, QuarryClient client, UndoHistory history, String bucket) {
    if (!Files.exists(fileOf(bucket))) {
      return;
    }
    Cli.Run run =
        bucket.endsWith("3")
            ? cli.run("import", fileOf(bucket), "--blobs-kept")
            : cli.run("import", fileOf(bucket));
    if (run.err().contains("has been announced as free")) {
      assertThat(run.code()).as("%s: %s", bucket, run.err()).isEqualTo(4);
      run = cli.run("import", fileOf(bucket), "--blobs-kept");
    }
    BucketRecord now = client.describeBucket(bucket).value().toRecord();
    if (history.taken.contains(bucket)) {
      assertThat(run.code()).as("%s: %s", bucket, run.err()).isEqualTo(4);
      assertThat(now.hasConfig()).as(bucket).isFalse();
    } else {
      assertThat(run.code()).as("%s: %s", bucket, run.err()).isIn(0, 4);
      assertThat(now.getConfig().getOwner()).isEqualTo(bucket);
      assertThat(now.getConfig().getQuotaObjects()).as(bucket).isEqualTo(100);
      assertThat(now.getConfig().getCountBlobs()).as(bucket).isEqualTo(bucket.endsWith("3"));
      assertThat(now.getSettingsMap()).as(bucket).containsOnlyKeys("policy");
    }
  }

  private void checkKeys(QuarryClient client, UndoHistory history, Set<String> freed) {
    Map<ObjectName, String> found = new TreeMap<>();
    for (String bucket : history.buckets) {
      if (!history.removed.contains(bucket) || Files.exists(fileOf(bucket))) {
        client
            .list(ListQuery.of(bucket))
            .objects()
            .forEach(object -> found.put(new ObjectName(bucket, object.key()), object.etag()));
      }
    }
    Map<ObjectName, String> expected = new TreeMap<>(history.live);
    history.lost.forEach(
        (key, blob) -> {
          boolean isLeftOut =
              history.passedOn.contains(blob)
                  && leftOut.stream().anyMatch(why -> why.startsWith("the deleted '" + key + "'"));
          if (!isLeftOut
              && !history.taken.contains(key.bucket())
              && !history.ambiguous.contains(key.bucket())) {
            expected.put(key, blob);
            restored++;
          }
        });
    assertThat(found).isEqualTo(expected);

    Map<String, String> rules = new HashMap<>(history.freed);
    found.forEach(
        (key, blob) -> {
          String rule = history.ruleOf(key.bucket());
          if (freed.contains(blob)) {
            // Only there does the operator vouch, by --blobs-kept, that no collector acted.
            assertThat(rule).as("%s names the freed %s", key, blob).isEqualTo("counted");
          }
          String other = rules.put(blob, rule);
          assertThat(other == null || (other.equals(rule) && !rule.equals("sole")))
              .as("%s (%s) names %s, which a %s holder has or has freed", key, rule, blob, other)
              .isTrue();
        });
  }

  private Path fileOf(String bucket) {
    return dir.resolve(bucket + ".jsonl");
  }
}

package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.DeleteTracking.State;
import quarry.meta.transfer.ImportOptions;
import quarry.meta.transfer.ImportReport;
import quarry.meta.transfer.Importer;
import quarry.meta.transfer.Observer;

/**
 * Another writer puts and deletes a free key between an import's check and its put. The rows have a
 * new storage class, since the import tells its observer of that at just this moment.
 */
@ExtendWith(SharedCluster.Extension.class)
@Tag("slow")
class ImportRaceTest {
  private static final String NEW_CLASS = "RACED";

  @TempDir Path dir;

  private final AtomicBoolean hasRaced = new AtomicBoolean();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theKeyStaysDeleted(boolean isMigrating, SharedCluster cluster) throws IOException {
    QuarryClient client = cluster.client();
    String bucket = cluster.newBucket();
    if (isMigrating) {
      client.migrations().begin(bucket);
    }

    ImportReport report = undoDeletesInARace(client, bucket);

    assertThat(hasRaced).isTrue();
    assertThat(client.stat(bucket, "raced").object()).isEmpty();
    assertThat(client.stat(bucket, "quiet").object()).isPresent();
    assertThat(report.written()).isOne();
    assertThat(report.unsettled()).isOne();
    assertThat(client.migrations().tombstones(bucket, List.of()).join().getTracking().getState())
        .isEqualTo(isMigrating ? State.MIGRATING : State.UNTRACKED);
  }

  @Test
  void theKeyStaysDeletedBeforeTheUpgrade() throws Exception {
    try (MixedCluster old = new MixedCluster(dir, 1, 0)) {
      old.client.createBucket("photos");

      ImportReport report = undoDeletesInARace(old.client, "photos");

      assertThat(old.client.stat("photos", "raced").object()).isEmpty();
      assertThat(report.written()).isZero();
      assertThat(report.unsettled()).isEqualTo(2);
    }
  }

  @Test
  void withWritersStoppedDeletesAreUndoneBeforeTheUpgrade() throws Exception {
    try (MixedCluster old = new MixedCluster(dir, 1, 0)) {
      old.client.createBucket("photos");
      Path export = exportDeletes(old.client, "photos");
      putAndDelete(old.client, "photos", "raced");
      Cli cli = new Cli(dir.resolve("c"));

      Cli.Run refused = cli.run("import", export, "--state-dir", dir);
      assertThat(refused.code()).isEqualTo(4);
      assertThat(refused.err()).contains("quarry-meta upgrade", "--writers-stopped");
      assertThat(old.client.stat("photos", "quiet").object()).isEmpty();

      Cli.Run vouched = cli.run("import", export, "--state-dir", dir, "--writers-stopped");
      assertThat(vouched.err()).contains("the key was deleted at index");
      assertThat(old.client.stat("photos", "quiet").object()).isPresent();
      assertThat(old.client.stat("photos", "raced").object()).isEmpty();
    }
  }

  @Test
  void aKeyThatIsDeletedDespiteWritersStoppedEndsDeletedAndIsReported() throws Exception {
    try (MixedCluster old = new MixedCluster(dir, 1, 0)) {
      old.client.createBucket("photos");

      ImportReport report = raceDespiteWritersStopped(old.client);

      assertThat(hasRaced).isTrue();
      assertThat(old.client.stat("photos", "raced").object()).isEmpty();
      assertThat(old.client.stat("photos", "quiet").object()).isPresent();
      assertThat(report.written()).isOne();
      assertThat(report.unsettled()).isOne();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/untrue-writers-stopped-revives-keys.md",
      withExceptions = AssertionError.class)
  void aKeyThatIsDeletedDespiteWritersStoppedNeverComesBack() throws Exception {
    try (MixedCluster old = new MixedCluster(dir, 1, 0)) {
      old.client.createBucket("photos");
      ChangeStream stream = old.client.changesAfter(old.client.cursor());

      raceDespiteWritersStopped(old.client);

      for (long end = old.client.readIndex(); stream.cursor().index() < end; ) {
        assertThat(stream.next(Duration.ZERO))
            .flatExtracting(ChangeEntry::getChangesList)
            .filteredOn(change -> change.getKey().toStringUtf8().equals("raced"))
            .noneMatch(change -> change.getAfter().getStorageClass().equals(NEW_CLASS));
      }
    }
  }

  private ImportReport raceDespiteWritersStopped(QuarryClient client) throws IOException {
    Path export = exportDeletes(client, "photos");
    Observer racer = racing(() -> putAndDelete(client, "photos", "raced"));
    return new Importer(List.of(export), ImportOptions.DEFAULTS.withWritersStopped(true), racer)
        .load(client, dir, false);
  }

  /** The row waits for the import's end, since it takes a counted blob from the record. */
  @Test
  void aRowThatWasHeldBackBeatsAnOlderMarker() throws Exception {
    ClusterSpec spec = new ClusterSpec(dir.resolve("c")).voters(1).listeners(0);
    try (LocalCluster own = LocalCluster.start(spec.small().withoutLedgerview());
        QuarryClient client = QuarryClient.builder(own.describe().addresses()).build()) {
      Cli cli = new Cli(dir.resolve("c"));
      client.createBucket("data", BucketUpdate.of().countBlobs(true));
      Instant since = client.migrations().begin("data");
      Consumer<Path> load =
          file -> cli.ok("import", file, "--blobs-kept", "--as-of", since, "--state-dir", dir);
      String header = "bucket,key,size,etag,modifiedMs,location,isDeleteMarker\n";
      load.accept(Files.writeString(dir.resolve("0.csv"), header + "data,a,1,old,1001,T0xE,"));
      Path monday = Files.writeString(dir.resolve("1.csv"), header + "data,a,,,2001,,true");
      Path tuesday = Files.writeString(dir.resolve("2.csv"), header + "data,a,1,new,3001,TkVX,");
      Path other =
          Files.writeString(
              dir.resolve("other.jsonl"),
              """
              {"format":"quarry-meta-export","version":1,"clusterId":"another","index":1}
              {"bucket":"other","key":"b","size":1,"storageClass":"%s"}
              {"end":"quarry-meta-export","rows":1}
              """
                  .formatted(NEW_CLASS));
      ImportOptions options = ImportOptions.DEFAULTS.withAge(since, false);

      new Importer(List.of(tuesday, other), options, racing(() -> load.accept(monday)))
          .load(client, dir, true);

      assertThat(hasRaced).isTrue();
      assertThat(client.stat("data", "a").object()).map(ObjectInfo::etag).contains("new");
    }
  }

  private Observer racing(Runnable write) {
    return new Observer() {
      @Override
      public void onNotice(String message) {
        if (message.contains(NEW_CLASS) && !hasRaced.getAndSet(true)) {
          write.run();
        }
      }

      @Override
      public void onProgress(double fraction, long rows) {}
    };
  }

  private Path exportDeletes(QuarryClient client, String bucket) throws IOException {
    putAndDelete(client, bucket, "raced");
    putAndDelete(client, bucket, "quiet");
    String row =
        """
        {"bucket":"%s","key":"%s","size":1,"etag":"e","storageClass":"%s"}
        """;
    return Files.writeString(
        dir.resolve("deleted.jsonl"),
        """
        {"format":"quarry-meta-export","version":1,"clusterId":"%s","index":%d}
        %s%s{"end":"quarry-meta-export","rows":2,"objects":2}
        """
            .formatted(
                client.clusterId(),
                client.readIndex(),
                row.formatted(bucket, "quiet", NEW_CLASS),
                row.formatted(bucket, "raced", NEW_CLASS)));
  }

  private ImportReport undoDeletesInARace(QuarryClient client, String bucket) throws IOException {
    Path export = exportDeletes(client, bucket);
    Observer racer = racing(() -> putAndDelete(client, bucket, "raced"));
    ImportReport report =
        new Importer(List.of(export), ImportOptions.DEFAULTS, racer).load(client, dir, false);
    if (hasRaced.get()) {
      client.admin().removeStorageClass(NEW_CLASS);
    }
    return report;
  }

  private static void putAndDelete(QuarryClient client, String bucket, String key) {
    client.put(bucket, PutOp.of(key, 2, "another writer's"));
    client.delete(bucket, key);
  }
}

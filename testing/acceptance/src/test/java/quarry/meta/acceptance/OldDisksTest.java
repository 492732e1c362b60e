package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.backup.BackupInfo;
import quarry.meta.backup.BackupWriter;
import quarry.meta.backup.LiveCopies;
import quarry.meta.backup.PartialBackup;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StorageOptions;
import quarry.meta.transfer.ImportChanges;
import quarry.meta.transfer.ImportOptions;
import quarry.meta.transfer.Importer;
import quarry.meta.transfer.Observer;

/** The only voter's whole machine goes back to an image, so the history keeps its id. */
@Tag("slow")
@SuppressWarnings("NullAway.Init") // Each test begins with start().
class OldDisksTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String VOTER = "voter-1";
  private static final String BUCKET = "bucket";

  @TempDir Path dir;
  private LocalCluster cluster;
  private QuarryClient client;

  private void start(int listeners) throws Exception {
    ClusterSpec spec = new ClusterSpec(dir.resolve("c")).voters(1).listeners(listeners);
    cluster = LocalCluster.start(spec.small().withoutLedgerview());
    client = QuarryClient.builder(cluster.describe().addresses()).timeout(PATIENCE).build();
    client.createBucket(BUCKET);
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    cluster.discard();
  }

  @Test
  void aSessionThatSawWhatWasLostIsRefusedThoughTheNewLogHasPassedIt() throws Exception {
    start(0);
    Session earlier = client.newSession();
    earlier.put(BUCKET, PutOp.of("kept", 1, "e"));
    takeImage();
    assertThat(earlier.index()).isLessThan(client.readIndex());
    Session writer = client.newSession();
    writer.put(BUCKET, PutOp.of("lost", 1, "e"));
    Session reader = client.newSession();
    assertThat(reader.stat(BUCKET, "lost").exists()).isTrue();

    goBackToImage();
    Session fresh = client.newSession();
    await().atMost(PATIENCE).until(() -> fresh.readIndex() > reader.index());

    for (Session session : List.of(writer, reader)) {
      assertWrongCluster(() -> session.stat(BUCKET, "lost"));
      assertWrongCluster(() -> session.withMaxStaleness(PATIENCE).stat(BUCKET, "lost"));
      assertWrongCluster(() -> session.delete(BUCKET, "kept"));
    }
    assertThat(earlier.stat(BUCKET, "kept").exists()).isTrue();
  }

  @Test
  void everyKindOfStoredTokenIsRefusedIfItSawWhatWasLost() throws Exception {
    start(0);
    Cursor beginning = client.cursor();
    client.put(BUCKET, PutOp.of("kept", 1, "e"));
    String keptJson = json("read-index", "session", "").required("session").asText();
    takeImage();
    client.put(BUCKET, PutOp.of("lost", 1, "e"));
    Cursor session = client.cursor();
    Cursor pinned;
    try (Snapshot snapshot = client.snapshot()) {
      pinned = snapshot.cursor();
    }

    ChangeStream stream = client.changesAfter(beginning);
    List<Cursor> entries = new ArrayList<>();
    while (stream.cursor().index() < session.index()) {
      stream.next(Duration.ZERO).forEach(entry -> entries.add(stream.cursorAfter(entry)));
    }
    assertThat(entries).hasSize(2);
    Map<String, Object> put =
        Map.of("bucket", BUCKET, "key", "json", "size", 1, "etag", "e", "session", keptJson);
    JsonNode written = ReadSite.post(cluster.describe().voters().getFirst(), "put", put);

    goBackToImage();
    Session fresh = client.newSession();
    while (fresh.index() <= written.required("index").asLong()) {
      fresh.put(BUCKET, PutOp.of("filler", 1, "e"));
    }

    for (Cursor lost : List.of(session, pinned, stream.cursor(), entries.getLast())) {
      Cursor stored = Cursor.parse(lost.token());
      assertWrongCluster(() -> client.resume(stored).stat(BUCKET, "lost"));
      assertWrongCluster(() -> client.resume(stored).delete(BUCKET, "kept"));
      assertWrongCluster(() -> fresh.changesAfter(stored).next(Duration.ZERO));
      assertThat(json("changes", "cursor", lost.token()).path("error").asText())
          .isEqualTo("WrongCluster");
    }
    String lostJson = written.required("session").asText();
    assertThat(json("read-index", "session", lostJson).path("error").asText())
        .isEqualTo("WrongCluster");
    assertThat(json("read-index", "session", "7").path("error").asText())
        .isEqualTo("InvalidArgument");
    assertThat(json("read-index", "session", keptJson).path("session").asText()).startsWith("v3:");
    for (Cursor kept : List.of(beginning, entries.getFirst())) {
      assertThat(kept.token()).startsWith("v3:");
      assertThat(client.resume(kept).stat(BUCKET, "kept").exists()).isTrue();
      assertThat(fresh.changesAfter(kept).nextPage(Duration.ZERO).getLastIndex())
          .isGreaterThan(kept.index());
    }
  }

  @Test
  void anExportOfWhatWasLostIsFromElsewhere() throws Exception {
    start(0);
    Cli cli = new Cli(dir.resolve("c"));
    Path lost = dir.resolve("lost.jsonl");
    Path later = dir.resolve("later.jsonl");
    client.put(BUCKET, PutOp.of("deleted", 1, "e"));
    takeImage();
    lengthenLog();
    long index = cli.ok("export", lost, "--json").json().required("index").asLong();
    goBackToImage();
    try (QuarryClient fresh = connect()) {
      fresh.delete(BUCKET, "deleted");
      while (fresh.index() <= index) {
        fresh.put(BUCKET, PutOp.of("new", 1, "e"));
      }
      cli.ok("export", later);

      assertThat(cli.run("import", lost, "--state-dir", dir).code()).isEqualTo(4);
      assertThat(fresh.stat(BUCKET, "deleted").exists()).isFalse();
      assertThat(cli.run("import", lost, later, "--state-dir", dir).err()).contains("two exports");
      assertThat(cli.run("import", lost, later, "--dry-run", "--state-dir", dir).code())
          .isEqualTo(2);
      cli.ok("import", later, "--state-dir", dir);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRepeatedImportStoresTheRowsThatWereLost(boolean losesRows) throws Exception {
    start(0);
    takeImage();
    int rows = 250_000;
    StringBuilder text = new StringBuilder("bucket,key,size,etag,modifiedMs\n");
    for (int row = 0; row < rows; row++) {
      text.append(BUCKET + ",").append(1_000_000 + row).append(",1,e,1767225601500\n");
    }
    List<Path> files = List.of(Files.writeString(dir.resolve("keys.csv"), text));
    AtomicReference<ImportChanges> changes = new AtomicReference<>(new ImportChanges());
    Observer stopping =
        new Observer() {
          @Override
          public void onProgress(double fraction, long done) {
            if (changes.get().written() > 0) {
              throw new CancellationException();
            }
          }

          @Override
          public void onNotice(String notice) {}
        };
    Importer importer = new Importer(files, ImportOptions.DEFAULTS, stopping);
    changes.set(importer.changes());
    assertThatThrownBy(() -> importer.load(client, dir, false))
        .isInstanceOf(CancellationException.class);
    if (losesRows) {
      goBackToImage();
    }

    new Cli(dir.resolve("c")).ok("import", files.getFirst(), "--state-dir", dir);

    try (QuarryClient fresh = connect()) {
      assertThat(OperationsTest.objects(fresh, BUCKET).size()).isEqualTo(rows);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBackupResumesOnlyIfItsLogIsStillThere(boolean losesLog) throws Exception {
    start(0);
    takeImage();
    client.put(BUCKET, PutOp.of("first", 1, "e"));
    long index = client.readIndex();
    Path file = dir.resolve("b.qmb");
    // A file that takes its name fails the last step.
    assertThatThrownBy(() -> backUp(client, file, () -> Files.createFile(file)))
        .isInstanceOf(IOException.class);
    Files.delete(file);
    if (losesLog) {
      goBackToImage();
    }

    try (QuarryClient fresh = connect()) {
      int added = 0;
      while (added < 2 || fresh.index() <= index + 10) {
        fresh.put(BUCKET, PutOp.of("new-" + added++, 1, "e"));
      }
      assertThat(backUp(fresh, file, () -> {}).objects()).isEqualTo(losesLog ? added : 1);
    }
  }

  private static BackupInfo backUp(Session from, Path file, Step beforeWriting) throws IOException {
    LiveCopies.Observer silent =
        new LiveCopies.Observer() {
          @Override
          public void onProgress(double fraction, long rows) {}

          @Override
          public void onNotice(String notice) {}
        };
    try (PartialBackup partial = new PartialBackup(file)) {
      beforeWriting.run();
      return new LiveCopies(from, silent)
          .forBackup(file, partial, source -> BackupWriter.write(source, partial, _ -> {}));
    }
  }

  private JsonNode json(String operation, String field, String value) {
    return ReadSite.post(cluster.describe().voters().getFirst(), operation, Map.of(field, value));
  }

  /** A new session of the old client names no era, and its old one is ahead of the new log. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClientOfTheLostLogSharesNoWriteSession(boolean startsNewSession) throws Exception {
    start(0);
    takeImage();
    try (QuarryClient old = connect();
        QuarryClient other = connect()) {
      old.put(BUCKET, PutOp.of("lost", 1, "e"));
      lengthenLog();
      old.readIndex();
      goBackToImage();
      other.put(BUCKET, PutOp.of("first", 1, "e"));

      (startsNewSession ? old.newSession() : old).put(BUCKET, PutOp.of("old", 1, "e"));

      assertNoPutIsLost(other);
    }
  }

  @Test
  void norDoesAListenerThatStillHoldsThatLog() throws Exception {
    start(1);
    ClusterFile.Node listener = cluster.describe().listeners().getFirst();
    takeImage();
    putThrough(listener, "lost");
    lengthenLog();
    client.at(listener.address()).stat(BUCKET, "lost");
    // A voter that heard it would not go on.
    cluster.process(listener.id()).pause();
    goBackToImage();
    cluster.process(listener.id()).resume();
    try (QuarryClient other = connect()) {
      other.put(BUCKET, PutOp.of("first", 1, "e"));

      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  other
                      .admin()
                      .status(listener.address())
                      .getProblem()
                      .contains("another history"));
      putThrough(listener, "old");

      assertNoPutIsLost(other);
    }
  }

  @Test
  void anImageServesBesideAListenerWithLaterWritesOnlyOnceTheyAreDiscardedByName()
      throws Exception {
    start(1);
    ClusterFile.Node listener = cluster.describe().listeners().getFirst();
    takeImage();
    putThrough(listener, "lost");
    client.at(listener.address()).stat(BUCKET, "lost");
    restartAfterReboot(this::putBackImage);
    assertThat(awaitObjection()).contains("Listener " + listener.id());
    cluster.process(listener.id()).kill();
    // Its first status may come before the proof is saved.
    cluster.process(VOTER).stop().join();
    cluster.process(VOTER).restart("--trust-disk");

    String name = awaitObjection().replaceFirst("(?s).*--discard-writes ", "");
    cluster.process(VOTER).kill();
    cluster.process(VOTER).restart("--discard-writes", name);

    try (QuarryClient other = connect()) {
      assertThat(other.stat(BUCKET, "lost").exists()).isFalse();
    }
  }

  private String awaitObjection() {
    NodeStatus refusing =
        await()
            .atMost(PATIENCE)
            .until(
                () -> cluster.status(VOTER),
                status -> status != null && status.getProblem().contains("--discard-writes"));
    return Objects.requireNonNull(refusing).getProblem();
  }

  private static void putThrough(ClusterFile.Node node, String key) {
    Map<String, Object> put = Map.of("bucket", BUCKET, "key", key, "size", 1, "etag", "e");
    await()
        .pollDelay(Duration.ZERO)
        .atMost(PATIENCE)
        .until(() -> ReadSite.post(node, "put", put).has("version"));
  }

  /** In a shared session, this put would have the sequence of the old client's second. */
  private static void assertNoPutIsLost(Session other) {
    other.put(BUCKET, PutOp.of("second", 1, "e"));
    assertThat(List.of("first", "old", "second")).allMatch(key -> other.stat(BUCKET, key).exists());
  }

  private void lengthenLog() {
    for (int i = 0; i < 100; i++) {
      client.put(BUCKET, PutOp.of("filler", 1, "e"));
    }
  }

  /** Reads only from the voter, since the listener may hold the lost log. */
  private QuarryClient connect() {
    String voter = cluster.describe().voters().getFirst().address();
    return QuarryClient.builder(List.of(voter)).readFrom(List.of(voter)).timeout(PATIENCE).build();
  }

  private void takeImage() throws Exception {
    reboot(() -> copy(live(), dir.resolve("image")));
  }

  private void goBackToImage() throws Exception {
    reboot(this::putBackImage);
  }

  private void putBackImage() throws IOException {
    Disk.deleteTree(live());
    copy(dir.resolve("image"), live());
  }

  private Path live() {
    return dir.resolve("c").resolve(VOTER);
  }

  private interface Step {
    void run() throws IOException;
  }

  private void restartAfterReboot(Step whileDown) throws Exception {
    String mark = StorageOptions.markName(client.clusterId(), VOTER);
    cluster.process(VOTER).kill();
    Files.delete(StorageOptions.defaultMarkFolder().resolve(mark));
    whileDown.run();
    cluster.process(VOTER).restart();
  }

  private void reboot(Step whileDown) throws Exception {
    restartAfterReboot(whileDown);
    await()
        .atMost(PATIENCE)
        .until(() -> cluster.status(VOTER), status -> status != null && status.getReady());
  }

  static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }

  private static void assertWrongCluster(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            QuarryException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.WRONG_CLUSTER));
  }
}

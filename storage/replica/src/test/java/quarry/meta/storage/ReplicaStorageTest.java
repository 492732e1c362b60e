package quarry.meta.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.VoterStore;
import quarry.meta.consensus.Watermark;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.VoterState;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.storage.format.Mark;
import quarry.meta.storage.log.Logs;
import quarry.meta.storage.rocks.StoreOptions;

/** What a voter concludes about its disk after each thing that can happen to it. */
class ReplicaStorageTest {
  private static final ReplicaStorage.Host HOST =
      new ReplicaStorage.Host(Runnable::run, store -> {}, failure -> {});

  private static final VoterState VERIFIED =
      VoterState.newBuilder()
          .setStartId(ByteString.copyFromUtf8("sixteen letters."))
          .setVerified(true)
          .build();

  @TempDir Path temp;

  private Path data() {
    return temp.resolve("data");
  }

  private StorageOptions options(String cluster, String node) {
    return new StorageOptions(
        data(), cluster, node, true, Logs.TINY, StoreOptions.SMALL, null, temp.resolve("marks"));
  }

  private ReplicaStorage open(Disk disk) throws IOException {
    return new ReplicaStorage(options("c", "v1"), HOST, disk);
  }

  private ReplicaStorage open() throws IOException {
    return open(CrashDisk.withoutSyncs());
  }

  private VoterStore.Disk verdict() throws IOException {
    try (ReplicaStorage storage = open()) {
      return storage.voterStore().disk();
    }
  }

  private static void save(ReplicaStorage storage, String startId, long term) {
    var state = VoterState.newBuilder().setStartId(ByteString.copyFromUtf8(startId)).setTerm(term);
    Calls.finish(done -> storage.voterStore().save(state.build(), done));
  }

  @BeforeEach
  void runOnce() throws IOException {
    ReplicaStorage.format(options("c", "v1"), empty -> {}, CrashDisk.withoutSyncs());
    try (ReplicaStorage storage = open()) {
      assertThat(storage.voterStore().disk()).isEqualTo(VoterStore.Disk.CURRENT);
      save(storage, "first", 3);
      Logs.fill(storage.log(), 60);
    }
  }

  @Test
  void aProcessRestartKeepsItsStanding() throws IOException {
    assertThat(verdict()).isEqualTo(VoterStore.Disk.CURRENT);
    try (ReplicaStorage storage = open()) {
      assertThat(storage.voterStore().disk()).isEqualTo(VoterStore.Disk.CURRENT);
      assertThat(storage.voterStore().initial().getTerm()).isEqualTo(3);
      assertThat(storage.log().last().getIndex()).isEqualTo(60);
    }
  }

  @Test
  void afterAMachineRestartTheDiskIsUnprovenUntilANewStartIsSaved() throws IOException {
    Disk.deleteTree(temp.resolve("marks"));
    try (ReplicaStorage storage = open()) {
      assertThat(storage.voterStore().disk()).isEqualTo(VoterStore.Disk.UNPROVEN);
      Logs.fill(storage.log(), 1);
    }
    try (ReplicaStorage storage = open()) {
      assertThat(storage.voterStore().disk()).isEqualTo(VoterStore.Disk.UNPROVEN);
      save(storage, "second", 3);
    }
    assertThat(verdict()).isEqualTo(VoterStore.Disk.CURRENT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"append", "truncate", "vote"})
  void aCopyOlderByOneWriteIsLostEvenAfterTheMarkIsGone(String write) throws IOException {
    Calls.copyTree(data(), temp.resolve("copy"));
    try (ReplicaStorage storage = open()) {
      switch (write) {
        case "append" -> Logs.fill(storage.log(), 1);
        case "truncate" -> storage.log().truncateAfter(10);
        default -> save(storage, "first", 4);
      }
      Calls.finish(storage.log()::sync);
    }
    // Only the part that was written goes back in time.
    String part = List.of("append", "truncate").contains(write) ? "log" : "voter";
    Calls.copyTree(temp.resolve("copy").resolve(part), data().resolve(part));
    assertThat(verdict()).isEqualTo(VoterStore.Disk.LOST);
    Disk.deleteTree(temp.resolve("marks"));
    assertThat(verdict()).isEqualTo(VoterStore.Disk.LOST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherLogIsLostThoughItHasCountedFurther(boolean trimmed) throws IOException {
    Path other = temp.resolve("other");
    StorageOptions peer =
        new StorageOptions(
            other, "c", "v2", true, Logs.TINY, StoreOptions.SMALL, null, temp.resolve("marks"));
    ReplicaStorage.format(peer, empty -> {}, CrashDisk.withoutSyncs());
    try (ReplicaStorage storage = new ReplicaStorage(peer, HOST, CrashDisk.withoutSyncs())) {
      Logs.fill(storage.log(), 300);
      storage.log().compact(trimmed ? 280 : 0, 0);
    }
    Calls.copyTree(other.resolve("log"), data().resolve("log"));

    assertThat(verdict()).isEqualTo(VoterStore.Disk.LOST);
    assertThat(data().resolve("damaged")).doesNotExist();
  }

  @Test
  void aReplacedLogIsLostBesideAnEarlierVoterFileUntilTheVoterIsVerified() throws IOException {
    Calls.copyTree(data(), temp.resolve("copy"));
    Disk.deleteTree(data().resolve("log"));
    assertThat(verdict()).isEqualTo(VoterStore.Disk.LOST);
    Calls.copyTree(temp.resolve("copy/voter"), data().resolve("voter"));
    Disk.deleteTree(temp.resolve("marks"));

    try (ReplicaStorage storage = open()) {
      assertThat(storage.voterStore().disk()).isEqualTo(VoterStore.Disk.LOST);
      Calls.finish(done -> storage.voterStore().save(VERIFIED, done));
    }
    assertThat(verdict()).isEqualTo(VoterStore.Disk.CURRENT);
    assertThat(data().resolve("log/replaced")).doesNotExist();
  }

  @Test
  void aNewFolderNotesTheWatermarkThatItFoundButOnlyForThatPlace() throws IOException {
    StorageOptions options = options("c", "v1").withWatermarkIn(temp);
    Watermark earlier = new Watermark(7, 99, 1);
    try (var storage = new ReplicaStorage(options, HOST, CrashDisk.withoutSyncs())) {
      Calls.finish(done -> storage.voterStore().keep(earlier, done));
    }
    Disk.deleteTree(data());
    Disk.deleteTree(temp.resolve("marks"));
    ReplicaStorage.format(options, empty -> {}, CrashDisk.withoutSyncs());

    try (var storage = new ReplicaStorage(options, HOST, CrashDisk.withoutSyncs())) {
      assertThat(storage.voterStore().initial().getCreation().getWatermarksList())
          .containsExactly(earlier.toWire());
    }
    StorageOptions moved = options.withWatermarkIn(temp.resolve("elsewhere"));
    try (var storage = new ReplicaStorage(moved, HOST, CrashDisk.withoutSyncs())) {
      assertThat(storage.voterStore().initial().hasCreation()).isFalse();
    }
  }

  @Test
  void aLogThatDropsTheMarkedSegmentWithoutBeingAskedToSyncStaysCurrent() throws IOException {
    try (ReplicaStorage storage = open()) {
      storage.log().reset(Position.newBuilder().setIndex(1_000).build());
    }
    assertThat(verdict()).isEqualTo(VoterStore.Disk.CURRENT);
  }

  @Test
  void aCopyThatWasRefusedIsLostAtEveryLaterTry() throws IOException {
    try (ReplicaStorage storage = open()) {
      Calls.finish(done -> storage.voterStore().save(VERIFIED, done));
      Calls.copyTree(data(), temp.resolve("copy"));
      Logs.fill(storage.log(), 1);
    }
    for (int attempt = 0; attempt < 3; attempt++) {
      Calls.copyTree(temp.resolve("copy"), data());
      try (ReplicaStorage storage = open()) {
        assertThat(storage.voterStore().disk()).isEqualTo(VoterStore.Disk.LOST);
        save(storage, "refused-" + attempt, 4);
        Logs.fill(storage.log(), 5);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"etc, false, 1", "etc, true, 1", "unwritable, false, 1", "unwritable, true, 0"})
  void aWatermarkOutlastsTheFolderInTheMarkAndBesideTheConfiguration(
      String configFolder, boolean rebooted, int found) throws IOException {
    Files.createDirectory(temp.resolve("etc"));
    StorageOptions options = options("c", "v1").withWatermarkIn(temp.resolve(configFolder));
    Watermark watermark = new Watermark(-1, (1L << 49) - 1, -1);
    try (var storage = new ReplicaStorage(options, HOST, CrashDisk.withoutSyncs())) {
      Calls.finish(done -> storage.voterStore().save(VERIFIED, done));
      Calls.finish(done -> storage.voterStore().keep(watermark, done));
    }
    Disk.deleteTree(data());
    if (rebooted) {
      Disk.deleteTree(temp.resolve("marks"));
    }
    for (int start = 0; start < 2; start++) {
      try (var storage = new ReplicaStorage(options, HOST, CrashDisk.withoutSyncs())) {
        assertThat(storage.voterStore().watermarks()).hasSize(found).allMatch(watermark::equals);
        save(storage, "emptied", 1);
      }
    }
  }

  @Test
  void aWatermarkThatCannotBeReadIsPassedOver() throws IOException {
    StorageOptions options = options("c", "v1").withWatermarkIn(temp);
    Files.createDirectory(temp.resolve("c.v1.watermark"));

    try (var storage = new ReplicaStorage(options, HOST, CrashDisk.withoutSyncs())) {
      assertThat(storage.voterStore().disk()).isEqualTo(VoterStore.Disk.CURRENT);
    }
  }

  @Test
  void aWatermarkIsDroppedOnceAnEarlierReleaseHasRunVerified() throws IOException {
    StorageOptions options = options("c", "v1").withWatermarkIn(temp);
    try (var storage = new ReplicaStorage(options, HOST, CrashDisk.withoutSyncs())) {
      Calls.finish(done -> storage.voterStore().save(VERIFIED, done));
      Calls.finish(done -> storage.voterStore().keep(new Watermark(1, 999, 1), done));
    }
    ByteBuffer earlier =
        new StoredFile<>("QMRK", Mark.parser())
            .encode(Mark.newBuilder().setStartId(VERIFIED.getStartId()).build());
    Files.write(
        temp.resolve("marks").resolve(StorageOptions.markName("c", "v1")),
        ByteBuffer.allocate(128).put((byte) earlier.limit()).put(earlier).array());

    for (int start = 0; start < 2; start++) {
      try (var storage = new ReplicaStorage(options, HOST, CrashDisk.withoutSyncs())) {
        assertThat(storage.voterStore().disk()).isEqualTo(VoterStore.Disk.CURRENT);
        assertThat(storage.voterStore().watermarks()).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1, UNPROVEN, 0", "281474976710655, LOST, 1"})
  void aMarkThatNamesNoLogVouchesForNone(long counter, VoterStore.Disk verdict, int watermarks)
      throws IOException {
    StorageOptions options = options("c", "v1").withWatermarkIn(temp);
    try (var storage = new ReplicaStorage(options, HOST, CrashDisk.withoutSyncs())) {
      Calls.finish(done -> storage.voterStore().save(VERIFIED, done));
      Calls.finish(done -> storage.voterStore().keep(new Watermark(1, 999, 1), done));
    }
    Mark.Builder unsalted = Mark.newBuilder().setStartId(VERIFIED.getStartId());
    ByteBuffer earlier =
        new StoredFile<>("QMRK", Mark.parser()).encode(unsalted.setLogCounter(counter).build());
    Files.write(
        temp.resolve("marks").resolve(StorageOptions.markName("c", "v1")),
        ByteBuffer.allocate(128).put((byte) earlier.limit()).put(earlier).array());

    for (int start = 0; start < 2; start++) {
      try (var storage = new ReplicaStorage(options, HOST, CrashDisk.withoutSyncs())) {
        assertThat(storage.voterStore().disk()).isEqualTo(verdict);
        assertThat(storage.voterStore().watermarks()).hasSize(watermarks);
      }
    }
  }

  @Test
  void aLogOlderThanItsMarkIsLostWhereverItsOpeningIsInterrupted() throws IOException {
    Calls.copyTree(data().resolve("log"), temp.resolve("old-log"));
    try (ReplicaStorage storage = open()) {
      Logs.fill(storage.log(), 1);
    }
    Calls.copyTree(temp.resolve("old-log"), data().resolve("log"));
    for (int syncs = 0; syncs < 12; syncs++) {
      openUntil(syncs);
    }
    assertThat(verdict()).isEqualTo(VoterStore.Disk.LOST);
  }

  /** Opens and closes, but fails a sync on the way. Returns false if there were too few. */
  private boolean openUntil(int goodSyncs) {
    FailingDisk disk = new FailingDisk(goodSyncs).only(Thread.currentThread().getName());
    try {
      open(disk).close();
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("Input/output error");
    }
    return disk.hasFailed();
  }

  @Test
  void anEmptiedFolderIsLostAndCannotBeFormattedAgain() throws IOException {
    assertThatThrownBy(() -> ReplicaStorage.format(options("c", "v1"), empty -> {}))
        .hasMessageContaining("already holds a replica");
    Disk.deleteTree(data());
    assertThatThrownBy(() -> ReplicaStorage.format(options("c", "v1"), empty -> {}))
        .hasMessageContaining("has run before");
    Disk.deleteTree(temp.resolve("marks"));
    assertThat(verdict()).isEqualTo(VoterStore.Disk.LOST);
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "voter", "log/0000000002.log"})
  void damageIsSetAsideAndTheDiskIsLostWhereverTheRepairIsInterrupted(String file)
      throws IOException {
    Calls.flipBit(data().resolve(file), 12);
    Calls.copyTree(data(), temp.resolve("copy"));
    for (int syncs = 0; ; syncs++) {
      Disk.deleteTree(temp.resolve("marks"));
      Calls.copyTree(temp.resolve("copy"), data());
      boolean interrupted = openUntil(syncs);
      assertThat(verdict()).as("interrupted at sync %d", syncs).isEqualTo(VoterStore.Disk.LOST);
      assertThat(data().resolve("damaged").resolve(file))
          .hasSameBinaryContentAs(temp.resolve("copy").resolve(file));
      if (!interrupted) {
        return;
      }
    }
  }

  @Test
  void aDamagedStoreIsRebuiltFromALogThatReachesBackToTheStart() throws IOException {
    Files.delete(data().resolve("state/rocksdb-1/CURRENT"));
    try (ReplicaStorage storage = open()) {
      assertThat(storage.voterStore().disk()).isEqualTo(VoterStore.Disk.CURRENT);
      assertThat(storage.log().last().getIndex()).isEqualTo(60);
    }
    assertThat(data().resolve("damaged/state/rocksdb-1")).isDirectory();
  }

  @Test
  void aCondemnedStoreCostsNeitherATrimmedLogNorTheVotersStanding() throws IOException {
    long base;
    try (ReplicaStorage storage = open()) {
      storage.log().compact(50, 0);
      base = storage.log().base().getIndex();
      storage.condemnStore("the audit failed");
    }
    for (int starts = 0; starts < 2; starts++) {
      try (ReplicaStorage storage = open()) {
        assertThat(storage.voterStore().disk()).isEqualTo(VoterStore.Disk.CURRENT);
        assertThat(storage.log().base().getIndex()).isPositive().isEqualTo(base);
        assertThat(storage.log().last().getIndex()).isEqualTo(60);
      }
    }
    assertThat(data().resolve("damaged").toFile().list()).containsExactly("state");
  }

  @Test
  void aVoterThatWasOutrunKeepsItsLogBeyondWhatItHadNoted() throws IOException {
    try (ReplicaStorage storage = open()) {
      storage.noteCommitted(storage.log().positionAt(50));
    }
    try (ReplicaStorage storage = open()) {
      storage.log().resetKeeping(Position.newBuilder().setIndex(1_000).build());
      Calls.finish(storage.log()::sync);
      assertThat(storage.log().holdsDetached(50)).isTrue();
      assertThat(storage.log().holdsDetached(60)).isTrue();
    }
  }

  @Test
  void aFlippedBitCostsTheChangeStreamNoCommittedEntry() throws IOException {
    Entry written;
    List<Entry> committed = new ArrayList<>();
    try (ReplicaStorage storage = open()) {
      storage.log().noteMembership(60, Membership.getDefaultInstance());
      written =
          HashChain.next(
              storage.log().last(), 99, Entry.Kind.DATA, ByteString.copyFromUtf8("the write"));
      storage.log().append(written);
      committed.add(written);
      committed.addAll(Logs.chain(storage.log(), 9).subList(0, 4));
      storage.noteCommitted(storage.log().positionAt(65));
    }
    for (Path file : Disk.list(data().resolve("log"))) {
      Files.writeString(
          file, Files.readString(file, ISO_8859_1).replace("the write", "the Write"), ISO_8859_1);
    }
    try (ReplicaStorage storage = open()) {
      assertThat(storage.voterStore().disk()).isEqualTo(VoterStore.Disk.LOST);
      assertThat(Logs.proven(storage.log(), 61, 4000, Logs.erasAfter(committed)))
          .isEqualTo(committed);
      assertThat(Logs.proven(storage.log(), 66, 4000, Logs.erasAfter(committed))).isEmpty();
    }
  }

  @Test
  void aReplayDoesNotLowerTheCommitNote() throws IOException {
    try (ReplicaStorage storage = open()) {
      storage.noteCommitted(storage.log().positionAt(50));
    }
    try (ReplicaStorage storage = open()) {
      storage.noteCommitted(storage.log().positionAt(45));
    }
    assertThat(CommitNote.read(data()).orElseThrow().getIndex()).isEqualTo(50);
  }

  @Test
  void aCommitNoteVouchesForNothingInALogThatReplacesItsOwn() throws IOException {
    try (ReplicaStorage storage = open()) {
      storage.noteCommitted(storage.log().positionAt(50));
    }
    try (ReplicaStorage storage = open()) {
      storage.log().reset(Position.newBuilder().setIndex(5).build());
      Logs.fill(storage.log(), 60);
      Calls.finish(storage.log()::sync);
      assertThat(storage.log().notedIndex()).isZero();
    }
  }

  @Test
  void aCommitNoteOfAnotherLogIsReplacedByALowerOne() throws IOException {
    try (ReplicaStorage storage = open()) {
      Position own = storage.log().positionAt(50);
      storage.noteCommitted(own.toBuilder().setHash(own.getHash() + 1).build());
    }
    try (ReplicaStorage storage = open()) {
      storage.noteCommitted(storage.log().positionAt(45));
    }
    assertThat(CommitNote.read(data()).orElseThrow().getIndex()).isEqualTo(45);
  }

  @Test
  void aSpoolThatWasTrimmedAheadOfTheStoreIsKept() throws IOException {
    try (ReplicaStorage storage = open()) {
      storage.log().reset(Position.newBuilder().setIndex(1_000).build());
      Logs.fill(storage.log(), 60);
      storage.log().compact(1_050, 0);
    }
    try (ReplicaStorage storage = open()) {
      assertThat(storage.voterStore().disk()).isEqualTo(VoterStore.Disk.CURRENT);
      assertThat(storage.log().base().getIndex()).isGreaterThan(1_000);
      assertThat(storage.log().last().getIndex()).isEqualTo(1_060);
    }
  }

  @Test
  void aLogWhoseFirstFilesSomebodyDeletedIsLost() throws IOException {
    for (Path file : Disk.list(data().resolve("log")).subList(0, 2)) {
      Files.delete(file);
    }
    assertThat(verdict()).isEqualTo(VoterStore.Disk.LOST);
  }

  @ParameterizedTest
  @ValueSource(strings = {"mistyped", "copy", "unmounted"})
  void aStartOnAnotherFolderDoesNotBrandTheRealOneLost(String other) throws IOException {
    Calls.copyTree(data(), temp.resolve("copy"));
    boolean samePath = other.equals("unmounted");
    if (samePath) {
      Disk.deleteTree(data());
    }
    try (ReplicaStorage storage = openAt(samePath ? data() : temp.resolve(other))) {
      assertThat(storage.voterStore().disk()).isNotEqualTo(VoterStore.Disk.CURRENT);
      for (int term = 1; term < 20; term++) {
        save(storage, "second", term);
      }
      Logs.fill(storage.log(), 200);
    }
    if (samePath) {
      Calls.copyTree(temp.resolve("copy"), data());
    }
    assertThat(verdict()).isEqualTo(VoterStore.Disk.UNPROVEN);
  }

  @Test
  void anOldCopyThatRanElsewhereCannotTakeOverTheOriginalsStanding() throws IOException {
    VoterState verified =
        VoterState.newBuilder().setStartId(ByteString.copyFromUtf8("id")).setVerified(true).build();
    try (ReplicaStorage storage = open()) {
      Calls.finish(done -> storage.voterStore().save(verified, done));
      Calls.copyTree(data(), temp.resolve("copy"));
      Logs.fill(storage.log(), 1);
    }
    try (ReplicaStorage storage = openAt(temp.resolve("copy"))) {
      Logs.fill(storage.log(), 200);
    }
    Calls.copyTree(temp.resolve("copy"), data());
    try (ReplicaStorage storage = open()) {
      assertThat(storage.voterStore().initial().getVerified()).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"true, false, CURRENT", "false, false, UNPROVEN", "true, true, UNPROVEN"})
  void aMarkCountsOnlyInMemoryAndInTheBootThatWroteIt(
      boolean inMemory, boolean rebooted, VoterStore.Disk expected) throws IOException {
    Disk machine =
        new Disk() {
          @Override
          public boolean isInMemory(Path folder) {
            return inMemory;
          }

          @Override
          public String bootId() throws IOException {
            return rebooted ? "another" : super.bootId();
          }
        };
    try (ReplicaStorage storage = open(machine)) {
      assertThat(storage.voterStore().disk()).isEqualTo(expected);
    }
  }

  private ReplicaStorage openAt(Path folder) throws IOException {
    var options =
        new StorageOptions(
            folder, "c", "v1", true, Logs.TINY, StoreOptions.SMALL, null, temp.resolve("marks"));
    return new ReplicaStorage(options, HOST, CrashDisk.withoutSyncs());
  }

  @Test
  void aFolderInUseOrOfAnotherNodeIsRefusedAndLeftAlone() throws IOException {
    try (ReplicaStorage _ = open()) {
      assertThatThrownBy(this::open).hasMessageContaining("in use");
    }
    for (StorageOptions other : List.of(options("d", "v1"), options("c", "v2"))) {
      assertThatThrownBy(() -> new ReplicaStorage(other, HOST))
          .isInstanceOf(UnusableFolderException.class)
          .hasMessageContaining("belongs to voter v1 of cluster c");
    }
    assertThat(verdict()).isEqualTo(VoterStore.Disk.CURRENT);
  }

  @Test
  void filesBesideTheStoreThatAreNotOursAreKept() throws IOException {
    Path copy = Files.writeString(data().resolve("state/rocksdb-1.tar"), "mine");
    Path rubbish = Files.createDirectory(data().resolve("state/rocksdb-9"));

    open().close();

    assertThat(copy).hasContent("mine");
    assertThat(rubbish).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "log.new", "state.new", "damaged/log"})
  void somebodyElsesFolderIsRefusedEveryTimeAndLeftAlone(String name) throws IOException {
    Disk.deleteTree(data());
    Path notes = Files.createDirectories(data().resolve(name)).resolve("notes.txt");
    Files.writeString(notes, "mine");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(this::open)
          .isInstanceOf(UnusableFolderException.class)
          .hasMessageContaining("not a quarry-meta data folder");
    }
    assertThat(notes).hasContent("mine");
  }

  @Test
  void aNewerFormatIsRefusedAndNotTakenForDamage() throws IOException {
    ByteBuffer identity = ByteBuffer.wrap(Files.readAllBytes(data().resolve("identity")));
    int end = identity.limit() - 4;
    identity
        .putInt(4, FormatLevel.NEWEST + 1)
        .putInt(end, StoredFile.checksum(identity.slice(0, end)));
    Files.write(data().resolve("identity"), identity.array());
    assertThatThrownBy(this::open)
        .hasMessageContaining("format version " + (FormatLevel.NEWEST + 1));
    assertThat(data().resolve("damaged")).doesNotExist();
  }
}

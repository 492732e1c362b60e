package quarry.meta.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.wire.CheckpointManifest.Engine;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.state.StorePosition;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.storage.checkpoint.StateFolder;
import quarry.meta.storage.log.FileLog;
import quarry.meta.storage.log.StoppedLog;
import quarry.meta.storage.rocks.ClosedStore;
import quarry.meta.storage.rocks.RocksManifest;
import quarry.meta.storage.rocks.RocksStore;
import quarry.meta.storage.rocks.StoreOptions;
import quarry.meta.storage.rocks.Tables;

/** A sole voter on real RocksDB, whose log is trimmed, so that no other copy hides a loss. */
class ManifestRepairTest {
  private static final int FLUSHED = 40;
  private static final int LAST = 80;

  @TempDir Path temp;

  private final List<Entry> acknowledged = new ArrayList<>();

  /** The manifest's length before the last flush. */
  private int syncedBytes;

  private byte[] manifest;

  @BeforeEach
  void fill() throws IOException, RocksDBException {
    try (TestReplica voter = new TestReplica(data(), true)) {
      FileLog log = voter.storage.log();
      while (acknowledged.size() < LAST) {
        acknowledged.add(
            HashChain.next(log.last(), 1, Entry.Kind.DATA, ByteString.copyFrom(new byte[300])));
        log.append(acknowledged.getLast());
        Calls.finish(log::sync);
      }
      log.compact(FLUSHED, 0);
      assertThat(log.base().getIndex()).isPositive();
    }
    // A compaction would add a record at a moment of its own choosing.
    try (Options options = new Options().setDisableAutoCompactions(true);
        RocksDB db = RocksDB.open(options, storeIn(data()).toString())) {
      applyAndFlush(db, acknowledged.subList(0, FLUSHED));
      syncedBytes = (int) Files.size(manifestIn(data()));
      applyAndFlush(db, acknowledged.subList(FLUSHED, LAST));
    }
    manifest = Files.readAllBytes(manifestIn(data()));
  }

  @Test
  void aTornRecordIsDroppedInACopyAndTheOriginalIsKept() throws IOException {
    byte[] torn = tear(data(), syncedBytes + 20, manifest.length);
    Path name = manifestIn(data()).getFileName();

    assertHoldsEveryKey(data());

    Path original = data().resolve("damaged/before-repair");
    assertThat(original.resolve(name)).hasBinaryContent(torn);
    assertThat(Tables.in(original)).hasSize(2);
    assertThat(data().resolve("state").toFile().list()).containsOnly("live", "rocksdb-2");
  }

  @Test
  @Tag("slow")
  void noTearOfTheLastAppendLosesAKey() throws IOException {
    Path copy = temp.resolve("copy");
    for (int at = syncedBytes; at < manifest.length; at += at < syncedBytes + 9 ? 1 : 7) {
      for (int length : new int[] {at, manifest.length}) {
        Calls.copyTree(data(), copy);
        tear(copy, at, length);
        assertHoldsEveryKey(copy);
      }
    }
  }

  @Test
  void aRecordWhoseTableWasDeletedAfterAFailedSyncIsDropped() throws IOException {
    Files.delete(Tables.in(storeIn(data())).getLast());
    assertHoldsEveryKey(data());
  }

  /** RocksDB refuses a record that is half zeros, and passes over one that is all zeros. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aRecordWhoseLogIsTrimmedIsNeverDropped(int bytesLeft) throws IOException {
    trimWholeLog();
    byte[] torn = tear(data(), syncedBytes + bytesLeft, manifest.length);

    assertIsSetAside(2);
    assertThat(manifestIn(data().resolve("damaged"))).hasBinaryContent(torn);
  }

  /** RocksDB goes on at the next block, and would open with the last position and one table. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void zerosBeforeLaterRecordsLoseNoTable(boolean isTrimmed) throws IOException {
    if (isTrimmed) {
      trimWholeLog();
    } else {
      try (TestReplica voter = new TestReplica(temp.resolve("whole"), true)) {
        acknowledged.forEach(voter.storage.log()::append);
        Calls.finish(voter.storage.log()::sync);
      }
      Calls.copyTree(temp.resolve("whole/log"), data().resolve("log"));
    }
    List<Long> ends = new RocksManifest(storeIn(data())).lastRecordEnds();
    // The first flush's record is the first that names a key.
    int named = new String(manifest, StandardCharsets.ISO_8859_1).indexOf("key1");
    int gap = ends.stream().filter(end -> end < named).findFirst().orElseThrow().intValue();
    byte[] firstBlock = Arrays.copyOf(Arrays.copyOf(manifest, gap), 32 << 10);
    Files.write(manifestIn(data()), firstBlock);
    Files.write(
        manifestIn(data()),
        Arrays.copyOfRange(manifest, syncedBytes, manifest.length),
        StandardOpenOption.APPEND);

    if (isTrimmed) {
      assertIsSetAside(2);
    } else {
      assertHoldsEveryKey(data());
    }
  }

  @Test
  void aManifestIsReplacedOnceItHasGrown() throws IOException {
    Path folder = temp.resolve("aged");
    try (RocksStore store = RocksStore.create(storeIn(folder), StoreOptions.SMALL)) {
      Path first = manifestIn(folder);
      // A record holds its table's first and last keys, so these come to over 3 MiB.
      for (int flush = 0; flush < 40; flush++) {
        store.write(List.of(new Row(new byte[40_000], new byte[1])));
        store.flush();
      }
      assertThat(manifestIn(folder)).isNotEqualTo(first);
    }
  }

  @Test
  void aFlippedLengthDeletesNoTableOfARestoredVoter() throws IOException {
    startLogAt(positionAt(LAST));
    Calls.flipBit(manifestIn(data()), syncedBytes + 5);
    assertIsSetAside(2);
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aFlippedTypeDoesNotHangRocksDb() throws IOException {
    manifest[syncedBytes + 6] ^= 4;
    Files.write(manifestIn(data()), manifest);
    assertHoldsEveryKey(data());
  }

  @Test
  void aMissingTableWhoseLogIsTrimmedIsDamage() throws IOException {
    trimWholeLog();
    Files.delete(Tables.in(storeIn(data())).getLast());
    assertIsSetAside(1);
  }

  @Test
  void aLogWithAnotherHashProvesNothing() throws IOException {
    Files.delete(Tables.in(storeIn(data())).getLast());
    startLogAt(positionAt(FLUSHED).toBuilder().setHash(1).build());
    assertIsSetAside(1);
  }

  @Test
  void aLogThatEndsBeforeTheDroppedTableProvesNothing() throws IOException {
    tear(data(), syncedBytes + 20, manifest.length);
    startLogAt(positionAt(FLUSHED));
    assertIsSetAside(2);
  }

  @Test
  @Tag("slow")
  void aRepairGoesOnAfterAnyFailedSync() throws IOException {
    tear(data(), syncedBytes + 20, manifest.length);
    Path copy = temp.resolve("copy");
    for (int goodSyncs = 0; ; goodSyncs++) {
      Calls.copyTree(data(), copy);
      FailingDisk disk = new FailingDisk(goodSyncs);
      try {
        repair(copy, disk);
        assertThat(disk.hasFailed()).isFalse();
        assertThat(goodSyncs).isGreaterThan(10);
        return;
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("Input/output error");
      }
      assertHoldsEveryKey(copy);
      assertThat(Tables.in(copy.resolve("damaged/before-repair"))).hasSize(2);
    }
  }

  @Test
  @Tag("slow")
  void aRepairGoesOnAfterAPowerCutAtAnyStep() throws IOException {
    tear(data(), syncedBytes + 20, manifest.length);
    try (CrashDisk disk = new CrashDisk(data(), temp.resolve("images"), 1);
        Stream<Path> paths = Files.walk(data())) {
      for (Path path : paths.toList()) {
        if (Files.isDirectory(path)) {
          disk.syncFolder(path);
        } else {
          disk.syncFile(path);
        }
      }
      disk.startCutting(() -> LAST);
      repair(data(), disk);
      disk.cutPower();

      assertThat(disk.images()).hasSizeGreaterThan(20);
      for (CrashDisk.Image image : disk.images()) {
        assertHoldsEveryKey(image.folder());
        assertThat(Tables.in(image.folder().resolve("damaged/before-repair"))).hasSize(2);
      }
    }
  }

  /** Release 0.4.0 set such a store aside. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRescueReadsATornStoreWithoutChangingIt(boolean isSetAside) throws IOException {
    byte[] torn = tear(data(), syncedBytes + 20, manifest.length);
    Path parent = isSetAside ? Files.createDirectory(data().resolve("damaged")) : data();
    if (isSetAside) {
      Files.move(data().resolve("state"), parent.resolve("state"));
      new TestReplica(data(), true).close();
    }

    try (StoppedFolder folder = new StoppedFolder(data());
        OrderedStore rows = folder.openRows(temp.resolve("scratch"))) {
      assertHoldsKeysUpTo(rows, FLUSHED);
    }
    assertThat(manifestIn(parent)).hasBinaryContent(torn);
  }

  @Test
  void aRescueMendsAFlippedBitOfARecordWhoseLogIsTrimmed() throws IOException {
    trimWholeLog();
    for (int at = 0; at < manifest.length; at += Math.abs(at - syncedBytes) < 17 ? 1 : 17) {
      byte[] flipped = manifest.clone();
      flipped[at] ^= (byte) (1 << at % 8);
      Files.write(manifestIn(data()), flipped);

      assertRescuesEveryKey();

      assertThat(manifestIn(data())).hasBinaryContent(flipped);
    }
  }

  /** A folder opens and then fails each read, as a file with a bad sector does. */
  @Test
  void aRescueDoesWithoutSmallFilesThatCannotBeRead() throws IOException {
    trimWholeLog();
    Files.delete(storeIn(data()).resolve("CURRENT"));
    Files.createDirectory(storeIn(data()).resolve("CURRENT"));
    Files.createDirectory(data().resolve("quarry-meta.committed"));

    assertRescuesEveryKey();
    try (StoppedFolder folder = new StoppedFolder(data())) {
      assertThat(folder.knownCommitted()).rejects(Entry.newBuilder().setIndex(LAST).build());
    }
  }

  @Test
  void aRescueFindsTheOnlyManifestWithoutItsName() throws IOException {
    trimWholeLog();
    Files.write(storeIn(data()).resolve("CURRENT"), new byte[16]);

    assertRescuesEveryKey();
  }

  /** Zeros from each offset on stand for bad sectors, from the whole file to its last record. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 100, 200})
  void theSpareManifestRebuildsLostRecordsWhoseLogIsTrimmed(int keptBytes) throws IOException {
    try (TestReplica voter = new TestReplica(data(), true)) {
      voter.storage.log().compact(LAST, 0);
      assertThat(voter.storage.log().base().getIndex()).isGreaterThan(FLUSHED);
    }
    manifest = Files.readAllBytes(manifestIn(data()));
    tear(data(), keptBytes, manifest.length);

    assertRescuesEveryKey();
    assertHoldsEveryKey(data());
  }

  /** A folder in its place stands for a bad sector: each read fails, and none says "damaged". */
  @Test
  void aRescueTakesTheSpareOfAManifestThatCannotBeRead() throws IOException {
    try (TestReplica voter = new TestReplica(data(), true)) {
      voter.storage.log().compact(LAST, 0);
    }
    Path file = manifestIn(data());
    Files.delete(file);
    Files.createDirectory(file);

    assertRescuesEveryKey();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/torn-manifest-destroys-a-store.md",
      withExceptions = IOException.class)
  void soDoesAStart() throws IOException {
    try (TestReplica voter = new TestReplica(data(), true)) {
      voter.storage.log().compact(LAST, 0);
    }
    Path file = manifestIn(data());
    Files.delete(file);
    Files.createDirectory(file);

    assertHoldsEveryKey(data());
  }

  /** As after release 0.5.0 has run on the folder, which keeps no spare. */
  @Test
  void aSpareManifestThatLacksTrimmedWritesIsNotTaken() throws IOException {
    Path early = temp.resolve("early");
    Calls.copyTree(data(), early);
    tear(early, syncedBytes, syncedBytes);
    new TestReplica(early, true).close();
    trimWholeLog();
    Calls.copyTree(storeIn(early).resolve("spare"), storeIn(data()).resolve("spare"));
    tear(data(), syncedBytes + 20, manifest.length);

    assertIsSetAside(2);
  }

  private void assertRescuesEveryKey() throws IOException {
    try (StoppedFolder folder = new StoppedFolder(data());
        OrderedStore rows = folder.openRows(temp.resolve("scratch"))) {
      assertHoldsKeysUpTo(rows, LAST);
    }
  }

  @Test
  void recordsAreFoundAcrossTheManifestsBlocks() throws IOException {
    Path folder = temp.resolve("long-keys");
    try (RocksStore store = RocksStore.create(storeIn(folder), StoreOptions.SMALL)) {
      store.write(List.of(new Row(new byte[40_000], new byte[1])));
      store.flush();
    }
    long bytes = Files.size(manifestIn(folder));
    assertThat(new RocksManifest(storeIn(folder)).lastRecordEnds())
        .startsWith(bytes)
        .noneMatch(end -> end > 1000 && end < 80_000);
  }

  private static void applyAndFlush(RocksDB db, List<Entry> entries) throws RocksDBException {
    try (WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
        FlushOptions waiting = new FlushOptions()) {
      for (Entry entry : entries) {
        byte[] state =
            StateMetadata.newBuilder()
                .setPosition(HashChain.positionOf(entry))
                .build()
                .toByteArray();
        Row position = new StorePosition(entry.getIndex(), state, Totals.EMPTY, 0).toRow();
        db.put(unlogged, keyOf(entry), entry.toByteArray());
        db.put(unlogged, position.key(), position.value());
      }
      db.flush(waiting);
    }
  }

  private static byte[] keyOf(Entry entry) {
    return ("key" + entry.getIndex()).getBytes(StandardCharsets.UTF_8);
  }

  private void assertHoldsEveryKey(Path folder) throws IOException {
    new TestReplica(folder, true).close();
    Path live = StateFolder.liveIn(folder.resolve("state"));
    Position stored = ClosedStore.in(live).position();
    try (RocksStore store = RocksStore.inspect(live)) {
      assertHoldsKeysUpTo(store, (int) stored.getIndex());
    }
    List<Entry> logged = new ArrayList<>();
    StoppedLog.replay(folder.resolve("log"), stored, logged::add);
    assertThat(logged).isEqualTo(acknowledged.subList((int) stored.getIndex(), LAST));
  }

  private void assertHoldsKeysUpTo(OrderedStore store, int index) {
    try (StoreView view = store.view()) {
      for (Entry entry : acknowledged.subList(0, index)) {
        assertThat(view.get(keyOf(entry))).isEqualTo(entry.toByteArray());
      }
    }
  }

  private void assertIsSetAside(int tables) throws IOException {
    try (TestReplica voter = new TestReplica(data(), true)) {
      assertThat(voter.rows()).isEmpty();
    }
    assertThat(Tables.in(storeIn(data().resolve("damaged")))).hasSize(tables);
  }

  private static void repair(Path folder, Disk disk) throws IOException {
    StateFolder state = new StateFolder(disk, folder.resolve("state"), Engine.ROCKSDB);
    ManifestRepair.beforeOpening(disk, state, folder.resolve("log"));
  }

  /** In a copy, since an opening starts a new manifest. */
  private void trimWholeLog() throws IOException {
    Path copy = temp.resolve("copy");
    Calls.copyTree(data(), copy);
    try (TestReplica voter = new TestReplica(copy, true)) {
      voter.storage.log().compact(LAST, 0);
      assertThat(voter.storage.log().base().getIndex()).isGreaterThan(FLUSHED);
    }
    Calls.copyTree(copy.resolve("log"), data().resolve("log"));
  }

  private void startLogAt(Position base) throws IOException {
    Disk.deleteTree(data().resolve("log"));
    FileLog.create(CrashDisk.withoutSyncs(), data().resolve("log"), base);
  }

  private Position positionAt(int index) {
    return HashChain.positionOf(acknowledged.get(index - 1));
  }

  /** Leaves the manifest's first bytes, and then zeros up to a length. */
  private byte[] tear(Path folder, int keptBytes, int length) throws IOException {
    byte[] torn = Arrays.copyOf(Arrays.copyOf(manifest, keptBytes), length);
    Files.write(manifestIn(folder), torn);
    return torn;
  }

  private static Path manifestIn(Path folder) throws IOException {
    return storeIn(folder).resolve(Files.readString(storeIn(folder).resolve("CURRENT")).strip());
  }

  private static Path storeIn(Path folder) {
    return folder.resolve("state/rocksdb-1");
  }

  private Path data() {
    return temp.resolve("data");
  }
}

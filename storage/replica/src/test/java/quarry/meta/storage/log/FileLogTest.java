package quarry.meta.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.storage.Calls;
import quarry.meta.storage.CrashDisk;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;
import quarry.meta.storage.FailingDisk;

class FileLogTest {
  @TempDir Path folder;
  private final Random random = new Random(1);
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  @Test
  void oldEntriesLeaveMemoryAndAreReadFromDisk() throws IOException {
    try (FileLog log = Logs.create(folder)) {
      List<Entry> entries = Logs.fill(log, 100);
      assertThat(log.recent(1, 100, 1 << 20)).isNull();
      assertThat(log.recent(99, 100, 1 << 20)).isEqualTo(entries.subList(98, 100));
      assertThat(log.recent(99, 100, 1)).containsExactly(entries.get(98));
      assertThat(Logs.fetch(log, 2, 4, 1 << 20)).isEqualTo(entries.subList(1, 4));
      assertThat(Logs.fetch(log, 2, 4, 1)).containsExactly(entries.get(1));
      assertThat(Logs.fetch(log, 101, 101, 1)).isEmpty();
    }
  }

  @Test
  void aStalledDiskHoldsUpNoAppendAndShowsAsABacklog() throws IOException {
    CompletableFuture<Boolean> diskIsBack = new CompletableFuture<>();
    Disk stalling =
        new Disk() {
          @Override
          public void sync(Path file, FileChannel channel) {
            if (Thread.currentThread().getName().startsWith("log-writer")) {
              diskIsBack.join();
            }
          }
        };
    FileLog.create(CrashDisk.withoutSyncs(), folder);
    try (FileLog log =
        Logs.open(folder, new LogOptions(16 << 20, 0, false), stalling, failure::complete)) {
      try {
        log.sync(() -> {});
        assertThat(log.isBackedUp()).isFalse();
        for (int i = 0; i < 50; i++) {
          log.append(Logs.after(log.last(), 1 << 20, random));
        }
        assertThat(log.isBackedUp()).isTrue();
      } finally {
        diskIsBack.complete(true);
      }
      Calls.finish(log::sync);
      assertThat(log.isBackedUp()).isFalse();
    }
  }

  @Test
  void bytesAreCountedAcrossSegmentsUpToAnyIndex() throws IOException {
    try (FileLog log = Logs.create(folder)) {
      for (int i = 0; i < 50; i++) {
        log.append(Logs.after(log.last(), 1000, random));
      }
      assertThat(log.bytesUpTo(0)).isZero();
      assertThat(log.bytesUpTo(20)).isBetween(20_000L, 21_000L);
      assertThat(log.bytesUpTo(999)).isBetween(50_000L, 52_500L);
      log.truncateAfter(10);
      assertThat(log.bytesUpTo(20)).isBetween(10_000L, 10_500L);
    }
  }

  @Test
  void anEntryLargerThanASegmentAndTheWriteBufferIsKept() throws IOException {
    List<Entry> entries = new ArrayList<>();
    try (FileLog log = Logs.create(folder)) {
      for (int bytes : new int[] {10, 3 << 20, 10}) {
        entries.add(Logs.after(log.last(), bytes, random));
        log.append(entries.getLast());
      }
    }
    try (FileLog log = Logs.open(folder)) {
      assertThat(Logs.readAll(log)).isEqualTo(entries);
    }
  }

  @Test
  void compactionKeepsWhatIsNeededAndWhatIsRetained() throws IOException {
    try (FileLog log = Logs.create(folder)) {
      Logs.fill(log, 200);
      log.compact(50, 0);
      assertThat(log.base().getIndex()).isBetween(1L, 50L);
      log.compact(200, 20_000);
      assertThat(log.base().getIndex()).isBetween(51L, 200L - 20_000 / 256);
      assertThat(Logs.fetch(log, 1, 1, 1)).isEmpty();
    }
    assertThat(SegmentFile.list(folder)).hasSizeLessThan(6);
  }

  @Test
  void aFetchOvertakenByATruncationReturnsNothing() throws Exception {
    var core = new LinkedBlockingQueue<Runnable>();
    Disk disk = CrashDisk.withoutSyncs();
    FileLog.create(disk, folder);
    var host = new FileLog.Host(disk, core::add, FileLog.Counters.IGNORED, failure::complete);
    try (FileLog log = new FileLog(folder, 0, Logs.TINY, host)) {
      log.append(Logs.after(log.last(), 10, random));
      CompletableFuture<List<Entry>> fetched = new CompletableFuture<>();
      log.fetch(1, 1, 100, fetched::complete);
      Runnable completion = core.take();
      log.truncateAfter(0);
      log.append(Logs.after(log.last(), 10, random));
      completion.run();
      assertThat(fetched).isCompletedWithValue(List.of());
    }
  }

  @Test
  void callsThatWaitDuringOneSyncShareTheNext() throws IOException {
    AtomicInteger syncs = new AtomicInteger();
    CompletableFuture<Boolean> entered = new CompletableFuture<>();
    CompletableFuture<Boolean> resume = new CompletableFuture<>();
    AtomicBoolean armed = new AtomicBoolean();
    Disk disk =
        new Disk() {
          @Override
          public void sync(Path file, FileChannel channel) {
            if (armed.get() && file.toString().endsWith(".log")) {
              syncs.incrementAndGet();
              entered.complete(true);
              Calls.await(resume);
            }
          }
        };
    FileLog.create(disk, folder);
    try (FileLog log = Logs.open(folder, Logs.TINY, disk, failure::complete)) {
      armed.set(true);
      CountDownLatch acknowledged = new CountDownLatch(20);
      for (int i = 0; i < 20; i++) {
        log.append(Logs.after(log.last(), 10, random));
        log.sync(acknowledged::countDown);
        Calls.await(entered);
      }
      assertThat(acknowledged.getCount()).isEqualTo(20);
      resume.complete(true);
      Calls.finish(log::sync);
      assertThat(acknowledged.getCount()).isZero();
      assertThat(syncs).hasValue(2);
    }
  }

  /** On ext4, blocks whose first sync failed read as zeros, however often they are written. */
  @Test
  void entriesWhoseSyncFailedAreInANewFileBeforeTheyCount() throws IOException {
    FailingDisk disk = new FailingDisk(Integer.MAX_VALUE).only("log-writer");
    FileLog.create(disk, folder);
    Entry entry;
    try (FileLog log = Logs.open(folder, Logs.TINY, disk, failure::complete)) {
      disk.failAfter(0);
      entry = Logs.after(log.last(), 100, random);
      log.append(entry);
      log.sync(() -> {});
      Calls.await(failure);
    }
    // The first segment is the one that the log was created with.
    Path segment = SegmentFile.list(folder).get(1).path();
    Path inDoubt = Files.createLink(folder.resolve("in-doubt"), segment);

    try (FileLog log = Logs.open(folder)) {
      Files.write(inDoubt, new byte[(int) Files.size(inDoubt)]);
      assertThat(log.last().getIndex()).isEqualTo(1);
    }
    try (FileLog log = Logs.open(folder)) {
      assertThat(Logs.readAll(log)).containsExactly(entry);
    }
  }

  @Test
  void aStrayBitInSpaceThatWasNeverWrittenCostsNoEntry() throws IOException {
    List<Entry> entries;
    try (FileLog log = Logs.create(folder)) {
      entries = Logs.fill(log, 40);
    }
    Map<Path, byte[]> sound = new TreeMap<>();
    for (SegmentFile file : SegmentFile.list(folder)) {
      sound.put(file.path(), Files.readAllBytes(file.path()));
    }
    for (SegmentFile file : SegmentFile.list(folder)) {
      byte[] bytes = Objects.requireNonNull(sound.get(file.path()));
      SegmentFormat format =
          SegmentFormat.fromHeader(ByteBuffer.wrap(bytes), file.sequence(), file.path());
      int end = SegmentFormat.HEADER_BYTES;
      for (SegmentFormat.Frame frame;
          (frame = format.get(ByteBuffer.wrap(bytes), end, end)) != null; ) {
        end += frame.bytes();
      }
      for (int past : new int[] {0, 3, 7, 15, 16, 100, 511, 600}) {
        for (SegmentFile left : SegmentFile.list(folder)) {
          Files.delete(left.path());
        }
        for (Map.Entry<Path, byte[]> each : sound.entrySet()) {
          Files.write(each.getKey(), each.getValue());
        }
        byte[] spoiled = Arrays.copyOf(bytes, end + 1024);
        spoiled[end + past] = 8;
        Files.write(file.path(), spoiled);

        try (FileLog log = Logs.open(folder)) {
          assertThat(Logs.readAll(log)).isEqualTo(entries);
        }
      }
    }
  }

  @Test
  void aLogOpensOnADiskWithNoRoomToCopyItsNewestSegment() throws IOException {
    List<Entry> entries;
    try (FileLog log = Logs.create(folder)) {
      entries = Logs.fill(log, 20);
    }
    Files.write(Disk.temporaryOf(SegmentFile.list(folder).get(1).path()), new byte[100]);

    try (FileLog log = Logs.open(folder, Logs.TINY, new FullDisk(true), failure::complete)) {
      assertThat(Logs.readAll(log)).isEqualTo(entries);
    }
    assertThat(folder).isDirectoryNotContaining(FullDisk::isCopy);
  }

  @Test
  void onAFullDiskEntriesThatOnlyTheCacheHasDoNotCountAndNoCopyIsLeft() throws IOException {
    try (FileLog log = Logs.create(folder)) {
      Logs.fill(log, 20);
    }

    assertThatThrownBy(() -> Logs.open(folder, Logs.TINY, new FullDisk(false), failure::complete))
        .hasMessageContaining("No space left");
    assertThat(folder).isDirectoryNotContaining(FullDisk::isCopy);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/log-rewritten-in-place-after-failed-sync.md",
      withExceptions = IOException.class)
  void aLogOpensOnAFullDiskAfterAFailedSync() throws IOException {
    List<Entry> entries;
    try (FileLog log = Logs.create(folder)) {
      entries = Logs.fill(log, 20);
    }

    try (FileLog log = Logs.open(folder, Logs.TINY, new FullDisk(false), failure::complete)) {
      assertThat(entries).containsAll(Logs.readAll(log));
    }
  }

  @Test
  void underAHiddenQuotaALogOpensOnlyIfTheDeviceHasItsEntries() throws IOException {
    List<Entry> entries;
    try (FileLog log = Logs.create(folder)) {
      entries = Logs.fill(log, 20);
    }

    Disk lacking = new FullDisk(false).showingRoom();
    assertThatThrownBy(() -> Logs.open(folder, Logs.TINY, lacking, failure::complete))
        .hasMessageContaining("No space left");
    Disk holding = new FullDisk(true).showingRoom();
    try (FileLog log = Logs.open(folder, Logs.TINY, holding, failure::complete)) {
      assertThat(Logs.readAll(log)).isEqualTo(entries);
    }
    assertThat(folder).isDirectoryNotContaining(FullDisk::isCopy);
  }

  @Test
  void theDeviceIsAskedForEveryByte() throws IOException {
    byte[] bytes = new byte[600_001];
    random.nextBytes(bytes);
    Path file = Files.write(folder.resolve("file"), bytes);
    Disk disk = new Disk();

    assertThat(disk.isStored(file, ByteBuffer.wrap(bytes))).isTrue();
    assertThat(disk.isStored(file, ByteBuffer.wrap(Arrays.copyOf(bytes, 600_002)))).isFalse();
    bytes[600_000]++;
    assertThat(disk.isStored(file, ByteBuffer.wrap(bytes))).isFalse();
  }

  /** Has room for new segments, and none for a copy of one. */
  private static final class FullDisk extends Disk {
    private final boolean stored;
    private long freeBytes = 1000;

    FullDisk(boolean stored) {
      this.stored = stored;
    }

    FullDisk showingRoom() {
      freeBytes = 1L << 40;
      return this;
    }

    static boolean isCopy(Path file) {
      return file.getFileName().toString().matches("\\p{XDigit}{8}.*\\.tmp");
    }

    @Override
    public long freeBytes(Path folder) {
      return freeBytes;
    }

    @Override
    public boolean isStored(Path file, ByteBuffer bytes) {
      return stored;
    }

    @Override
    public void sync(Path file, FileChannel channel) throws IOException {
      if (isCopy(file)) {
        throw new IOException("No space left on device");
      }
    }
  }

  @Test
  void afterAFailedSyncNothingIsAcknowledgedEvenIfTheNextWouldSucceed() throws IOException {
    FailingDisk disk = new FailingDisk(Integer.MAX_VALUE);
    FileLog.create(disk, folder);
    AtomicInteger acknowledged = new AtomicInteger();
    try (FileLog log = Logs.open(folder, Logs.TINY, disk.only("log-writer"), failure::complete)) {
      disk.failAfter(0);
      for (int i = 0; i < 2; i++) {
        log.append(Logs.after(log.last(), 10, random));
        log.sync(acknowledged::incrementAndGet);
        assertThat(Calls.await(failure)).hasMessageContaining("Input/output error");
      }
    }
    assertThat(acknowledged).hasValue(0);
  }

  @Test
  void aFlippedBitAnywhereIsReportedOrHarmlessAndNeverCostsAnEntry(@TempDir Path copy)
      throws IOException {
    List<Entry> entries;
    try (FileLog log = Logs.create(folder)) {
      entries = Logs.fill(log, 35);
    }
    int reported = 0;
    for (SegmentFile file : SegmentFile.list(folder)) {
      for (int offset = 0; offset < Math.min(Files.size(file.path()), 1000); offset += 7) {
        Calls.copyTree(folder, copy);
        Calls.flipBit(copy.resolve(file.path().getFileName()), offset);
        try (FileLog log = Logs.open(copy)) {
          assertThat(Logs.readAll(log)).isEqualTo(entries);
        } catch (DamagedDataException e) {
          reported++;
        }
      }
    }
    assertThat(reported).isGreaterThan(200);
  }

  @Test
  void aMissingSegmentIsDamage() throws IOException {
    try (FileLog log = Logs.create(folder)) {
      Logs.fill(log, 100);
    }
    Files.delete(SegmentFile.in(folder, 3).path());
    assertThatThrownBy(() -> Logs.open(folder)).isInstanceOf(DamagedDataException.class);
  }

  @Test
  void damageFoundByAReadIsReported() throws IOException {
    FileLog.create(CrashDisk.withoutSyncs(), folder);
    try (FileLog log = Logs.open(folder, Logs.TINY, CrashDisk.withoutSyncs(), failure::complete)) {
      Logs.fill(log, 10);
      Calls.flipBit(SegmentFile.in(folder, 2).path(), 100);
      CompletableFuture<List<Entry>> read = new CompletableFuture<>();
      log.fetch(1, 1, 1, read::complete);
      assertThat(Calls.await(failure)).isInstanceOf(DamagedDataException.class);
      assertThat(read).isNotDone();
    }
  }
}

package quarry.meta.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.storage.Calls;
import quarry.meta.storage.CrashDisk;
import quarry.meta.storage.Disk;

class ColdLogTest {
  @TempDir Path temp;
  private final List<Entry> entries = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();

  @Test
  void droppedEntriesAreReadAtOnceAndAfterARestartButVoidedOnesNever() throws IOException {
    try (FileLog log = create(FormatLevel.NEWEST)) {
      entries.addAll(Logs.fill(log, 50).subList(0, 20));
      log.truncateAfter(20);
      log.append(Logs.after(log.last(), 5000, new Random(2)));
      entries.addAll(Logs.fetch(log, 21, 21, 1));
      entries.addAll(Logs.fill(log, 100));
      log.compact(121, 0);
      assertThat(log.base().getIndex()).isGreaterThan(80);
      assertHoldsAfter(log, 0);
    }
    try (FileLog log = open(FormatLevel.NEWEST)) {
      assertHoldsAfter(log, 0);
      assertThat(log.membershipEntries()).allMatch(entry -> entry.getIndex() > 80);
    }
  }

  @Test
  void theOldestSegmentsGoWhenThereAreTooManyOrTheyAreTooOld() throws IOException {
    List<Path> files = fill();
    try (FileLog log = open(FormatLevel.NEWEST)) {
      log.cold().trim(log.cold().bytes() - 1, Instant.MIN);
      assertThat(coldFiles()).isEqualTo(files.subList(1, files.size()));
      Files.setLastModifiedTime(files.get(1), FileTime.fromMillis(1000));
      log.cold().trim(Long.MAX_VALUE, Instant.ofEpochMilli(2000));
      assertThat(coldFiles()).isEqualTo(files.subList(2, files.size()));
      assertHoldsAfter(log, baseOf(files.get(2)));

      log.cold().trim(0, Instant.MIN);
      Logs.fill(log, 100);
      log.compact(Long.MAX_VALUE, 0);
      assertThat(log.coldBaseIndex()).isEqualTo(log.base().getIndex());
    }
    assertThat(coldFiles()).isEmpty();
  }

  @Test
  void damageCostsTheOlderEntriesAndDoesNotStopTheNode() throws IOException {
    List<Path> files = fill();
    byte[] bytes = Files.readAllBytes(files.get(2));
    bytes[200] ^= 1;
    Files.write(files.get(2), bytes);
    try (FileLog log = open(FormatLevel.NEWEST)) {
      assertThat(log.coldBaseIndex()).as("a start reads none of it").isZero();
      assertThat(read(log, baseOf(files.get(2)) + 1, 4000)).isEmpty();
      assertHoldsAfter(log, baseOf(files.get(3)));
    }
  }

  @Test
  void aStartKeepsOnlyWhatLeadsUpToTheLog() throws IOException {
    List<Path> files = fill();
    // One crash came before a segment left the log, and another lost the link to an old one.
    ColdSegment newest = Objects.requireNonNull(ColdSegment.named(files.getLast()));
    Files.createLink(SegmentFile.in(folder(), newest.sequence()).path(), files.getLast());
    Files.delete(files.get(1));
    try (FileLog log = open(FormatLevel.NEWEST)) {
      assertThat(log.base().getIndex()).isEqualTo(newest.baseIndex());
      assertHoldsAfter(log, baseOf(files.get(2)));
      log.compact(Long.MAX_VALUE, 0);
      assertHoldsAfter(log, baseOf(files.get(2)));
    }
  }

  @Test
  void aLogThatStartsAfreshOrIsOfAnotherHistoryHasNoColdLog() throws IOException {
    List<Path> files = fill();
    ColdSegment last = Objects.requireNonNull(ColdSegment.named(files.getLast()));
    Disk.deleteTree(folder());
    Path aside = Files.move(ColdLog.folderOf(folder()), temp.resolve("aside"));
    try (FileLog log = create(FormatLevel.NEWEST)) {
      Logs.fill(log, 100);
      log.compact(100, 0);
      log.reset(Segment.position(last.lastIndex(), 1, last.lastHash() + 1));
      assertThat(log.coldBaseIndex()).isEqualTo(last.lastIndex());
    }
    Files.delete(ColdLog.folderOf(folder()));
    Files.move(aside, ColdLog.folderOf(folder()));
    try (FileLog log = open(FormatLevel.NEWEST)) {
      assertThat(log.coldBaseIndex()).isEqualTo(last.lastIndex());
      assertThat(coldFiles()).isEmpty();
    }
  }

  @Test
  void nothingIsKeptAtTheFirstFormatLevel() throws IOException {
    try (FileLog log = create(FormatLevel.SECOND - 1)) {
      Logs.fill(log, 100);
      log.compact(100, 0);
      assertThat(log.coldBaseIndex()).isPositive();
    }
    assertThat(ColdLog.folderOf(folder())).doesNotExist();
  }

  private List<Path> fill() throws IOException {
    try (FileLog log = create(FormatLevel.NEWEST)) {
      entries.addAll(Logs.fill(log, 200));
      log.compact(200, 0);
    }
    return coldFiles();
  }

  private void assertHoldsAfter(FileLog log, long base) {
    assertThat(log.coldBaseIndex()).isEqualTo(base);
    assertThat(read(log, base, 1)).isEmpty();
    for (long from = base + 1; from <= log.base().getIndex(); from++) {
      List<Entry> page = read(log, from, 500);
      assertThat(page).hasSizeBetween(1, 4);
      assertThat(page).isEqualTo(entries.subList((int) from - 1, (int) from - 1 + page.size()));
    }
    assertThat(failures).isEmpty();
  }

  private static List<Entry> read(FileLog log, long from, int maxBytes) {
    return Calls.result(done -> log.fetchCold(from, maxBytes, done));
  }

  private static long baseOf(Path file) {
    return Objects.requireNonNull(ColdSegment.named(file)).baseIndex();
  }

  private Path folder() {
    return temp.resolve("log");
  }

  private List<Path> coldFiles() throws IOException {
    return Disk.list(ColdLog.folderOf(folder()));
  }

  private FileLog create(int level) throws IOException {
    FileLog.create(CrashDisk.withoutSyncs(), folder());
    return open(level);
  }

  private FileLog open(int level) throws IOException {
    var host =
        new FileLog.Host(
            CrashDisk.withoutSyncs(),
            Runnable::run,
            FileLog.Counters.IGNORED,
            failures::add,
            () -> level);
    FileLog log = new FileLog(folder(), Long.MAX_VALUE, Logs.TINY, host);
    log.cold().trim(Long.MAX_VALUE, Instant.MIN);
    return log;
  }
}

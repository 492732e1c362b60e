package quarry.meta.simulation.disk;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.WorkQueue;

/** A log whose changes reach the disk in order, and surely only when they are synced. */
public final class SimLog implements Log {
  /** Few, so that short stalls reach it. */
  private static final int MAX_BACKLOG_ENTRIES = 16;

  private final Drive drive;
  private final int cachedEntries;
  private final Consumer<Entry> onAppend;
  private final Consumer<Entry> onDurable;
  private final LogContents log;
  private final WorkQueue writer;
  private final WorkQueue reader;
  private final Queue<Consumer<LogContents>> unsynced = new ArrayDeque<>();
  private Position last;
  private long changesWritten;
  private long rewrites;
  private long stalledUntil;
  private int appendedInStall;

  /** Only the newest {@code cachedEntries} can be read without the disk. */
  public SimLog(
      Drive drive, int cachedEntries, Consumer<Entry> onAppend, Consumer<Entry> onDurable) {
    this.drive = drive;
    this.cachedEntries = cachedEntries;
    this.onAppend = onAppend;
    this.onDurable = onDurable;
    this.log = drive.disk().image().log.copy();
    this.last = log.positionAt(log.lastIndex());
    this.writer = drive.queue(1);
    this.reader = drive.queue(0.5);
    // A disk that was swapped holds entries that this machine never wrote.
    log.entries().forEach(onDurable);
  }

  /** The process has died, and some of its unsynced changes happen to have reached the disk. */
  public void crash() {
    int survivors = drive.world().dice().between(0, unsynced.size());
    if (survivors < unsynced.size()) {
      drive.hit(survivors == 0 ? Probe.UNSYNCED_WRITES_LOST : Probe.TORN_WRITE);
    }
    writeUpTo(changesWritten + survivors);
  }

  public void stall(long nanos) {
    writer.stall(nanos);
    stalledUntil = drive.world().now() + nanos;
    appendedInStall = 0;
  }

  public void stallReads(long nanos) {
    reader.stall(nanos);
  }

  /** For checkers: any entry held, at once. */
  public Entry entry(long index) {
    return log.get(index);
  }

  @Override
  public Position base() {
    return log.base();
  }

  @Override
  public Position last() {
    return last;
  }

  @Override
  public Position positionAt(long index) {
    return index == last.getIndex() ? last : log.positionAt(index);
  }

  @Override
  public long bytesUpTo(long index) {
    return log.bytesUpTo(index);
  }

  @Override
  public List<Entry> membershipEntries() {
    return log.membershipEntries();
  }

  @Override
  public @Nullable Membership membershipAt(long index) {
    return log.membershipAt(index);
  }

  @Override
  public void noteMembership(long index, Membership membership, LongUnaryOperator eraAt) {
    log.noteMembership(membership);
    if (!Objects.equals(membership, log.membershipAt(index))) {
      throw new IllegalStateException("two memberships are said to be in force at " + index);
    }
  }

  @Override
  public boolean isBackedUp() {
    return drive.world().now() < stalledUntil && appendedInStall > MAX_BACKLOG_ENTRIES;
  }

  @Override
  public void append(Entry entry) {
    Membership atBase = log.membershipAt(log.base().getIndex());
    if (atBase == null) {
      throw new IllegalStateException(
          "entry " + entry.getIndex() + " could not be proved, since its membership is unknown");
    }
    appendedInStall++;
    log.append(entry);
    last = HashChain.positionOf(entry);
    onAppend.accept(entry);
    unsynced.add(
        disk -> {
          disk.noteMembership(atBase);
          disk.append(entry);
          onDurable.accept(entry);
        });
  }

  @Override
  public void truncateAfter(long index) {
    if (index < log.lastIndex()) {
      drive.hit(Probe.LOG_TRUNCATED);
    }
    rewrite(contents -> contents.truncateAfter(index));
  }

  @Override
  public void reset(Position base) {
    drive.hit(Probe.LOG_RESET);
    rewrite(contents -> contents.reset(base));
  }

  @Override
  public void compact(long upToIndex, long keepBytes) {
    long spare = log.bytesUpTo(log.lastIndex()) - keepBytes;
    long index = log.base().getIndex();
    while (index < Math.min(upToIndex, log.lastIndex()) && log.bytesUpTo(index + 1) <= spare) {
      index++;
    }
    long upTo = index;
    if (upTo > log.base().getIndex()) {
      drive.hit(Probe.LOG_COMPACTED);
      log.dropUpTo(upTo);
      unsynced.add(disk -> disk.recordTrim(upTo));
      unsynced.add(disk -> disk.dropUpTo(upTo));
    }
  }

  @Override
  public void sync(Runnable done) {
    long upTo = changesWritten + unsynced.size();
    writer.submit(
        () -> {
          writeUpTo(upTo);
          drive.disk().synced();
          done.run();
        });
  }

  @Override
  public @Nullable List<Entry> recent(long from, long to, int maxBytes) {
    boolean cached = from > log.base().getIndex() && from > log.lastIndex() - cachedEntries;
    return cached ? read(from, to, maxBytes) : null;
  }

  @Override
  public void fetch(long from, long to, int maxBytes, Consumer<List<Entry>> done) {
    long rewritesBefore = rewrites;
    reader.submit(
        () -> {
          drive.hit(Probe.LOG_READ_FROM_DISK);
          boolean gone = rewrites != rewritesBefore || from <= log.base().getIndex();
          done.accept(gone ? List.of() : read(from, to, maxBytes));
        });
  }

  private List<Entry> read(long from, long to, int maxBytes) {
    List<Entry> entries = new ArrayList<>(List.of(log.get(from)));
    long bytes = entries.getFirst().getSerializedSize();
    for (long index = from + 1; index <= Math.min(to, log.lastIndex()); index++) {
      bytes += log.get(index).getSerializedSize();
      if (bytes > maxBytes) {
        break;
      }
      entries.add(log.get(index));
    }
    return entries;
  }

  private void rewrite(Consumer<LogContents> change) {
    change.accept(log);
    unsynced.add(change);
    last = log.positionAt(log.lastIndex());
    rewrites++;
  }

  private void writeUpTo(long changes) {
    for (; changesWritten < changes; changesWritten++) {
      unsynced.remove().accept(drive.disk().image().log);
    }
  }
}

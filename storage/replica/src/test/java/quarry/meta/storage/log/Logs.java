package quarry.meta.storage.log;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.history.EraRecorder;
import quarry.meta.consensus.history.Lineage;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.storage.Calls;
import quarry.meta.storage.CrashDisk;
import quarry.meta.storage.Disk;

/** Makes and reads logs for tests. */
public final class Logs {
  /** Small enough that segments roll, and entries leave memory, all the time. */
  public static final LogOptions TINY = new LogOptions(4096, 1000, true);

  private Logs() {}

  static FileLog open(Path folder) throws IOException {
    return open(folder, TINY, CrashDisk.withoutSyncs(), Throwable::printStackTrace);
  }

  static FileLog open(Path folder, LogOptions options, Disk disk, Consumer<Throwable> onFailure)
      throws IOException {
    var host = new FileLog.Host(disk, Runnable::run, FileLog.Counters.IGNORED, onFailure);
    return new FileLog(folder, Long.MAX_VALUE, options, host);
  }

  static FileLog create(Path folder) throws IOException {
    FileLog.create(CrashDisk.withoutSyncs(), folder);
    return open(folder);
  }

  public static Entry after(Position last, int payloadBytes, Random random) {
    byte[] payload = new byte[payloadBytes];
    random.nextBytes(payload);
    return Entry.newBuilder()
        .setIndex(last.getIndex() + 1)
        .setTerm(last.getTerm() + (random.nextInt(10) == 0 ? 1 : 0))
        .setKind(random.nextInt(10) == 0 ? Entry.Kind.MEMBERSHIP : Entry.Kind.DATA)
        .setHash(random.nextLong())
        .setPayload(ByteString.copyFrom(payload))
        .build();
  }

  /** Appends entries of 100 bytes, and syncs after each. */
  public static List<Entry> fill(Log log, int count) {
    Random random = new Random(log.last().getHash());
    List<Entry> entries = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      entries.add(after(log.last(), 100, random));
      log.append(entries.getLast());
      Calls.finish(log::sync);
    }
    return entries;
  }

  /** Like {@link #fill}, but they are writes of one term, with true hashes. */
  public static List<Entry> chain(Log log, int count) {
    List<Entry> entries = new ArrayList<>();
    ByteString payload = ByteString.copyFromUtf8("w".repeat(100));
    for (int i = 0; i < count; i++) {
      entries.add(
          HashChain.next(log.last(), Math.max(1, log.last().getTerm()), Entry.Kind.DATA, payload));
      log.append(entries.getLast());
      Calls.finish(log::sync);
    }
    return entries;
  }

  /** The eras of a log that has these entries, and then goes on in another term. */
  public static LongUnaryOperator erasAfter(List<Entry> shared) {
    StateMetadata state = EraRecorder.stateAfter(StateMetadata.getDefaultInstance(), shared);
    Entry barrier = HashChain.next(state.getPosition(), 1000, Entry.Kind.BARRIER, ByteString.EMPTY);
    return Lineage.of(EraRecorder.stateAfter(state, List.of(barrier))).through(Long.MAX_VALUE)
        ::eraAt;
  }

  /** The detached entries that a reader gets. */
  public static List<Entry> proven(Log log, long from, int maxBytes, LongUnaryOperator eraAt) {
    return log.holdsDetached(from)
        ? Calls.result(
            done -> log.fetchDetached(from, maxBytes, eraAt, done, () -> done.accept(List.of())))
        : List.of();
  }

  static List<Entry> readAll(Log log) {
    List<Entry> entries = new ArrayList<>();
    long last = log.last().getIndex();
    while (log.base().getIndex() + entries.size() < last) {
      long from = log.base().getIndex() + entries.size() + 1;
      if (!entries.addAll(fetch(log, from, last, 2000))) {
        throw new AssertionError("entry " + from + " cannot be read");
      }
    }
    return entries;
  }

  static Position positionOf(Entry entry) {
    return Segment.position(entry.getIndex(), entry.getTerm(), entry.getHash());
  }

  static List<Entry> fetch(Log log, long from, long to, int maxBytes) {
    return Calls.result(done -> log.fetch(from, to, maxBytes, done));
  }
}

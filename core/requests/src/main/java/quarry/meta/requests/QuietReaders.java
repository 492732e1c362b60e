package quarry.meta.requests;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.ObjLongConsumer;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.namespace.ChangeFilter;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;

/**
 * Holds the filtered readers that are at the end of the log, until an entry concerns them or their
 * wait ends. New entries are decoded once for all of them, in a <em>round</em> on a decoder thread,
 * and each change costs one search however many readers there are.
 *
 * <p>Called on the core thread, which leaves the held readers alone while a round runs.
 */
final class QuietReaders {
  /**
   * A reader that is further behind reads pages, so that it cannot hold up the others. This is
   * about a second at 20,000 writes a second, or one pause would send them all to pages.
   */
  private static final int MAX_BEHIND_BYTES = 2 << 20;

  private static final int ROUND_BYTES = 4 << 20;

  private record Reader(long number, ChangePoll poll) {}

  private static final Comparator<Reader> BY_DEADLINE =
      (a, b) -> {
        long apart = a.poll.deadlineNanos() - b.poll.deadlineNanos();
        return Long.signum(apart != 0 ? apart : a.number - b.number);
      };

  private final Log log;
  private final Executor core;
  private final Executor decoders;
  private final DecodedEntries decoded;
  private final ObjLongConsumer<ChangePoll> release;
  private final List<ChangePoll> arrivals = new ArrayList<>();
  private final NavigableSet<Reader> readers = new TreeSet<>(BY_DEADLINE);

  /** The same readers, under each of their {@link ChangeFilter#starts}. */
  private final NavigableMap<byte[], Set<Reader>> byStart = new TreeMap<>(Arrays::compareUnsigned);

  /** No held reader has a change between its cursor and this index. */
  private long checkedIndex;

  private long arrived;
  private boolean isInRound;

  /**
   * Makes an empty set of readers.
   *
   * @param release takes a reader back on the core thread, with an index up to which no entry after
   *     its cursor concerns it
   */
  QuietReaders(
      Log log,
      Executor core,
      Executor decoders,
      DecodedEntries decoded,
      ObjLongConsumer<ChangePoll> release) {
    this.log = log;
    this.core = core;
    this.decoders = decoders;
    this.decoded = decoded;
    this.release = release;
  }

  /** Takes a reader, unless it is too far behind. */
  boolean offer(ChangePoll poll, long applied) {
    List<Entry> behind = entriesAfter(poll.afterIndex(), applied, MAX_BEHIND_BYTES);
    long reached = behind.isEmpty() ? poll.afterIndex() : behind.getLast().getIndex();
    return reached == applied && arrivals.add(poll);
  }

  void poll(long applied, long now) {
    if (isInRound) {
      return;
    }
    while (!readers.isEmpty() && readers.first().poll.isDue(now)) {
      release.accept(remove(readers.first()), checkedIndex);
    }
    arrivals.forEach(this::add);
    arrivals.clear();
    if (!readers.isEmpty() && checkedIndex < applied) {
      startRound(entriesAfter(checkedIndex, applied, ROUND_BYTES));
    }
  }

  private void startRound(List<Entry> entries) {
    if (entries.isEmpty()) {
      releaseAll();
      return;
    }
    isInRound = true;
    try {
      decoders.execute(() -> runRound(entries));
    } catch (RejectedExecutionException full) {
      isInRound = false;
      releaseAll();
    }
  }

  /** On a decoder thread. */
  private void runRound(List<Entry> entries) {
    List<Runnable> releases = new ArrayList<>();
    for (Entry entry : entries) {
      for (Reader reader : concernedBy(entry)) {
        if (reader.poll.afterIndex() < entry.getIndex()) {
          ChangePoll poll = remove(reader);
          releases.add(() -> release.accept(poll, entry.getIndex() - 1));
        }
      }
    }
    core.execute(
        () -> {
          isInRound = false;
          checkedIndex = entries.getLast().getIndex();
          releases.forEach(Runnable::run);
        });
  }

  private Collection<Reader> concernedBy(Entry entry) {
    if (entry.getKind() != Entry.Kind.DATA || readers.isEmpty()) {
      return List.of();
    }
    Set<byte[]> starts = new TreeSet<>(Arrays::compareUnsigned);
    try {
      for (Effect effect : decoded.keysOf(entry)) {
        byte[] place = ChangeFilter.placeOf(effect.key());
        if (place != null) {
          findStartsOf(place, starts);
        }
      }
    } catch (RuntimeException undecodable) {
      return List.copyOf(readers); // Each meets the fault in its own page, and reports it.
    }
    Set<Reader> concerned = new TreeSet<>(BY_DEADLINE);
    starts.forEach(start -> concerned.addAll(byStart.getOrDefault(start, Set.of())));
    return concerned;
  }

  /**
   * Any shorter start of a place is also a start of what the place shares with the key below it.
   */
  private void findStartsOf(byte[] place, Set<byte[]> found) {
    byte[] below = byStart.floorKey(place);
    while (below != null) {
      if (Keys.startsWith(place, place.length, below, below.length)) {
        below = found.add(below) ? byStart.lowerKey(below) : null;
      } else {
        below = byStart.floorKey(Arrays.copyOf(place, Arrays.mismatch(place, below)));
      }
    }
  }

  private void add(ChangePoll poll) {
    checkedIndex =
        readers.isEmpty() ? poll.afterIndex() : Math.min(checkedIndex, poll.afterIndex());
    Reader reader = new Reader(arrived++, poll);
    readers.add(reader);
    for (byte[] start : poll.filter().starts()) {
      byStart.computeIfAbsent(start, _ -> new TreeSet<>(BY_DEADLINE)).add(reader);
    }
  }

  private ChangePoll remove(Reader reader) {
    readers.remove(reader);
    for (byte[] start : reader.poll.filter().starts()) {
      byStart.computeIfPresent(start, (_, all) -> all.remove(reader) && all.isEmpty() ? null : all);
    }
    return reader.poll;
  }

  private void releaseAll() {
    List.copyOf(readers).forEach(reader -> release.accept(remove(reader), checkedIndex));
  }

  /** Returns the next applied entries, or none unless the first is in memory. */
  private List<Entry> entriesAfter(long index, long applied, int maxBytes) {
    long to = Math.min(applied, log.last().getIndex());
    return index < log.base().getIndex() || index >= to
        ? List.of()
        : Objects.requireNonNullElse(log.recent(index + 1, to, maxBytes), List.of());
  }
}

package quarry.meta.listenerstore.run;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.Group;
import quarry.meta.listenerstore.page.Page;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PlaceHints;
import quarry.meta.listenerstore.page.Prefetch;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.BatchAnswers;
import quarry.meta.namespace.store.BatchAnswers.Outcome;
import quarry.meta.namespace.store.EntryWriter;
import quarry.meta.namespace.store.ListBounds;
import quarry.meta.namespace.store.ReadBatch;
import quarry.meta.protocol.rows.EntryReader;

/**
 * Answers the lists of a batch, on one thread. It merges the layers by their keys, and copies each
 * stretch of a group that no other layer interrupts, without decoding its rows.
 */
final class Listings {
  /** A list that steps over this many times the deletes that start a search is deferred too. */
  private static final int DEAD_STRETCHES = 16;

  /** A few hundred microseconds of rows that are taken singly. No list begins after these. */
  private static final int STEPS_PER_CALL = 2048;

  /** A list of this many objects reads most of each page that it enters. */
  private static final int WHOLE_PAGES_FROM = 256;

  /** Holds a thousand rows of 128 bytes. */
  private static final int MAX_PAGES_AHEAD = 32;

  /** So many lists find their starts together. */
  private static final int ROUND = Buffered.Walks.MAX_LISTS;

  private final ResidentPages pages;
  private final MergedPages kept;

  private final FolderStarts starts;
  private final ListBounds bounds = new ListBounds();
  private final EntryWriter entries = new EntryWriter();
  private final MergedEntries merged;
  private final LevelEntries[] levels = new LevelEntries[RunSet.LEVELS];
  private final ByteWriter lastKey = new ByteWriter(0);

  // Of the round in hand: the lists that are merged, and the others with their kept pages.
  private final int[] lists = new int[ROUND];
  private final long[] hashes = new long[ROUND];
  private final int[] keptLists = new int[ROUND];
  private final int[] keptPages = new int[ROUND];
  private int count;
  private int keptCount;

  // For each buffer: its walks, and a bit for each list that has one.
  private Buffered.@Nullable Walks[] walks = {};
  private int[] walked = {};

  private int steps;

  // Of the list in hand.
  private int left;
  private boolean isRecursive;
  private boolean isByFolder;
  private boolean isAmongObjects;

  Listings(ResidentPages pages, Prefetch prefetch, PlaceHints hints) {
    this.pages = pages;
    this.kept = new MergedPages(pages.poolBytes());
    this.starts = new FolderStarts(pages, prefetch, hints);
    this.merged = new MergedEntries(List.of(), null, pages);
    Arrays.setAll(levels, _ -> new LevelEntries(Level.EMPTY, null, pages));
  }

  /** Answers the lists among some reads, and returns the first that it left, or {@code to}. */
  int answer(Layers layers, ReadBatch batch, int from, int to, BatchAnswers answers) {
    kept.beginCall();
    steps = 0;
    for (int read = from; read < to; ) {
      int end = gather(layers.buffers(), batch, read, to);
      starts.find(batch, lists, count, layers.runs().map);
      findInBuffers(layers.buffers(), batch);
      for (int i = 0, k = 0; i < count || k < keptCount; ) {
        boolean isKept = i == count || (k < keptCount && keptLists[k] < lists[i]);
        int list = isKept ? keptLists[k] : lists[i];
        if (list > from && hasDoneEnough(answers)) {
          return list;
        } else if (isKept) {
          kept.answer(keptPages[k++], list, answers);
        } else {
          answerOne(i++, layers, batch, answers);
        }
      }
      if (hasDoneEnough(answers)) {
        return end;
      }
      read = end;
    }
    return to;
  }

  private boolean hasDoneEnough(BatchAnswers answers) {
    return answers.hasEnough() || steps >= STEPS_PER_CALL;
  }

  /**
   * Chooses a round's lists, and returns the read after the last. A long one ends the round, since
   * it may end the call, and would push what was fetched for later ones out of the cache.
   */
  private int gather(Buffered[] buffers, ReadBatch batch, int from, int to) {
    count = 0;
    keptCount = 0;
    for (int read = from; read < to; read++) {
      if (batch.kind(read) != ReadBatch.Kind.LIST) {
        continue;
      }
      long hash = MergedPages.hashOf(batch, read);
      int page = buffers.length == 0 ? MergedPages.NONE : kept.find(hash, batch, read, buffers[0]);
      if (page == MergedPages.NONE) {
        hashes[count] = hash;
        lists[count++] = read;
      } else {
        keptLists[keptCount] = read;
        keptPages[keptCount++] = page;
      }
      boolean isLong = batch.delimiterLength(read) == 0 && batch.maxKeys(read) >= WHOLE_PAGES_FROM;
      if (isLong || count == ROUND || keptCount == ROUND) {
        return read + 1;
      }
    }
    return to;
  }

  private void findInBuffers(Buffered[] buffers, ReadBatch batch) {
    if (walks.length < buffers.length) {
      walks = Arrays.copyOf(walks, buffers.length);
      walked = new int[buffers.length];
    }
    for (int b = 0; b < buffers.length; b++) {
      Buffered.Walks buffer = buffers[b].reuse(walks[b]);
      if (walks[b] == null) {
        walks[b] = buffer;
      }
      walked[b] = starts.mayMeet(count, buffers[b]);
      for (int bits = walked[b]; bits != 0; bits &= bits - 1) {
        int list = lists[Integer.numberOfTrailingZeros(bits)];
        bounds.reset(batch, list);
        buffer.add(bounds, batch.maxKeys(list));
      }
      buffer.find();
    }
  }

  private void answerOne(int i, Layers layers, ReadBatch batch, BatchAnswers answers) {
    int list = lists[i];
    ByteWriter out = answers.out();
    int start = out.size();
    int nameOffset = batch.nameOffset(list);
    int delimiterBytes = batch.delimiterLength(list);
    entries.reset(nameOffset);
    left = batch.maxKeys(list);
    isAmongObjects = false;
    isRecursive = delimiterBytes == 0;
    isByFolder = delimiterBytes == 1 && batch.bytes()[batch.delimiterAt(list)] == PageFormat.SLASH;

    boolean hasMore = false;
    try {
      hasMore = bounds.reset(batch, list) && begin(i, layers) && walk(layers.deadRows(), out);
    } catch (Page.EvictedException _) {
      pages.lose();
    }
    int end = out.size();
    if (pages.isIncomplete()) {
      out.truncate(start);
      answers.defer(list, readAhead(pages.takeLacking()));
    } else if (end == start) {
      answers.set(list, Outcome.ABSENT);
    } else {
      if (hasMore) {
        out.raw(lastKey.array(), nameOffset, lastKey.size() - nameOffset);
      }
      answers.setFound(list, start, end);
      if (layers.buffers().length > 0 && kept.isRepeated(hashes[i])) {
        kept.offer(
            hashes[i], batch, list, answers, layers.buffers()[0], rangeRead(batch, list, hasMore));
      }
    }
  }

  /** Adds the pages that the rest of the list will probably need, so that it waits only once. */
  private @Nullable LackingPages readAhead(@Nullable LackingPages lacking) {
    if (lacking != null) {
      lacking.extents.replaceAll(
          extent ->
              extent.count() == 1 && extent.first() < extent.run().summary().indexAt()
                  ? new Extent(
                      extent.run(), extent.first(), pagesFrom(extent.run(), extent.first()))
                  : extent);
      var _ = pages.takeLacking();
    }
    return lacking;
  }

  private int pagesFrom(Run run, int first) {
    RunSummary summary = run.summary();
    // How many of the entries come from a level above the base is unknown, but it is usually few.
    int rowsPerPage = Math.max(1, summary.weight() / summary.indexAt());
    int enough =
        summary.isBase()
            ? Math.min(MAX_PAGES_AHEAD, 1 + (left + left / 8 + rowsPerPage * 3 / 4) / rowsPerPage)
            : 2;
    if (enough == 1) {
      return 1;
    }
    int inRange = run.pageOf(bounds.to.toArray(), pages) - first + 1;
    // A list of subfolders skips most of a long range.
    return inRange <= enough ? Math.max(1, inRange) : isRecursive || isAmongObjects ? enough : 1;
  }

  /** Returns the keys on which a page depends, with the last of them as the end. */
  private ListBounds rangeRead(ReadBatch batch, int list, boolean hasMore) {
    bounds.reset(batch, list);
    if (hasMore) {
      bounds.to.clear().raw(merged.entry().key, 0, merged.entry().keyLength);
    }
    return bounds;
  }

  /** Moves every layer to the list's first key. Returns whether any has an entry. */
  private boolean begin(int i, Layers layers) {
    byte[] from = bounds.from.array();
    int length = bounds.from.size();
    Buffered[] buffers = layers.buffers();
    RunMap runs = layers.runs().map;

    merged.clear();
    for (int b = 0; b < buffers.length; b++) {
      if (((walked[b] >>> i) & 1) != 0) {
        Buffered.Walks buffer = requireNonNull(walks[b]);
        int number = Integer.bitCount(walked[b] & ((1 << i) - 1));
        merged.add(b, buffer.entries(), buffer.begin(number, bounds.to));
      }
    }
    for (int l = 0; l < runs.levels.length; l++) {
      int place = starts.place(i, l);
      if (place != HashIndex.ABSENT) {
        LevelEntries level = levels[l];
        level.reset(runs.levels[l], bounds, !isRecursive || left < WHOLE_PAGES_FROM);
        boolean hasEntry =
            place == Run.NO_GUESS
                ? level.seek(from, length)
                : level.seekFolder(from, length, runs.position(starts.slice(i), l), place);
        if (hasEntry && place == Run.NO_GUESS) {
          starts.note(i, level);
        }
        merged.add(buffers.length + l, level, hasEntry);
      }
    }
    return merged.begin();
  }

  /** Writes the page, and returns whether an entry follows it. */
  private boolean walk(int deadRows, ByteWriter out) {
    int dead = 0;
    int deadInARow = 0;
    for (boolean more = true; more && !pages.isIncomplete(); steps++) {
      Entries entry = merged.entry();
      if (!entry.isDelete) {
        if (left == 0) {
          return true;
        }
        deadInARow = 0;
        more = addAndMove(entry, out);
      } else if (++deadInARow <= deadRows && ++dead / DEAD_STRETCHES <= deadRows) {
        more = merged.next();
      } else {
        // A cursor can jump over deletes, and takes turns with other reads.
        pages.lose();
      }
    }
    return false;
  }

  private boolean addAndMove(Entries entry, ByteWriter out) {
    int prefixEnd = bounds.commonPrefixEnd(entry.key, entry.keyLength);
    isAmongObjects = prefixEnd < 0;
    if (prefixEnd >= 0) {
      entries.prefix(entry.key, prefixEnd, out);
      count(entry.key, prefixEnd);
      return bounds.skipPrefix(entry.key, prefixEnd)
          && merged.seek(bounds.from.array(), bounds.from.size());
    }
    if (entry instanceof LevelEntries level && level.group().holdsRecords()) {
      copyRows(level, out);
    } else if (entry.loadHead()) {
      entries.object(entry.key, entry.keyLength, entry.value, 0, entry.valueLength, out);
      count(entry.key, entry.keyLength);
    }
    return merged.next();
  }

  private void copyRows(LevelEntries level, ByteWriter out) {
    Group group = level.group();
    boolean areAllObjects = isRecursive || (isByFolder && group.isOneFolder());
    int end =
        areAllObjects && !merged.isShadowing()
            ? level.endOfPuts(left, merged.runnerUp())
            : level.row() + 1;
    // The levels' ages are consecutive, so no two share a slot.
    group.list(level.row(), end, merged.age() % EntryReader.SLOTS, entries, out);
    left -= end - level.row();
    if (left == 0) {
      group.readKey(end - 1);
      lastKey.clear().raw(group.key, 0, group.keyLength);
    }
    level.skipTo(end);
  }

  private void count(byte[] key, int length) {
    if (--left == 0) {
      lastKey.clear().raw(key, 0, length);
    }
  }
}

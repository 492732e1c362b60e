package quarry.meta.listenerstore.run;

import java.util.Arrays;
import quarry.meta.listenerstore.page.Page;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.namespace.store.buffer.RowArena;
import quarry.meta.protocol.rows.Words;

/**
 * Pages that say, by a {@link KeyHash}, which row holds a key or is the first of a folder, or that
 * none does. One cache line then does the work of a filter, the root, an index page and a search. A
 * row's <em>place</em> is its page's number above eight bits for its number in the page.
 *
 * <pre>
 * a page     a line for the checksum, and 63 buckets of one line each
 * a bucket   15 tags (1), each eight bits of a hash and never 0; a count (1); 15 places (3), with
 *            more of the hash in the bits that the run's page numbers leave free; a spare byte;
 *            a bit (of 16) for each entry that found it full and went on to the page's next bucket
 * </pre>
 */
final class HashIndex {
  /** What {@link #find} returns if the run lacks the key or folder. */
  static final int ABSENT = -1;

  static final int ROW_BITS = 8;
  static final int ROW_MASK = (1 << ROW_BITS) - 1;

  /** An entry that waits to be built is a hash with a place instead of these lowest bits. */
  static final int PLACE_BITS = 24;

  private static final int PLACE_MASK = (1 << PLACE_BITS) - 1;
  private static final int PLACE_BYTES = 3;
  private static final int BUCKET_BYTES = 64;
  private static final int BUCKETS = PageFormat.SIZE / BUCKET_BYTES - 1;
  private static final int SLOTS = 15;
  private static final int COUNT = 15;
  private static final int PLACES = 16;
  private static final int PASSED = 62;

  /** Five bytes an entry. About one entry in twenty is then not in its own bucket. */
  private static final int ENTRIES_PER_PAGE = 790;

  private long[] entries = new long[16];
  private int count;
  private byte[] built = {};

  /** Keeps the compiler from dropping the loads that let waits for memory overlap. */
  @SuppressWarnings("unused")
  private int touched;

  int size() {
    return count;
  }

  void clear() {
    count = 0;
  }

  void add(long hash, int place) {
    if (count == entries.length) {
      entries = Arrays.copyOf(entries, 2 * count);
    }
    entries[count++] = (hash & ~PLACE_MASK) | (place & PLACE_MASK);
  }

  void addAll(HashIndex other) {
    for (int i = 0; i < other.count; i++) {
      add(other.entries[i], (int) other.entries[i]);
    }
  }

  /** Returns the bits of a place in a run with so many pages of rows. */
  static int placeMask(int rowPages) {
    return (Integer.highestOneBit(rowPages) << (ROW_BITS + 1)) - 1;
  }

  /** Builds whole pages, and returns how many; none if the entries do not fit, which is rare. */
  int build(int rowPages) {
    int mask = placeMask(rowPages);
    int pages = Math.ceilDiv(count, ENTRIES_PER_PAGE);
    int length = pages * PageFormat.SIZE;
    built = built.length >= length ? built : new byte[length + length / 8];
    byte[] bytes = built;
    Arrays.fill(bytes, 0, length, (byte) 0);
    for (int i = 0; i < count; i++) {
      if (i % RowArena.FETCHED_TOGETHER == 0) {
        touchBuckets(bytes, pages, i);
      }
      if (mask > PLACE_MASK || !insert(bytes, pages, entries[i], mask)) {
        return 0;
      }
    }
    return pages;
  }

  /** Holds those pages, all but their checksums. */
  byte[] built() {
    return built;
  }

  private void touchBuckets(byte[] bytes, int pages, int from) {
    int sum = 0;
    for (int i = from; i < Math.min(count, from + RowArena.FETCHED_TOGETHER); i++) {
      sum += bytes[pageOf(entries[i], pages) * PageFormat.SIZE + offsetOf(entries[i], pages)];
    }
    touched = sum;
  }

  /** Returns the same keys' {@link KeyFilter}. */
  byte[] buildFilter() {
    return KeyFilter.build(entries, count);
  }

  static int pageOf(long hash, int pages) {
    return (int) (((hash >>> 40) * pages) >>> 24);
  }

  /** Returns where in its page a search starts. */
  static int offsetOf(long hash, int pages) {
    int fraction = (int) ((hash >>> 40) * pages) & 0xFFFFFF;
    return (((fraction * BUCKETS) >>> 24) + 1) * BUCKET_BYTES;
  }

  /**
   * Returns {@link #ABSENT}, or a place that is right unless another hash has the same bits.
   *
   * @param wrong a place to pass over, or {@link #ABSENT}
   */
  static int find(Page page, long hash, int pages, int mask, int wrong) {
    int place = probe(page, hash, pages, mask, wrong);
    page.verify();
    return place;
  }

  private static int probe(Page page, long hash, int pages, int mask, int wrong) {
    long tags = tagOf(hash) * Words.ONES;
    int bucket = offsetOf(hash, pages);
    int start = bucket;
    do {
      long low = Words.nonZero(page.peekWord(bucket) ^ tags) ^ Words.TOPS;
      long high = Words.nonZero(page.peekWord(bucket + Long.BYTES) ^ tags) ^ Words.TOPS;
      // Each byte now has a bit for one slot of each half. The count is shifted out.
      for (long same = low >>> 7 | high << 8 >>> 14; same != 0; same &= same - 1) {
        int bit = Long.numberOfTrailingZeros(same);
        int slot = (bit >>> 3) + (bit & 1) * Long.BYTES;
        int place = peek(page, bucket + PLACES + slot * PLACE_BYTES, PLACE_BYTES);
        if (((place ^ checkOf(hash)) & ~mask) == 0 && (place & mask) != wrong) {
          return place & mask;
        }
      }
      if ((peek(page, bucket + PASSED, Character.BYTES) & passedBit(hash)) == 0) {
        break;
      }
      bucket = after(bucket);
    } while (bucket != start);
    return ABSENT;
  }

  /**
   * Reads the word that ends with a field. One that began with it could reach into another line.
   */
  private static int peek(Page page, int at, int bytes) {
    return (int) (page.peekWord(at + bytes - Long.BYTES) >>> (Long.SIZE - bytes * Byte.SIZE));
  }

  private static boolean insert(byte[] bytes, int pages, long entry, int mask) {
    int page = pageOf(entry, pages) * PageFormat.SIZE;
    int start = page + offsetOf(entry, pages);
    int bucket = start;
    while (bytes[bucket + COUNT] == SLOTS) {
      int passed = (char) PageFormat.CHAR.get(bytes, bucket + PASSED);
      PageFormat.CHAR.set(bytes, bucket + PASSED, (char) (passed | passedBit(entry)));
      bucket = page + after(bucket - page);
      if (bucket == start) {
        return false;
      }
    }
    int slot = bytes[bucket + COUNT]++;
    int at = bucket + PLACES + slot * PLACE_BYTES;
    bytes[bucket + slot] = (byte) tagOf(entry);
    PageFormat.INT.set(bytes, at, ((int) entry & mask) | (checkOf(entry) & ~mask));
    return true;
  }

  private static int tagOf(long hash) {
    return Math.max(1, (int) (hash >>> 32) & 0xFF);
  }

  /** Returns eight more bits of a hash, as the highest of a place. */
  private static int checkOf(long hash) {
    return (int) (hash >>> 8) & 0xFF0000;
  }

  private static int passedBit(long hash) {
    return 1 << ((int) (hash >>> PLACE_BITS) & 15);
  }

  private static int after(int bucket) {
    return bucket + BUCKET_BYTES == PageFormat.SIZE ? BUCKET_BYTES : bucket + BUCKET_BYTES;
  }
}

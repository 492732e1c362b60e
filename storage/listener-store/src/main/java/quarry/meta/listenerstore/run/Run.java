package quarry.meta.listenerstore.run;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.page.Group;
import quarry.meta.listenerstore.page.Page;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.page.PlaceHints;
import quarry.meta.listenerstore.page.Prefetch;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.protocol.rows.Words;

/**
 * An open run. Only its {@link Root} is in the heap, and every other page comes through the pool,
 * so memory does not limit a store's size. Any thread may read it while it holds a reference.
 */
public final class Run {
  /** What {@link #locate} returns for a key outside the run, or if the read is incomplete. */
  static final long NOWHERE = -1;

  /** What {@link #guessPlace} returns if only the ordered index can tell. */
  static final int NO_GUESS = -2;

  private final RunSummary summary;
  private final Folder.Reader file;
  private final PagePool.Table table;
  private final SortedKeys root;
  private final byte[] firstKey;
  private final byte[] end;
  private final int stride;
  private final int rowPages;
  private final int hashAt;
  private final int hashPages;
  private final int placeMask;
  private final AtomicInteger references = new AtomicInteger();

  private Run(RunSummary summary, Folder.Reader file, PagePool.Table table) throws IOException {
    this.summary = summary;
    this.file = file;
    this.table = table;
    this.rowPages = summary.indexAt();
    this.hashAt = summary.hashAt();
    this.hashPages = summary.rootAt() - summary.hashAt();
    this.placeMask = HashIndex.placeMask(summary.indexAt());
    Root top = readRoot();
    this.root = top.keys();
    this.firstKey = root.get(0);
    this.end = root.get(root.size() - 1);
    this.stride = top.stride();
  }

  /** Reads only the root. */
  public static Run open(Folder folder, RunSummary summary, PagePool.Table table) {
    try {
      Folder.Reader file = folder.open(summary.name());
      try {
        return new Run(summary, file, table);
      } catch (IOException | RuntimeException e) {
        file.close();
        throw e;
      }
    } catch (IOException e) {
      throw StoreFailures.of("open " + summary.name(), e);
    } catch (IndexOutOfBoundsException e) {
      throw StoreFailures.malformed(e);
    }
  }

  public RunSummary summary() {
    return summary;
  }

  public Folder.Reader file() {
    return file;
  }

  public PagePool.Table table() {
    return table;
  }

  public byte[] firstKey() {
    return firstKey;
  }

  /** Returns the lowest key above all of its own. */
  public byte[] end() {
    return end;
  }

  /** Returns, for each index page, the nearest key of the root that is not above it. */
  Stream<byte[]> indexPageKeys() {
    return IntStream.range(0, summary.filterAt() - summary.indexAt())
        .mapToObj(page -> root.get(page / stride));
  }

  public void retain() {
    references.incrementAndGet();
  }

  /** Returns whether that was the last reference. */
  public boolean release() {
    return references.decrementAndGet() == 0;
  }

  /** Throws unless the bytes are those that were written as this page. */
  public void check(int number, byte[] bytes, int offset) {
    summary.check(number, bytes, offset);
  }

  /** Waits for some pages, and does not check them. */
  public void readPages(int first, int count, byte[] into) {
    try {
      file.read((long) first * PageFormat.SIZE, into, count * PageFormat.SIZE);
    } catch (IOException e) {
      throw StoreFailures.of("read " + summary.name(), e);
    }
  }

  boolean startsBelow(byte[] key, int length) {
    return Arrays.compareUnsigned(firstKey(), 0, firstKey().length, key, 0, length) < 0;
  }

  /** See {@link Layer#get}. */
  Found get(
      byte[] key, int length, long hash, RunPages pages, boolean fetchFilter, ByteWriter out) {
    // The base's hash index is too large to be worth a read of the disk.
    int place = guessPlace(hash, pages, !summary.isBase());
    Found found = place < 0 ? Found.NOTHING : readAt(place, key, 0, length, pages, out);
    if (found == Found.NOTHING && place >= 0 && !pages.isIncomplete()) {
      place = guessPlace(hash, pages, !summary.isBase(), place);
      found = place < 0 ? Found.NOTHING : readAt(place, key, 0, length, pages, out);
    }
    if (found != Found.NOTHING || place == HashIndex.ABSENT || pages.isIncomplete()) {
      return found;
    }
    int hinted = pages.spare().hints.pageOf(this, hash);
    if (hinted >= 0) {
      found = getIn(hinted, key, length, hash, pages, fetchFilter, out);
      if (found != Found.NOTHING || pages.isIncomplete()) {
        return found;
      }
    }
    long entry = locate(key, length, pages);
    return entry == NOWHERE
        ? Found.NOTHING
        : getIn((int) entry, key, length, hash, pages, fetchFilter, out);
  }

  /** As {@link #find}, but the filter may spare a read of the disk. */
  private Found getIn(
      int number,
      byte[] key,
      int length,
      long hash,
      RunPages pages,
      boolean fetchFilter,
      ByteWriter out) {
    if (!pages.holds(this, number)) {
      if (rulesOut(hash, pages, fetchFilter)) {
        return Found.NOTHING;
      }
      pages.spare().hints.note(this, hash, number);
    }
    return find(number, key, length, pages, out);
  }

  /**
   * Returns the index's entry for the only page that could hold a key below {@link #end}: the
   * weight before the page, above its number. Or {@link #NOWHERE}.
   */
  long locate(byte[] key, int length, RunPages pages) {
    return locate(indexPageOf(key, length), key, length, pages);
  }

  /** The same, given the result of {@link #indexPageOf}. */
  long locate(int firstIndexPage, byte[] key, int length, RunPages pages) {
    int indexPage = narrow(firstIndexPage, key, length, pages);
    Page index = pages.spare().scratch;
    ByteWriter value = pages.spare().indexEntry;
    while (indexPage >= 0 && pages.open(this, indexPage, index)) {
      try {
        index.openRows();
        index.openGroupOf(key, length);
        int row = index.group.firstAbove(0, index.group.rows(), key, length) - 1;
        index.group.readTail(Objects.checkIndex(row, index.group.rows()), value.clear());
        long entry = Words.get(value.array(), 0);
        Objects.checkIndex((int) entry, summary.indexAt());
        return entry;
      } catch (Page.EvictedException _) {
        Thread.onSpinWait();
      }
    }
    return NOWHERE;
  }

  /** Returns the page of rows for any key from {@link #firstKey} on; -1 if left incomplete. */
  public int pageOf(byte[] key, RunPages pages) {
    return Keys.isBelow(key, end()) ? (int) locate(key, key.length, pages) : summary.indexAt() - 1;
  }

  /** For a key below {@link #end}. */
  long weightBelow(byte[] key, RunPages pages) {
    long entry = locate(key, key.length, pages);
    Page page = pages.spare().scratch;
    if (entry == NOWHERE || !pages.read(this, (int) entry, 1, page)) {
      return 0;
    }
    page.openRows();
    long weight = entry >> Integer.SIZE;
    Group group = page.group;
    for (int number = 0; number < page.groups(); number++) {
      group.open(number);
      for (int row = group.firstFrom(0, group.rows(), key, key.length) - 1; row >= 0; row--) {
        weight += Entries.weight(group.isDelete(row), group.prior(row));
      }
    }
    return weight;
  }

  /** See {@link Layer#landmarks}. */
  List<byte[]> rootLandmarks(byte[] from, byte[] to) {
    return root.between(from, to);
  }

  List<byte[]> pageLandmarks(byte[] from, byte[] to, RunPages pages) {
    int indexPage = narrow(indexPageOf(from, from.length), from, from.length, pages);
    Page index = pages.spare().scratch;
    return indexPage >= 0 && pages.read(this, indexPage, 1, index)
        ? new SortedKeys(keysOf(index)).between(from, to)
        : List.of();
  }

  /** Appends the value of the put last read from a page. Returns false if left incomplete. */
  boolean readValue(int number, Page page, int row, RunPages pages, ByteWriter out) {
    page.group.readHead(out);
    if (page.group.overflows(row)) {
      return readOverflow(number, page.overflowPages(), page.group.overflowOf(row), pages, out);
    }
    page.group.readTail(row, out);
    return true;
  }

  private boolean readOverflow(int home, int count, long where, RunPages pages, ByteWriter out) {
    Objects.checkIndex(home + count, summary.indexAt());
    int length = (int) (where >>> Integer.SIZE);
    int at = Objects.checkFromIndexSize((int) where, length, count * PageFormat.OVERFLOW_BYTES);
    int end = at + length;
    int last = home + 1 + (end - 1) / PageFormat.OVERFLOW_BYTES;
    Page part = pages.spare().scratch;
    while (at < end) {
      int number = home + 1 + at / PageFormat.OVERFLOW_BYTES;
      int start = at % PageFormat.OVERFLOW_BYTES;
      if (!pages.read(this, number, last - number + 1, part)) {
        return false;
      }
      int bytes = Math.min(end - at, PageFormat.OVERFLOW_BYTES - start);
      out.raw(part.bytes, PageFormat.CHECKSUM_BYTES + start, bytes);
      at += bytes;
    }
    return true;
  }

  /** Returns the first index page that may cover a key below {@link #end}, or -1 if none does. */
  int indexPageOf(byte[] key, int length) {
    int count = root.countUpTo(key, 0, length);
    return count == 0 ? -1 : summary.indexAt() + (count - 1) * stride;
  }

  /** Searches the index pages whose keys the root left out. Returns -1 if left incomplete. */
  private int narrow(int first, byte[] key, int length, RunPages pages) {
    int low = first;
    int high = first < 0 ? first : Math.min(first + stride, summary.filterAt()) - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      Page index = pages.spare().scratch;
      if (!pages.read(this, middle, 1, index)) {
        return -1;
      }
      index.openRows();
      index.group.open(0);
      index.group.readKey(0);
      if (Arrays.compareUnsigned(index.group.key, 0, index.group.keyLength, key, 0, length) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns the line of its file at which a search of the hash index starts, if it has one. */
  int hashLineOf(long hash) {
    int number = hashPages > 0 ? hashPageOf(hash) : 0;
    return number * Prefetch.PAGE_LINES + HashIndex.offsetOf(hash, hashPages) / Prefetch.LINE_BYTES;
  }

  private int hashPageOf(long hash) {
    return hashAt + HashIndex.pageOf(hash, hashPages);
  }

  /**
   * As {@link HashIndex#find}, or {@link #NO_GUESS}.
   *
   * @param fetch whether to ask for a page of the hash index that is not in memory
   */
  int guessPlace(long hash, RunPages pages, boolean fetch) {
    return guessPlace(hash, pages, fetch, HashIndex.ABSENT);
  }

  private int guessPlace(long hash, RunPages pages, boolean fetch, int wrong) {
    Page page = pages.spare().scratch;
    int number = hashPageOf(hash);
    while (hashPages > 0 && (fetch || pages.holds(this, number))) {
      if (!pages.open(this, number, page)) {
        break;
      }
      try {
        int place = HashIndex.find(page, hash, hashPages, placeMask, wrong);
        Objects.checkIndex((place >> HashIndex.ROW_BITS) + 1, rowPages + 1);
        return place;
      } catch (Page.EvictedException _) {
        Thread.onSpinWait();
      }
    }
    return NO_GUESS;
  }

  void wantFilterLine(long hash, Prefetch prefetch) {
    if (filterPages() > 0) {
      long page = Prefetch.startOf(table, filterPageOf(hash));
      prefetch.wantLine(page, KeyFilter.offsetOf(hash, filterPages()));
    }
  }

  int filterPages() {
    return summary.hashAt() - summary.filterAt();
  }

  /** For a run that has a filter. */
  int filterPageOf(long hash) {
    return summary.filterAt() + KeyFilter.pageOf(hash, filterPages());
  }

  /**
   * Whether its filter, if any, says that a key is absent.
   *
   * @param fetch whether to ask for a page of the filter that is not in memory
   */
  boolean rulesOut(long hash, RunPages pages, boolean fetch) {
    Page page = pages.spare().scratch;
    while (filterPages() > 0 && (fetch || pages.holds(this, filterPageOf(hash)))) {
      try {
        return pages.open(this, filterPageOf(hash), page)
            && KeyFilter.rulesOut(page, hash, filterPages());
      } catch (Page.EvictedException _) {
        Thread.onSpinWait();
      }
    }
    return false;
  }

  /** As {@link #get}, in one page. Tells {@link SparePages#foundPlace} where it looked. */
  Found find(int number, byte[] key, int length, RunPages pages, ByteWriter out) {
    Page page = pages.spare().scratch;
    for (int size = out.size(); pages.open(this, number, page); ) {
      try {
        int row = onlyRowFor(page, key, length);
        pages.spare().foundPlace = placeOf(number, page, row);
        return readIf(number, page, row, key, 0, length, pages, out);
      } catch (Page.EvictedException _) {
        out.truncate(size);
      }
    }
    return Found.NOTHING;
  }

  /** Returns a row of a page's open group as {@link HashIndex} names it. */
  static long placeOf(int number, Page page, int row) {
    return (long) number << HashIndex.ROW_BITS | page.numberOf(row);
  }

  /**
   * Returns the place in a slot of {@link PlaceHints}, if its page is here, or {@link #NO_GUESS}.
   */
  int hintedPlace(long slot, long hash, RunPages pages) {
    int place = PlaceHints.find(slot, table, hash);
    return place != PlaceHints.NONE && pages.holds(this, place >>> HashIndex.ROW_BITS)
        ? place
        : NO_GUESS;
  }

  /** Appends a key's value, and returns true, if a whole page of rows holds all of that. */
  static boolean readInline(Page page, byte[] key, ByteWriter out) {
    int row = onlyRowFor(page, key, key.length);
    Group group = page.group;
    group.readKey(row);
    if (!group.hasKey(key, 0, key.length) || group.isDelete(row) || group.overflows(row)) {
      return false;
    }
    group.readHead(out);
    group.readTail(row, out);
    return true;
  }

  /** Opens the group of the only row of a page that could have a key, and returns the row. */
  private static int onlyRowFor(Page page, byte[] key, int length) {
    page.openRows();
    page.openGroupOf(key, length);
    return page.group.firstFrom(0, page.group.rows() - 1, key, length);
  }

  /** As {@link #get}, in the one row that the hash index names. */
  Found readAt(int place, byte[] key, int at, int length, RunPages pages, ByteWriter out) {
    Page page = pages.spare().scratch;
    int number = place >>> HashIndex.ROW_BITS;
    for (int size = out.size(); pages.open(this, number, page); ) {
      try {
        page.openRows();
        int row = page.openGroupOf(place & HashIndex.ROW_MASK);
        return readIf(number, page, row, key, at, length, pages, out);
      } catch (Page.EvictedException _) {
        out.truncate(size);
      }
    }
    return Found.NOTHING;
  }

  private Found readIf(
      int number,
      Page page,
      int row,
      byte[] key,
      int at,
      int length,
      RunPages pages,
      ByteWriter out) {
    page.group.readKey(row);
    if (!page.group.hasKey(key, at, length)) {
      return Found.NOTHING;
    }
    if (page.group.isDelete(row)) {
      return Found.DELETE;
    }
    return readValue(number, page, row, pages, out) ? Found.VALUE : Found.NOTHING;
  }

  private Root readRoot() throws IOException {
    Root.Builder keys = new Root.Builder(summary);
    Page page = new Page();
    for (int number = summary.rootAt(); number < summary.pages(); number++) {
      file.read((long) number * PageFormat.SIZE, page.bytes, PageFormat.SIZE);
      check(number, page.bytes, 0);
      keysOf(page).forEach(keys::add);
    }
    if (!keys.fitsIndex()) {
      throw StoreFailures.damaged(summary.name() + " has a root that does not fit its index");
    }
    return keys.build();
  }

  private static List<byte[]> keysOf(Page page) {
    page.openRows();
    List<byte[]> keys = new ArrayList<>();
    for (int number = 0; number < page.groups(); number++) {
      page.group.open(number);
      for (int row = 0; row < page.group.rows(); row++) {
        page.group.readKey(row);
        keys.add(Arrays.copyOf(page.group.key, page.group.keyLength));
      }
    }
    return keys;
  }
}

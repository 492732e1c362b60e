package quarry.meta.listenerstore.run;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.page.Page;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PagePool;

/**
 * An open run. Only its root is in the heap, and every other page comes through the pool, so memory
 * does not limit a store's size. Any thread may read it while it holds a reference.
 */
public final class Run {
  /** What {@link #locate} returns for a key outside the run, or if the read is incomplete. */
  static final long NOWHERE = -1;

  /** What {@link #guessPage} returns if only the ordered index can tell. */
  static final int NO_GUESS = -2;

  private final RunSummary summary;
  private final Folder.Reader file;
  private final PagePool.Table table;
  private final SortedKeys root;
  private final AtomicInteger references = new AtomicInteger();

  private Run(RunSummary summary, Folder.Reader file, PagePool.Table table) throws IOException {
    this.summary = summary;
    this.file = file;
    this.table = table;
    this.root = readRoot();
    if (root.size() != summary.filterAt() - summary.indexAt() + 1) {
      throw StoreFailures.damaged(summary.name() + " has a root that does not fit its index");
    }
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
    return root.get(0);
  }

  /** Returns the lowest key above all of its own. */
  public byte[] end() {
    return root.get(root.size() - 1);
  }

  /** Returns keys that cut it into parts of about a hundred pages, from its first to its end. */
  public List<byte[]> rootKeys() {
    return root.asList();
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
    if (!PageFormat.isIntact(bytes, offset, summary.id(), number)) {
      throw StoreFailures.damaged(
          "page " + number + " of " + summary.name() + " fails its checksum");
    }
  }

  /** Waits for some pages, and does not check them. */
  public void readPages(int first, int count, byte[] into) {
    try {
      file.read((long) first * PageFormat.SIZE, into, count * PageFormat.SIZE);
    } catch (IOException e) {
      throw StoreFailures.of("read " + summary.name(), e);
    }
  }

  /** See {@link Layer#get}. */
  byte @Nullable [] get(byte[] key, long hash, RunPages pages, boolean fetchFilter) {
    int guess = guessPage(hash, pages);
    byte[] value = guess < 0 ? null : find(guess, key, pages);
    if (value != null || guess == HashIndex.ABSENT || pages.isIncomplete()) {
      return value;
    }
    long entry = locate(key, pages);
    return entry == NOWHERE
            || (!pages.holds(this, (int) entry) && rulesOut(hash, pages, fetchFilter))
        ? null
        : find((int) entry, key, pages);
  }

  /**
   * Returns the index's entry for the only page that could hold a key: the weight before the page,
   * above its number. Or {@link #NOWHERE}.
   */
  long locate(byte[] key, RunPages pages) {
    return locate(indexPageOf(key), key, pages);
  }

  long locate(int indexPage, byte[] key, RunPages pages) {
    Page index = pages.spare().scratch;
    while (indexPage >= 0 && pages.open(this, indexPage, index)) {
      try {
        index.openRows();
        int row = index.search(key) - (index.exact ? 0 : 1);
        index.skipKey(Objects.checkIndex(row, index.rows()));
        index.readValue(row);
        long entry = (long) PageFormat.LONG.get(index.value, 0);
        Objects.checkIndex((int) entry, summary.indexAt());
        return entry;
      } catch (Page.EvictedException _) {
        Thread.onSpinWait();
      }
    }
    return NOWHERE;
  }

  /** For a key below {@link #end}. */
  long weightBelow(byte[] key, RunPages pages) {
    long entry = locate(key, pages);
    Page page = pages.spare().scratch;
    if (entry == NOWHERE || !pages.read(this, (int) entry, 1, page)) {
      return 0;
    }
    page.openRows();
    long weight = entry >> Integer.SIZE;
    for (int row = page.search(key) - 1; row >= 0; row--) {
      weight += Entries.weight(page.isDelete(row), page.prior(row));
    }
    return weight;
  }

  /** See {@link Layer#landmarks}. */
  List<byte[]> rootLandmarks(byte[] from, byte[] to) {
    return root.between(from, to);
  }

  List<byte[]> pageLandmarks(byte[] from, byte[] to, RunPages pages) {
    int indexPage = indexPageOf(from);
    Page index = pages.spare().scratch;
    return indexPage >= 0 && pages.read(this, indexPage, 1, index)
        ? new SortedKeys(keysOf(index)).between(from, to)
        : List.of();
  }

  /**
   * Copies the overflowing value that was last read from page {@code home}. Returns false if left
   * incomplete.
   */
  boolean readOverflow(int home, Page page, byte[] into, RunPages pages) {
    int offset = page.overflowOffset();
    int length = page.overflowLength();
    page.copyHead(into);
    // This may be the same object as the page, so nothing more is read from that.
    Page part = pages.spare().scratch;
    int last = home + 1 + (offset + length - 1) / PageFormat.OVERFLOW_BYTES;
    for (int done = 0; done < length; ) {
      int number = home + 1 + (offset + done) / PageFormat.OVERFLOW_BYTES;
      int start = (offset + done) % PageFormat.OVERFLOW_BYTES;
      if (!pages.read(this, number, last - number + 1, part)) {
        return false;
      }
      int count = Math.min(length - done, PageFormat.OVERFLOW_BYTES - start);
      System.arraycopy(
          part.bytes, PageFormat.CHECKSUM_BYTES + start, into, PageFormat.HEAD_BYTES + done, count);
      done += count;
    }
    return true;
  }

  /** Returns the length of the overflowing value that was last read, once it is sure to fit. */
  int overflowLength(int number, Page page) {
    Objects.checkIndex(number + page.overflowPages(), summary.indexAt());
    int room = page.overflowPages() * PageFormat.OVERFLOW_BYTES;
    Objects.checkFromIndexSize(page.overflowOffset(), page.overflowLength(), room);
    return PageFormat.HEAD_BYTES + page.overflowLength();
  }

  /** For a key below {@link #end}. Returns -1 if it is below the run. */
  int indexPageOf(byte[] key) {
    int count = root.countUpToInner(key);
    return count == 0 ? -1 : summary.indexAt() + count - 1;
  }

  boolean hasHashIndex() {
    return summary.rootAt() > summary.hashAt();
  }

  int hashPageOf(long hash) {
    return summary.hashAt() + HashIndex.pageOf(hash, summary.rootAt() - summary.hashAt());
  }

  /**
   * As {@link HashIndex#find}, or {@link #NO_GUESS}. The base's hash index is too large to be worth
   * a read of the disk, so it serves only where the pool has had room for it.
   */
  int guessPage(long hash, RunPages pages) {
    Page page = pages.spare().scratch;
    while (hasHashIndex() && (!summary.isBase() || pages.holds(this, hashPageOf(hash)))) {
      try {
        int found =
            pages.open(this, hashPageOf(hash), page)
                ? HashIndex.find(page, hash)
                : HashIndex.ABSENT;
        return found == HashIndex.ABSENT ? found : Objects.checkIndex(found, summary.indexAt());
      } catch (Page.EvictedException _) {
        Thread.onSpinWait();
      }
    }
    return NO_GUESS;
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

  /** As {@link #get}, in one page. */
  public byte @Nullable [] find(int number, byte[] key, RunPages pages) {
    Page page = pages.spare().scratch;
    while (pages.open(this, number, page)) {
      try {
        return find(number, page, key, pages);
      } catch (Page.EvictedException _) {
        Thread.onSpinWait();
      }
    }
    return null;
  }

  private byte @Nullable [] find(int number, Page page, byte[] key, RunPages pages) {
    page.openRows();
    int row = page.search(key);
    if (!page.exact) {
      return null;
    }
    if (page.isDelete(row)) {
      return Layer.DELETED;
    }
    if (page.overflows(row)) {
      byte[] value = new byte[overflowLength(number, page)];
      return readOverflow(number, page, value, pages) ? value : null;
    }
    return Arrays.copyOf(page.value, page.readValue(row));
  }

  private SortedKeys readRoot() throws IOException {
    List<byte[]> keys = new ArrayList<>();
    Page page = new Page();
    for (int number = summary.rootAt(); number < summary.pages(); number++) {
      file.read((long) number * PageFormat.SIZE, page.bytes, PageFormat.SIZE);
      check(number, page.bytes, 0);
      keys.addAll(keysOf(page));
    }
    return new SortedKeys(keys);
  }

  private static List<byte[]> keysOf(Page page) {
    page.openRows();
    List<byte[]> keys = new ArrayList<>(page.rows());
    for (int row = 0; row < page.rows(); row++) {
      page.readKey(row);
      keys.add(Arrays.copyOf(page.key, page.keyLength));
    }
    return keys;
  }
}

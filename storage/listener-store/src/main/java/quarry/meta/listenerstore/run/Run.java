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

  private final RunSummary summary;
  private final Folder.Reader file;
  private final PagePool.Table table;
  private final byte[][] root;
  private final AtomicInteger references = new AtomicInteger();

  private Run(RunSummary summary, Folder.Reader file, PagePool.Table table) throws IOException {
    this.summary = summary;
    this.file = file;
    this.table = table;
    this.root = readRoot();
    if (root.length != summary.filterAt() - summary.indexAt() + 1) {
      throw Failures.damaged(summary.name() + " has a root that does not fit its index");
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
      throw Failures.of("open " + summary.name(), e);
    } catch (IndexOutOfBoundsException e) {
      throw Failures.malformed(e);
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
    return root[0];
  }

  /** Returns the lowest key above all of its own. */
  public byte[] end() {
    return root[root.length - 1];
  }

  /** Returns keys that cut it into parts of about a hundred pages, from its first to its end. */
  public List<byte[]> rootKeys() {
    return Arrays.asList(root);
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
      throw Failures.damaged("page " + number + " of " + summary.name() + " fails its checksum");
    }
  }

  /** Waits for some pages, and does not check them. */
  public void readPages(int first, int count, byte[] into) {
    try {
      file.read((long) first * PageFormat.SIZE, into, count * PageFormat.SIZE);
    } catch (IOException e) {
      throw Failures.of("read " + summary.name(), e);
    }
  }

  /** See {@link Layer#get}. */
  byte @Nullable [] get(byte[] key, long hash, Pages pages) {
    long entry = mayHold(hash, pages) ? locate(key, pages) : NOWHERE;
    return entry == NOWHERE ? null : find((int) entry, key, pages);
  }

  /**
   * Returns the index's entry for the only page that could hold a key: the weight before the page,
   * above its number. Or {@link #NOWHERE}.
   */
  long locate(byte[] key, Pages pages) {
    return locate(indexPageOf(key), key, pages);
  }

  long locate(int indexPage, byte[] key, Pages pages) {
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
  long weightBelow(byte[] key, Pages pages) {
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
    return SortedKeys.between(root, from, to);
  }

  List<byte[]> pageLandmarks(byte[] from, byte[] to, Pages pages) {
    int indexPage = indexPageOf(from);
    Page index = pages.spare().scratch;
    return indexPage >= 0 && pages.read(this, indexPage, 1, index)
        ? SortedKeys.between(keysOf(index).toArray(byte[][]::new), from, to)
        : List.of();
  }

  /** Copies a value from the overflow pages after a page. Returns false if left incomplete. */
  boolean readOverflow(int page, int offset, byte[] into, int length, Pages pages) {
    Page part = pages.spare().scratch;
    int last = page + 1 + (offset + length - 1) / PageFormat.OVERFLOW_BYTES;
    for (int done = 0; done < length; ) {
      int number = page + 1 + (offset + done) / PageFormat.OVERFLOW_BYTES;
      int start = (offset + done) % PageFormat.OVERFLOW_BYTES;
      if (!pages.read(this, number, last - number + 1, part)) {
        return false;
      }
      int count = Math.min(length - done, PageFormat.OVERFLOW_BYTES - start);
      System.arraycopy(part.bytes, PageFormat.CHECKSUM_BYTES + start, into, done, count);
      done += count;
    }
    return true;
  }

  /** Returns the length of the overflowing value that was last read, once it is sure to fit. */
  int overflowLength(int number, Page page) {
    Objects.checkIndex(number + page.overflowPages(), summary.indexAt());
    int room = page.overflowPages() * PageFormat.OVERFLOW_BYTES;
    Objects.checkFromIndexSize(page.overflowOffset(), page.overflowLength(), room);
    return page.overflowLength();
  }

  /** Returns -1 for a key outside the run. */
  int indexPageOf(byte[] key) {
    int count = SortedKeys.countUpTo(root, key);
    return count == 0 || count == root.length ? -1 : summary.indexAt() + count - 1;
  }

  boolean hasFilter() {
    return summary.rootAt() > summary.filterAt();
  }

  int filterPageOf(long hash) {
    return summary.filterAt() + Filter.pageOf(hash, summary.rootAt() - summary.filterAt());
  }

  boolean mayHold(long hash, Pages pages) {
    Page page = pages.spare().scratch;
    while (hasFilter()) {
      try {
        return pages.open(this, filterPageOf(hash), page) && Filter.mayHold(page, hash);
      } catch (Page.EvictedException _) {
        Thread.onSpinWait();
      }
    }
    return true;
  }

  /** As {@link #get}, in the page that {@link #locate} has named. */
  byte @Nullable [] find(int number, byte[] key, Pages pages) {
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

  private byte @Nullable [] find(int number, Page page, byte[] key, Pages pages) {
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
      return readOverflow(number, page.overflowOffset(), value, value.length, pages) ? value : null;
    }
    return Arrays.copyOf(page.value, page.readValue(row));
  }

  private byte[][] readRoot() throws IOException {
    List<byte[]> keys = new ArrayList<>();
    Page page = new Page();
    for (int number = summary.rootAt(); number < summary.pages(); number++) {
      file.read((long) number * PageFormat.SIZE, page.bytes, PageFormat.SIZE);
      check(number, page.bytes, 0);
      keys.addAll(keysOf(page));
    }
    return keys.toArray(byte[][]::new);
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

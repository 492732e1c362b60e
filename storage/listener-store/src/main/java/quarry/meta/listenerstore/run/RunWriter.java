package quarry.meta.listenerstore.run;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.page.PageBuilder;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.store.Row.Prior;

/** Writes ascending entries as one run. See {@link RunSummary} for the layout. */
public final class RunWriter {
  /** A page of rows ends once its long values add up to this, since they wait in memory. */
  private static final int MAX_OVERFLOW_BYTES = 128 << 10;

  private record IndexEntry(byte[] key, int page, int weightBefore) {}

  private final PageOutput out;
  private final PageBuilder builder;
  private final boolean isBase;
  private final long maxRows;
  private final List<IndexEntry> index = new ArrayList<>();
  private final ByteWriter overflow = new ByteWriter(0);
  private final byte[] lastKey = new byte[PageFormat.MAX_KEY_BYTES];
  private int lastLength;
  private final HashIndex hashes = new HashIndex();
  private int rows;
  private int deletes;
  private int weight;

  /**
   * Creates the file.
   *
   * @param pool gets the new pages as far as it has room, so that a merge makes no read slower
   */
  public RunWriter(
      Folder folder, long id, StoreLimits limits, boolean isBase, @Nullable PagePool pool)
      throws IOException {
    this.builder = new PageBuilder(limits.pageRows());
    this.isBase = isBase;
    this.maxRows = limits.runRows();
    this.out = new PageOutput(folder, id, limits.runBytes(), pool);
  }

  /** Refuses what no page can hold. */
  public static void checkSizes(int keyLength, int valueLength) {
    if (keyLength < 1
        || keyLength > PageFormat.MAX_KEY_BYTES
        || valueLength > PageFormat.MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "cannot store a key of " + keyLength + " bytes with a value of " + valueLength);
    }
  }

  /** What its finished pages take so far. */
  public long bytes() {
    return (long) out.pages() * PageFormat.SIZE;
  }

  /** Whether it must end, however short it is, because of the heap that its rows take. */
  public boolean isFull() {
    return rows >= maxRows;
  }

  public PagePool.Table table() {
    return out.table;
  }

  /** A delete has the length {@link PageBuilder#DELETE}. */
  public void add(byte[] key, int keyLength, Prior prior, byte[] value, int valueLength)
      throws IOException {
    checkSizes(keyLength, valueLength);
    int shared = Arrays.mismatch(lastKey, 0, lastLength, key, 0, keyLength);
    if (shared < 0
        || shared == keyLength
        || (shared < lastLength && Byte.compareUnsigned(key[shared], lastKey[shared]) < 0)) {
      throw new IllegalArgumentException("the keys of a run must ascend");
    }
    if (rows == 0
        || overflow.size() >= MAX_OVERFLOW_BYTES
        || !addRow(key, keyLength, shared, prior, value, valueLength)) {
      endPage();
      byte[] parting = Arrays.copyOf(key, rows == 0 ? keyLength : shared + 1);
      index.add(new IndexEntry(parting, out.pages(), weight));
      addRow(key, keyLength, shared, prior, value, valueLength);
    }
    System.arraycopy(key, shared, lastKey, shared, keyLength - shared);
    lastLength = keyLength;
    hashes.add(RowKey.hash(key, keyLength), out.pages());
    rows++;
    deletes += valueLength == PageBuilder.DELETE ? 1 : 0;
    weight += Entries.weight(valueLength == PageBuilder.DELETE, prior);
  }

  /** Ends a run of at least one entry. Its contents are then durable, but not its name. */
  public RunSummary finish() throws IOException {
    endPage();
    int indexAt = out.pages();
    List<IndexEntry> root = writeIndex(index);
    int filterAt = out.pages();
    if (isBase) {
      writePages(hashes.buildFilter());
    }
    int hashAt = out.pages();
    writePages(hashes.build());
    int rootAt = out.pages();
    root.add(new IndexEntry(Keys.after(lastKey()), 0, 0));
    writeIndex(root);
    return new RunSummary(
        out.id,
        out.finish(),
        isBase,
        indexAt,
        filterAt,
        hashAt,
        rootAt,
        out.pages(),
        deletes,
        weight);
  }

  public byte[] lastKey() {
    return Arrays.copyOf(lastKey, lastLength);
  }

  /** Stops, and leaves the file for the next opening to delete. */
  public void abandon() {
    out.abandon();
  }

  private boolean addRow(
      byte[] key, int keyLength, int shared, Prior prior, byte[] value, int valueLength) {
    if (valueLength <= PageFormat.MAX_INLINE_BYTES) {
      return builder.add(key, keyLength, shared, prior, value, valueLength);
    }
    boolean fits =
        builder.addOverflow(key, keyLength, shared, prior, value, valueLength, overflow.size());
    if (fits) {
      overflow.raw(value, PageFormat.HEAD_BYTES, valueLength - PageFormat.HEAD_BYTES);
    }
    return fits;
  }

  private void endPage() throws IOException {
    if (builder.isEmpty()) {
      return;
    }
    byte[] values = overflow.toArray();
    overflow.clear();
    builder.finish(
        out.buffer, out.offset(), Math.ceilDiv(values.length, PageFormat.OVERFLOW_BYTES));
    out.emit(false);
    for (int at = 0; at < values.length; at += PageFormat.OVERFLOW_BYTES) {
      int count = Math.min(PageFormat.OVERFLOW_BYTES, values.length - at);
      int start = out.offset() + PageFormat.CHECKSUM_BYTES;
      System.arraycopy(values, at, out.buffer, start, count);
      Arrays.fill(out.buffer, start + count, start + PageFormat.OVERFLOW_BYTES, (byte) 0);
      out.emit(false);
    }
  }

  private void writePages(byte[] pages) throws IOException {
    for (int at = 0; at < pages.length; at += PageFormat.SIZE) {
      System.arraycopy(pages, at, out.buffer, out.offset(), PageFormat.SIZE);
      out.emit(!isBase);
    }
  }

  /** Returns the first entry of each page that it wrote. */
  private List<IndexEntry> writeIndex(List<IndexEntry> entries) throws IOException {
    List<IndexEntry> firsts = new ArrayList<>(entries.subList(0, 1));
    byte[] value = new byte[Long.BYTES];
    byte[] last = {};
    for (IndexEntry entry : entries) {
      PageFormat.LONG.set(value, 0, (long) entry.weightBefore << Integer.SIZE | entry.page);
      int shared = Arrays.mismatch(last, entry.key);
      while (!builder.add(entry.key, entry.key.length, shared, Prior.ABSENT, value, value.length)) {
        endIndexPage();
        firsts.add(entry);
      }
      last = entry.key;
    }
    endIndexPage();
    return firsts;
  }

  private void endIndexPage() throws IOException {
    builder.finish(out.buffer, out.offset(), 0);
    out.emit(true);
  }
}

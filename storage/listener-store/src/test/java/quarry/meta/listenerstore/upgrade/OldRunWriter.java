package quarry.meta.listenerstore.upgrade;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.RowPacker;
import quarry.meta.listenerstore.run.IndexEntry;
import quarry.meta.listenerstore.run.PageOutput;
import quarry.meta.listenerstore.run.RunSummary;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;

/**
 * Writes ascending puts as one run of an old store's base. It leaves out the filter and the hash
 * index, which that format allows, and which the receiver's merges add.
 */
public final class OldRunWriter implements AutoCloseable {
  private final PageOutput out;
  private final OldPageBuilder builder;
  private final List<IndexEntry> index = new ArrayList<>();
  private final ByteWriter overflow = new ByteWriter(0);
  private final ByteWriter lastKey = new ByteWriter(0);
  private int rows;

  public OldRunWriter(Folder folder, long id, StoreLimits limits) throws IOException {
    this.builder = new OldPageBuilder(limits.pageRows());
    this.out = new PageOutput(folder, id, limits.runBytes(), null);
  }

  /** What its finished pages take so far. */
  public long bytes() {
    return (long) out.pages() * PageFormat.SIZE;
  }

  public void add(byte[] key, byte[] value) throws IOException {
    int shared = lastKey.commonPrefix(key, key.length);
    if (rows == 0
        || overflow.size() >= RowPacker.MAX_OVERFLOW_BYTES
        || !addRow(key, value, shared)) {
      endPage();
      byte[] parting = Arrays.copyOf(key, rows == 0 ? key.length : shared + 1);
      index.add(new IndexEntry(parting, out.pages(), rows));
      addRow(key, value, shared);
    }
    lastKey.truncate(shared).raw(key, shared, key.length - shared);
    rows++;
  }

  /** Ends a run of at least one row. Its contents are then durable, but not its name. */
  public RunSummary finish() throws IOException {
    endPage();
    int indexAt = out.pages();
    List<IndexEntry> root = writeIndex(index);
    int rootAt = out.pages();
    root.add(new IndexEntry(Keys.after(lastKey.toArray()), 0, 0));
    writeIndex(root);
    int flags = RunSummary.BASE | RunSummary.OLD;
    return new RunSummary(
        out.id, out.finish(), flags, indexAt, rootAt, rootAt, rootAt, out.pages(), 0, rows);
  }

  @Override
  public void close() {
    out.abandon();
  }

  private boolean addRow(byte[] key, byte[] value, int shared) {
    int length = value.length;
    if (length <= PageFormat.MAX_INLINE_BYTES) {
      return builder.add(key, key.length, shared, value, length);
    }
    boolean fits = builder.addOverflow(key, key.length, shared, value, length, overflow.size());
    if (fits) {
      overflow.raw(value, OldPageFormat.HEAD_BYTES, length - OldPageFormat.HEAD_BYTES);
    }
    return fits;
  }

  private void endPage() throws IOException {
    if (!builder.isEmpty()) {
      int overflowPages = Math.ceilDiv(overflow.size(), PageFormat.OVERFLOW_BYTES);
      builder.finish(out.buffer(), out.offset(), overflowPages);
      out.emit(false);
      out.emitOverflow(overflow);
      overflow.clear();
    }
  }

  /** Returns the first entry of each page that it wrote. */
  private List<IndexEntry> writeIndex(List<IndexEntry> entries) throws IOException {
    List<IndexEntry> firsts = new ArrayList<>(entries.subList(0, 1));
    byte[] last = {};
    for (IndexEntry entry : entries) {
      byte[] key = entry.key();
      while (!builder.add(key, key.length, Arrays.mismatch(last, key), entry.value(), Long.BYTES)) {
        endPage();
        firsts.add(entry);
      }
      last = key;
    }
    endPage();
    return firsts;
  }
}

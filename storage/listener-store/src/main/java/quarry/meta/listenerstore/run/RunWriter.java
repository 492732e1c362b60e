package quarry.meta.listenerstore.run;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.page.RowPacker;
import quarry.meta.listenerstore.page.UnpackedGroup;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.protocol.rows.Words;

/** Writes ascending entries as one run. See {@link RunSummary} for the layout. */
public final class RunWriter {
  /**
   * With more folders than this for each row, the hash index leaves them all out. Rows above the
   * base are scattered, so each has several folders to itself, but they are few.
   */
  private static final int MAX_FOLDERS_PER_ROW = 8;

  private static final int MAX_FOLDERS_PER_ROW_OF_BASE = 1;

  /** The heap that an open run takes for each key of its root, beside the key's bytes. */
  private static final int ROOT_KEY_OVERHEAD = 48;

  private final PageOutput out;
  private final RowPacker packer;
  private final StoreLimits limits;
  private final boolean isBase;
  private final long maxHashes;
  private final List<IndexEntry> index = new ArrayList<>();
  private final KeyHash hash = new KeyHash();
  private final HashIndex keys;
  private final HashIndex folders;
  private final SpareHashes spare;
  private int deletes;
  private int weight;
  private long rootBytes;
  private KeptKeys kept = KeptKeys.NONE;
  private int keptPages;

  /** Until the page being built has a kept key, where the next kept keys start. */
  private byte @Nullable [] nextKept;

  /**
   * Creates the file.
   *
   * @param pool gets the new pages as far as it has room, so that a merge makes no read slower
   */
  public RunWriter(
      Folder folder,
      long id,
      StoreLimits limits,
      boolean isBase,
      @Nullable PagePool pool,
      SpareHashes spare)
      throws IOException {
    this.spare = spare;
    this.keys = spare.take();
    this.folders = spare.take();
    this.limits = limits;
    this.isBase = isBase;
    this.maxHashes = limits.runRows();
    this.out = new PageOutput(folder, id, limits.runBytes(), pool);
    this.packer = new RowPacker(limits.pageRows(), out, false, this::placed);
  }

  /** Has the pool make room for the pages of some keys, and take no other rows. Call it first. */
  public RunWriter keeping(KeptKeys keys) {
    kept = keys;
    return this;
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

  /** What its pages take so far, with the one that is being built; 0 until a page is full. */
  public long bytes() {
    return out.pages() == 0 ? 0 : (out.pages() + 1L) * PageFormat.SIZE;
  }

  /** Whether it must end, however short it is, because of the heap that its hashes take. */
  public boolean isFull() {
    return keys.size() + folders.size() >= maxHashes;
  }

  /** Whether its last row has yet to be given a group. */
  public boolean isPacking() {
    return packer.hasWaitingRows();
  }

  public PagePool.Table table() {
    return out.table;
  }

  /** A delete has the length {@link RowPacker#DELETE}. */
  public void add(byte[] key, int keyLength, Prior prior, byte[] value, int valueLength)
      throws IOException {
    checkSizes(keyLength, valueLength);
    packer.add(key, 0, keyLength, prior, value, valueLength);
    deletes += valueLength == RowPacker.DELETE ? 1 : 0;
  }

  /** Adds a layer's current entry, with the prior that it has in the new run. */
  public void add(Entries entry, Prior prior) throws IOException {
    if (entry instanceof UnpackedEntries level && level.rows.holdsWholeRecords()) {
      packer.add(level.rows, level.row(), prior);
    } else {
      int length = !entry.isDelete && entry.loadValue() ? entry.valueLength : RowPacker.DELETE;
      checkSizes(entry.keyLength, length);
      packer.add(entry.key, entry.keyAt, entry.keyLength, prior, entry.value, length);
    }
    deletes += entry.isDelete ? 1 : 0;
  }

  /** See {@link RowPacker#copy}. */
  public void copy(UnpackedGroup rows) throws IOException {
    packer.copy(rows);
    deletes += rows.group.deletes();
  }

  /** Ends a run of at least one entry. Its contents are then durable, but not its name. */
  public RunSummary finish() throws IOException {
    packer.finish();
    int indexAt = out.pages();
    List<IndexEntry> root = writeIndex(index);
    int filterAt = out.pages();
    keepNextPages(KeptKeys.isWorthItsHashes(keptPages, index.size()));
    if (isBase) {
      byte[] filter = keys.buildFilter();
      writePages(filter, filter.length / PageFormat.SIZE);
    }
    int hashAt = out.pages();
    long foldersPerRow = isBase ? MAX_FOLDERS_PER_ROW_OF_BASE : MAX_FOLDERS_PER_ROW;
    boolean namesFolders = folders.size() <= foldersPerRow * keys.size();
    if (namesFolders) {
      keys.addAll(folders);
    }
    int hashPages = keys.build(indexAt);
    writePages(keys.built(), hashPages);
    spare.giveBack(folders);
    spare.giveBack(keys);
    int rootAt = out.pages();
    root.add(new IndexEntry(Keys.after(lastKey()), 0, 0));
    writeIndex(root);
    rootBytes = root.stream().mapToLong(entry -> entry.key().length + ROOT_KEY_OVERHEAD).sum();
    return new RunSummary(
        out.id,
        out.finish(),
        (isBase ? RunSummary.BASE : 0) | (namesFolders ? RunSummary.NAMES_FOLDERS : 0),
        indexAt,
        filterAt,
        hashAt,
        rootAt,
        out.pages(),
        deletes,
        weight);
  }

  /** The heap that the finished run's root takes while the run is open. */
  public long rootBytes() {
    return rootBytes;
  }

  public byte[] lastKey() {
    return packer.lastKey();
  }

  /** Stops, and leaves the file for the next opening to delete. */
  public void abandon() {
    out.abandon();
  }

  private void placed(
      byte[] key, int at, int length, int shared, int foldersEnd, int row, int rowWeight) {
    if (row == 0) {
      byte[] parting = Arrays.copyOfRange(key, at, at + (index.isEmpty() ? length : shared + 1));
      index.add(new IndexEntry(parting, out.pages(), weight));
      nextKept = kept.firstFrom(parting);
      keepNextPages(false);
    }
    if (nextKept != null
        && Arrays.compareUnsigned(key, at, at + length, nextKept, 0, nextKept.length) >= 0) {
      nextKept = null;
      keptPages++;
      keepNextPages(true);
    }
    int place = out.pages() << HashIndex.ROW_BITS | row;
    hash.next(shared);
    for (int end = at + shared;
        (end = Words.indexOf(key, end, at + foldersEnd, PageFormat.SLASH) + 1) > 0; ) {
      folders.add(hash.folder(key, at, end - at), place);
    }
    keys.add(hash.key(key, at, length), place);
    weight += rowWeight;
  }

  private void keepNextPages(boolean isKept) {
    if (!kept.isEmpty()) {
      out.setUsualRank(isKept ? PagePool.Rank.HOT : null);
    }
  }

  private void writePages(byte[] pages, int count) throws IOException {
    for (int at = 0; at < count * PageFormat.SIZE; at += PageFormat.SIZE) {
      System.arraycopy(pages, at, out.buffer(), out.offset(), PageFormat.SIZE);
      out.emit(!isBase);
    }
  }

  /** Returns the first key of each page that it wrote. */
  private List<IndexEntry> writeIndex(List<IndexEntry> entries) throws IOException {
    List<IndexEntry> firsts = new ArrayList<>();
    RowPacker.Observer noteFirst =
        (key, at, length, _, _, row, _) -> {
          if (row == 0) {
            firsts.add(new IndexEntry(Arrays.copyOfRange(key, at, at + length), 0, 0));
          }
        };
    int pageRows = Math.min(limits.pageRows(), entries.size());
    RowPacker pages = new RowPacker(pageRows, out, true, noteFirst);
    for (IndexEntry entry : entries) {
      pages.add(entry.key(), 0, entry.key().length, Prior.ABSENT, entry.value(), Long.BYTES);
    }
    pages.finish();
    return firsts;
  }
}

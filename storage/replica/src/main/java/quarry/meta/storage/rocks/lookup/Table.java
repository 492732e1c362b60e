package quarry.meta.storage.rocks.lookup;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.listenerstore.io.CachedFile;

/** One of RocksDB's files. Once it is loaded, it stays readable until its last user lets go. */
final class Table {
  private static final Logger LOG = LoggerFactory.getLogger(Table.class);

  private final LiveFileMetaData listed;
  private final byte[] first;
  private final byte[] last;
  private final long oldestSequence;
  private final AtomicInteger users = new AtomicInteger(1);

  private volatile @Nullable TableIndex index;

  /** What its index takes or would take. 0 until that is known, and the most if it is unusable. */
  private volatile long indexBytes;

  private @Nullable Arena arena;

  Table(LiveFileMetaData listed) {
    this.listed = listed;
    this.first = listed.smallestKey();
    this.last = listed.largestKey();
    this.oldestSequence = listed.smallestSeqno();
  }

  String name() {
    return listed.fileName();
  }

  boolean beginsAfter(byte[] key) {
    return Arrays.compareUnsigned(first, key) > 0;
  }

  boolean endsBefore(byte[] key) {
    return Arrays.compareUnsigned(last, key) < 0;
  }

  /**
   * The rows of an ingested table all claim sequence 0, so only this hides them from older views.
   */
  boolean isNewerThan(long sequence) {
    return oldestSequence > sequence;
  }

  /** Null unless it is loaded. */
  @Nullable TableIndex index() {
    return index;
  }

  long heldBytes() {
    return index == null ? 0 : indexBytes;
  }

  /** Does nothing if it is loaded, cannot be, or would take more than {@code roomBytes}. */
  @SuppressWarnings("MustBeClosedChecker") // Here, or by the last user.
  synchronized void load(long roomBytes) {
    if (index != null || indexBytes >= roomBytes) {
      return;
    }
    Arena memory = Arena.ofShared();
    CachedFile file = null;
    try {
      file = new CachedFile(Path.of(listed.path(), listed.fileName()), memory);
      TableBlocks blocks = TableBlocks.of(file);
      TableIndex.Outline outline = TableIndex.outline(blocks);
      indexBytes = outline.bytes();
      if (indexBytes < roomBytes) {
        arena = memory;
        index = new TableIndex(blocks, outline, memory);
      }
    } catch (IOException | IndexOutOfBoundsException e) {
      // It may have been compacted away. Damage is reported by the read that needs the table.
      LOG.debug("RocksDB will look up the keys of {}", name(), e);
      indexBytes = Long.MAX_VALUE;
    } finally {
      if (index == null) {
        if (file != null) {
          file.close();
        }
        memory.close();
      }
    }
  }

  /** The caller must hold a set that has this table. */
  Table retain() {
    users.incrementAndGet();
    return this;
  }

  void release() {
    TableIndex loaded = users.decrementAndGet() == 0 ? index : null;
    if (loaded != null && arena != null) {
      loaded.blocks().file().close();
      arena.close();
    }
  }
}

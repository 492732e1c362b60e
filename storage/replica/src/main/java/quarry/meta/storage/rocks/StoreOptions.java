package quarry.meta.storage.rocks;

/**
 * How much memory a {@link RocksStore} may use.
 *
 * @param bufferBytes native memory for write buffers
 * @param batchBytes heap in which rows gather before RocksDB gets them, of which twice as much may
 *     be in use. More makes writes cheaper, and 0 makes cursors cheapest
 * @param indexBytes the memory that is left for the tables' indexes and filters; see {@link
 *     IndexMemory}
 */
public record StoreOptions(long bufferBytes, long batchBytes, long indexBytes) {
  /** For a store that is only filled or inspected. */
  public static final StoreOptions SMALL =
      new StoreOptions(RocksStore.SMALL_MEMORY_BYTES, 0, Long.MAX_VALUE);
}

package quarry.meta.storage.rocks;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.HyperClockCache;
import org.rocksdb.Options;

/** How RocksDB is configured, and the native objects that the configuration owns. */
final class RocksSettings implements AutoCloseable {
  private static final long MIB = 1 << 20;

  final Options options = new Options();
  private final BloomFilter filter = new BloomFilter(10);
  private final HyperClockCache blockCache;

  /** A quarter of the budget goes to each of two write buffers, and the rest to the block cache. */
  RocksSettings(long memoryBytes) {
    long writeBufferBytes = Math.clamp(memoryBytes / 4, 2 * MIB, 64 * MIB);
    blockCache =
        new HyperClockCache(Math.max(MIB, memoryBytes - 2 * writeBufferBytes), 0, -1, false);
    options
        .setTableFormatConfig(
            new BlockBasedTableConfig().setBlockCache(blockCache).setFilterPolicy(filter))
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setWriteBufferSize(writeBufferBytes)
        .setMemtableWholeKeyFiltering(true)
        .setMemtablePrefixBloomSizeRatio(0.02)
        .setAllowConcurrentMemtableWrite(false)
        .setMaxBackgroundJobs(3)
        .setAvoidUnnecessaryBlockingIO(true)
        .setBytesPerSync(MIB)
        .setMaxLogFileSize(4 * MIB)
        .setKeepLogFileNum(2);
  }

  @Override
  public void close() {
    options.close();
    filter.close();
    blockCache.close();
  }
}

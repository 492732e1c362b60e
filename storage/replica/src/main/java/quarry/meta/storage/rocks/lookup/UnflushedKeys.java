package quarry.meta.storage.rocks.lookup;

/**
 * Tells which keys may have been put into RocksDB's write buffers after some sequence number. Each
 * key has two slots, which hold the newest sequence of any key of theirs. One thread adds. A reader
 * needs only what was added before its view was made, and a later number errs on the safe side.
 */
final class UnflushedKeys {
  /** A full buffer of usual rows then makes about a tenth of all other keys look new. */
  private static final int BUFFER_BYTES_PER_SLOT = 96;

  private final long[] newest;

  UnflushedKeys(long bufferBytes) {
    newest =
        new long
            [Integer.highestOneBit(
                Math.clamp(bufferBytes / BUFFER_BYTES_PER_SLOT, 1 << 12, 1 << 19))];
  }

  void add(long hash, long sequence) {
    newest[slot(hash)] = sequence;
    newest[slot(hash >>> Integer.SIZE)] = sequence;
  }

  boolean mayBeAfter(long hash, long sequence) {
    return newest[slot(hash)] > sequence && newest[slot(hash >>> Integer.SIZE)] > sequence;
  }

  private int slot(long hash) {
    return (int) hash & (newest.length - 1);
  }
}

package quarry.meta.listenerstore.run;

import quarry.meta.listenerstore.page.Page;
import quarry.meta.listenerstore.page.PageFormat;

/** A Bloom filter in pages, in which each key's bits lie in one cache line. */
final class Filter {
  /** With six probes, one absent key in a hundred passes. */
  private static final int BITS_PER_KEY = 10;

  private static final int PROBES = 6;
  private static final int LINE_BYTES = 64;
  private static final int BIT_NUMBER_BITS = 9;

  /** Past the checksum, and on the boundary of a cache line in the pool. */
  private static final int FIRST_LINE = 48;

  private static final int LINES = (PageFormat.SIZE - FIRST_LINE) / LINE_BYTES;

  private Filter() {}

  /** Returns whole pages, all but their checksums. */
  static byte[] build(long[] hashes, int count) {
    int pages = Math.ceilDiv(count * BITS_PER_KEY, LINES * LINE_BYTES * Byte.SIZE);
    byte[] filter = new byte[pages * PageFormat.SIZE];
    for (int i = 0; i < count; i++) {
      int line = pageOf(hashes[i], pages) * PageFormat.SIZE + lineOf(hashes[i]);
      long bits = bitsOf(hashes[i]);
      for (int probe = 0; probe < PROBES; probe++, bits >>>= BIT_NUMBER_BITS) {
        filter[line + byteOf(bits)] |= (byte) (1 << (bits & 7));
      }
    }
    return filter;
  }

  static int pageOf(long hash, int pages) {
    return (int) (((hash >>> Integer.SIZE) * pages) >>> Integer.SIZE);
  }

  static boolean mayHold(Page page, long hash) {
    int line = lineOf(hash);
    page.need(line, line + LINE_BYTES);
    long bits = bitsOf(hash);
    int all = 1;
    for (int probe = 0; probe < PROBES; probe++, bits >>>= BIT_NUMBER_BITS) {
      all &= page.bytes[line + byteOf(bits)] >> (bits & 7);
    }
    return all != 0;
  }

  static int lineOf(long hash) {
    return FIRST_LINE + LINE_BYTES * (int) (((hash & 0xFFFF_FFFFL) * LINES) >>> Integer.SIZE);
  }

  private static long bitsOf(long hash) {
    return (hash * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - PROBES * BIT_NUMBER_BITS);
  }

  private static int byteOf(long bits) {
    return (int) (bits >>> 3) & (LINE_BYTES - 1);
  }
}

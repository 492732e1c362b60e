package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import quarry.meta.namespace.codec.BlobRows;

/** A Bloom filter of locations' hashes. For one thread. */
final class LocationFilter {
  private static final int MIN_BITS = 1 << 20;
  private static final int BITS_PER_OBJECT = 64;
  private static final int PROBES = 4;

  private final int size;
  private final BitSet bits;

  LocationFilter(long objects, long maxBytes) {
    this.size =
        Math.toIntExact(
            Math.max(MIN_BITS, Math.min(objects * BITS_PER_OBJECT, maxBytes * Byte.SIZE)));
    this.bits = new BitSet(size);
  }

  static long hash(ByteString location) {
    return BlobRows.countKey(location).hash();
  }

  void add(long hash) {
    for (int probe = 0; probe < PROBES; probe++) {
      bits.set(bitOf(hash, probe));
    }
  }

  boolean mayHave(long hash) {
    for (int probe = 0; probe < PROBES; probe++) {
      if (!bits.get(bitOf(hash, probe))) {
        return false;
      }
    }
    return true;
  }

  private int bitOf(long hash, int probe) {
    return Math.floorMod(hash + probe * (hash >>> Integer.SIZE), size);
  }
}

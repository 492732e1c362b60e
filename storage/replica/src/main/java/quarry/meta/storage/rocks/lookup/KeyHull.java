package quarry.meta.storage.rocks.lookup;

import java.util.Arrays;

/** The keys from {@code from} and below {@code to}: the least range around some deleted ones. */
@SuppressWarnings("ArrayRecordComponent") // Never changed or compared.
record KeyHull(byte[] from, byte[] to) {
  static final KeyHull EMPTY = new KeyHull(new byte[0], new byte[0]);

  boolean contains(byte[] key) {
    return Arrays.compareUnsigned(key, to) < 0 && Arrays.compareUnsigned(key, from) >= 0;
  }

  KeyHull with(byte[] otherFrom, byte[] otherTo) {
    return new KeyHull(
        to.length > 0 && Arrays.compareUnsigned(from, otherFrom) < 0 ? from : otherFrom,
        Arrays.compareUnsigned(to, otherTo) > 0 ? to : otherTo);
  }
}

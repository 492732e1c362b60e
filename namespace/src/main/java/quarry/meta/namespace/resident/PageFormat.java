package quarry.meta.namespace.resident;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import quarry.meta.namespace.store.Row;
import quarry.meta.protocol.Limits;

/**
 * A page is a header, a slot for each entry in key order, free space, and the entries' bodies in
 * any order. A body is the part of the key that differs from the key before, then the value.
 *
 * <p>A slot's top bits are its {@link #rank}, which lets a search pass most entries with one
 * comparison and without touching their bodies.
 *
 * <p>In a leaf the value is a row's, or empty if that is too long. In a branch it is a child's page
 * number, the key is the least that the child may hold, and the first key is always empty.
 */
final class PageFormat {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** Holds the longest entry. An odd number of cache lines spreads the headers over cache sets. */
  static final int PAGE_BYTES = 33 * 64;

  // The header: the generation that last changed the page, the number of entries, and where the
  // lowest body starts.
  static final int STAMP = 0;
  static final int COUNT = 8;
  static final int BODIES = 12;
  static final int HEADER_BYTES = 16;

  static final int SLOT_BYTES = Long.BYTES;
  static final int CAPACITY = PAGE_BYTES - HEADER_BYTES;

  /** A stored key is a kind, a bucket name, a separator and the user's key. */
  static final int MAX_KEY_BYTES = Limits.KEY_BYTES + 80;

  static final int MAX_VALUE_BYTES = CAPACITY - SLOT_BYTES - MAX_KEY_BYTES;

  /** How far past a page's start a slot can point, even one that is being overwritten. */
  static final int MAX_REACH = 8192;

  /** Stands for the byte after a key's end, and sorts below all others. */
  static final int NO_BYTE = -1;

  // A slot's fields, from the lowest: value length, suffix length, body offset, rank.
  private static final int SUFFIX_SHIFT = 10;
  private static final int OFFSET_SHIFT = 21;
  private static final int RANK_SHIFT = 33;
  private static final int BYTE_BITS = 9;
  private static final int KEY_MASK = (1 << 11) - 1;
  private static final int OFFSET_MASK = (1 << 12) - 1;

  private PageFormat() {}

  /**
   * Describes a key by how much it shares with a lower one, and by its next byte. Of two keys above
   * the same lower one, that with the higher rank sorts first.
   */
  static long rank(int shared, int nextByte) {
    return (long) shared << BYTE_BITS | (256 - nextByte);
  }

  static long slot(int shared, int nextByte, int offset, int suffixLength, int valueLength) {
    return rank(shared, nextByte) << RANK_SHIFT
        | (long) offset << OFFSET_SHIFT
        | (long) suffixLength << SUFFIX_SHIFT
        | valueLength;
  }

  static int slotOffset(int index) {
    return HEADER_BYTES + index * SLOT_BYTES;
  }

  static long rankOf(long slot) {
    return slot >>> RANK_SHIFT;
  }

  static int shared(long slot) {
    return (int) (rankOf(slot) >>> BYTE_BITS) & KEY_MASK;
  }

  static int suffixOffset(long slot) {
    return (int) (slot >>> OFFSET_SHIFT) & OFFSET_MASK;
  }

  static int suffixLength(long slot) {
    return (int) (slot >>> SUFFIX_SHIFT) & KEY_MASK;
  }

  static int valueOffset(long slot) {
    return suffixOffset(slot) + suffixLength(slot);
  }

  static int valueLength(long slot) {
    return (int) slot & ((1 << SUFFIX_SHIFT) - 1);
  }

  static int bodyLength(long slot) {
    return suffixLength(slot) + valueLength(slot);
  }

  static int byteAt(byte[] key, int keyLength, int index) {
    return index < keyLength ? key[index] & 0xFF : NO_BYTE;
  }

  static int storedLength(byte[] value) {
    return value.length > MAX_VALUE_BYTES ? 0 : value.length;
  }

  /** Returns the branch row that points at a page. */
  static Row pointer(byte[] key, int page) {
    byte[] value = new byte[Integer.BYTES];
    INT.set(value, 0, page);
    return new Row(key, value);
  }
}

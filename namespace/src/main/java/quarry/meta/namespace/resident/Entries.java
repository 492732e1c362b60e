package quarry.meta.namespace.resident;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import quarry.meta.namespace.store.Row;
import quarry.meta.protocol.Limits;

/**
 * The format of a page: ascending entries, then {@link #END}. An entry is a header, the part of its
 * key that differs from the key before, and its value.
 *
 * <p>In a leaf the value is a row's, or empty if that is too long. In a branch it is a child's page
 * number, the key is the least that the child may hold, and the first key is always empty.
 */
final class Entries {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  static final int HEADER_BYTES = Integer.BYTES;
  static final int END = -1;

  /** A stored key is a kind, a bucket name, a separator and the user's key. */
  static final int MAX_KEY_BYTES = Limits.KEY_BYTES + 80;

  static final int MAX_VALUE_BYTES = Pages.PAGE_BYTES - 2 * HEADER_BYTES - MAX_KEY_BYTES;

  private static final int KEY_BITS = 11;
  private static final int KEY_MASK = (1 << KEY_BITS) - 1;

  private Entries() {}

  static int header(int shared, int suffixLength, int valueLength) {
    return shared | suffixLength << KEY_BITS | valueLength << (2 * KEY_BITS);
  }

  static int shared(int header) {
    return header & KEY_MASK;
  }

  static int suffixLength(int header) {
    return (header >>> KEY_BITS) & KEY_MASK;
  }

  static int valueLength(int header) {
    return header >>> (2 * KEY_BITS);
  }

  static int size(int header) {
    return HEADER_BYTES + suffixLength(header) + valueLength(header);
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

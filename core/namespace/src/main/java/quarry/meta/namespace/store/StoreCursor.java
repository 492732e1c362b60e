package quarry.meta.namespace.store;

import java.util.Arrays;

/**
 * Walks a range of rows forwards, on one thread. The key and value start at offset 0 of buffers
 * that are valid until the next move.
 */
public interface StoreCursor extends AutoCloseable {
  /** Moves to the next row. Once a move has returned false, the cursor can only be closed. */
  boolean next();

  /**
   * Moves to the first row at or after {@code target}, which lies in or past the range, and beyond
   * any current row.
   */
  boolean seek(byte[] target);

  byte[] keyBuffer();

  int keyLength();

  byte[] valueBuffer();

  int valueLength();

  /**
   * For a range of objects, before the first move: lets each later value end anywhere after its
   * head, which ends with the storage class and is all that a record that is not full needs.
   */
  default void wantOnlyHeads() {}

  default byte[] copyKey() {
    return Arrays.copyOf(keyBuffer(), keyLength());
  }

  @Override
  void close();
}

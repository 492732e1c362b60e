package quarry.meta.ledgerview.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import quarry.meta.ledgerview.view.Column;

/**
 * Numbers the distinct keys of a table's rows from 0. All are kept in one array, in a form whose
 * bytes sort as {@link ViewRow#compareKeys} does, so a large batch gives the collector nothing to
 * trace and the sort no pointer to follow. For one thread.
 */
final class PackedKeys {
  /** Text ends with 0, and its bytes are raised by one to make room. UTF-8 never uses 0xFF. */
  private static final byte END_OF_TEXT = 0;

  private static final int FIRST_CAPACITY = 256;

  private final List<Column> columns;
  private ByteBuffer bytes = ByteBuffer.allocate(64 * FIRST_CAPACITY);

  /** Key n lies from {@code starts[n]} to {@code starts[n + 1]}. */
  private int[] starts = new int[FIRST_CAPACITY + 1];

  /** Open addressing, at most half full. A slot holds a hash and a number plus one, or 0. */
  private long[] slots = new long[2 * FIRST_CAPACITY];

  private int size;

  PackedKeys(List<Column> columns) {
    this.columns = columns;
  }

  int size() {
    return size;
  }

  int bytes() {
    return starts[size];
  }

  /** The number of the key that these cells begin with. A new key gets the next. */
  int numberOf(Object[] cells) {
    if (size + 1 == starts.length) {
      grow();
    }
    // The key is written as if it were new, and the next overwrites it if it is not.
    bytes.position(starts[size]);
    for (int i = 0; i < columns.size(); i++) {
      append(columns.get(i), cells[i]);
    }
    starts[size + 1] = bytes.position();
    int hash = hashOf(size);
    int at = hash & (slots.length - 1);
    for (; slots[at] != 0; at = (at + 1) & (slots.length - 1)) {
      int number = (int) slots[at] - 1;
      if ((int) (slots[at] >> Integer.SIZE) == hash && compare(number, size) == 0) {
        return number;
      }
    }
    slots[at] = (long) hash << Integer.SIZE | (size + 1);
    return size++;
  }

  int compare(int a, int b) {
    byte[] all = bytes.array();
    return Arrays.compareUnsigned(all, starts[a], starts[a + 1], all, starts[b], starts[b + 1]);
  }

  List<Object> cells(int number) {
    bytes.position(starts[number]);
    List<Object> cells = new ArrayList<>(columns.size());
    for (Column column : columns) {
      cells.add(column.isText() ? readText() : (Object) (bytes.getLong() ^ Long.MIN_VALUE));
    }
    return cells;
  }

  private void append(Column column, Object cell) {
    column.check(cell);
    if (cell instanceof String text) {
      byte[] utf8 = text.getBytes(UTF_8);
      for (int i = 0; i < utf8.length; i++) {
        utf8[i]++;
      }
      roomFor(utf8.length + 1).put(utf8).put(END_OF_TEXT);
    } else {
      roomFor(Long.BYTES).putLong((Long) cell ^ Long.MIN_VALUE);
    }
  }

  private String readText() {
    int end = bytes.position();
    while (bytes.get(end) != END_OF_TEXT) {
      end++;
    }
    byte[] utf8 = new byte[end - bytes.position()];
    bytes.get(utf8).position(end + 1);
    for (int i = 0; i < utf8.length; i++) {
      utf8[i]--;
    }
    return new String(utf8, UTF_8);
  }

  private ByteBuffer roomFor(int length) {
    if (bytes.remaining() < length) {
      bytes = ByteBuffer.allocate(2 * bytes.capacity() + length).put(bytes.flip());
    }
    return bytes;
  }

  private int hashOf(int number) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.array(), starts[number], starts[number + 1] - starts[number]);
    return (int) crc.getValue();
  }

  private void grow() {
    starts = Arrays.copyOf(starts, 2 * size + 1);
    long[] old = slots;
    slots = new long[2 * old.length];
    for (long slot : old) {
      if (slot != 0) {
        int at = (int) (slot >> Integer.SIZE) & (slots.length - 1);
        while (slots[at] != 0) {
          at = (at + 1) & (slots.length - 1);
        }
        slots[at] = slot;
      }
    }
  }
}

package quarry.meta.storage.rocks.lookup;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Reads the entries of one of RocksDB's blocks, as its table/block_based/block.cc does. Each key
 * omits what it shares with the last, except at the restarts that the block's end lists. One thread
 * uses it for block after block.
 */
final class BlockCursor {
  static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** After each block come its kind of compression and its checksum. */
  static final int TRAILER_BYTES = 5;

  private static final VarHandle LONG_IN_KEY =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** A hint for searches. Any other flag beside the count of restarts changes the layout. */
  private static final int UNIFORM_KEYS = 1 << 29;

  private static final int MAX_RESTARTS = (1 << 28) - 1;

  private static final int STEPS_PER_TOUCH = 3;

  /** What a block's entries hold. A tag is a sequence number and a kind of row, after the key. */
  enum Layout {
    NAMES(false, 0),
    ROWS(false, Long.BYTES),
    INDEX(true, 0),
    TAGGED_INDEX(true, Long.BYTES);

    final boolean isIndex;
    final int tagBytes;

    Layout(boolean isIndex, int tagBytes) {
      this.isIndex = isIndex;
      this.tagBytes = tagBytes;
    }
  }

  private MemorySegment block = MemorySegment.NULL;
  private Layout layout = Layout.NAMES;
  private long entriesEnd;
  private int restarts;
  private long at;

  private byte[] key = new byte[256];
  private int keyLength;
  private long valueAt;
  private long blockOffset;
  private long blockSize;

  /** Keeps the compiler from dropping the loads of {@link #touchRestarts}. */
  @SuppressWarnings("unused")
  private int touched;

  /** Goes before the first entry of a block that has been checked and expanded. */
  void open(MemorySegment contents, Layout entries) throws IOException {
    block = contents;
    layout = entries;
    restarts = block.get(INT, block.byteSize() - Integer.BYTES) & ~UNIFORM_KEYS;
    if (restarts < 1 || restarts > MAX_RESTARTS) {
      throw new IOException("a block has an unknown layout");
    }
    entriesEnd = block.byteSize() - Integer.BYTES * (restarts + 1L);
    at = 0;
  }

  /** Goes to the first entry that is not before this key's newest version up to a sequence. */
  boolean seek(byte[] target, long sequence) {
    int low = 0;
    int steps = 0;
    for (int high = restarts - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (layout.isIndex && steps++ % STEPS_PER_TOUCH == 0) {
        touchRestarts(low, high + 1 - low);
      }
      restartAt(middle);
      if (next() && isBefore(target, sequence)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    restartAt(low);
    while (next()) {
      if (!isBefore(target, sequence)) {
        return true;
      }
    }
    return false;
  }

  boolean next() {
    if (at >= entriesEnd) {
      return false;
    }
    int shared = (int) varint();
    int own = (int) varint();
    long valueLength = layout.isIndex ? 0 : varint();
    keyLength = shared + own;
    if (keyLength > key.length) {
      key = Arrays.copyOf(key, keyLength);
    }
    MemorySegment.copy(block, JAVA_BYTE, at, key, shared, own);
    valueAt = at + own;
    at = valueAt + valueLength;
    if (layout.isIndex && shared == 0) {
      readHandle();
    } else if (layout.isIndex) {
      long zigzag = varint();
      blockOffset += blockSize + TRAILER_BYTES;
      blockSize += (zigzag >>> 1) ^ -(zigzag & 1);
    }
    return true;
  }

  boolean isAt(byte[] target) {
    return Arrays.equals(key, 0, keyLength - layout.tagBytes, target, 0, target.length);
  }

  byte[] key() {
    return Arrays.copyOf(key, keyLength - layout.tagBytes);
  }

  byte kind() {
    return key[keyLength - Long.BYTES];
  }

  byte[] value() {
    byte[] value = new byte[(int) (at - valueAt)];
    MemorySegment.copy(block, JAVA_BYTE, valueAt, value, 0, value.length);
    return value;
  }

  /** Takes the value as the place of a block, which an index's entries are anyway. */
  void readValueAsHandle() {
    long end = at;
    at = valueAt;
    readHandle();
    at = end;
  }

  long blockOffset() {
    return blockOffset;
  }

  /** With its trailer. */
  long blockBytes() {
    return blockSize + TRAILER_BYTES;
  }

  private void readHandle() {
    blockOffset = varint();
    blockSize = varint();
  }

  /** An index is seldom in the processor's cache. This fetches for the next few steps at once. */
  private void touchRestarts(int first, int count) {
    int sum = 0;
    for (int i = 1; i < 1 << STEPS_PER_TOUCH; i++) {
      restartAt(first + (int) (((long) i * count) >> STEPS_PER_TOUCH));
      sum += block.get(JAVA_BYTE, at);
    }
    touched = sum;
  }

  private void restartAt(int restart) {
    at = Integer.toUnsignedLong(block.get(INT, entriesEnd + (long) Integer.BYTES * restart));
  }

  private boolean isBefore(byte[] target, long sequence) {
    int length = keyLength - layout.tagBytes;
    int order = Arrays.compareUnsigned(key, 0, length, target, 0, target.length);
    if (order != 0 || layout.tagBytes == 0) {
      return order < 0;
    }
    return (long) LONG_IN_KEY.get(key, length) >>> Byte.SIZE > sequence;
  }

  private long varint() {
    byte part = block.get(JAVA_BYTE, at++);
    long value = part & 0x7f;
    for (int shift = 7; part < 0; shift += 7) {
      part = block.get(JAVA_BYTE, at++);
      value |= (part & 0x7fL) << shift;
    }
    return value;
  }
}

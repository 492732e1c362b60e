package quarry.meta.namespace.codec;

import java.nio.ByteBuffer;

/** An unpacked payload. Of a large one, only a window is copied into the heap. For one thread. */
final class PlainBytes {
  /** The least that {@link #reader} has left, short of the end: any key, count or totals. */
  private static final int AHEAD_BYTES = 64 << 10;

  private static final int WINDOW_BYTES = 4 * AHEAD_BYTES;

  /** Not a {@code ByteString}, which would copy all of a buffer that is outside the heap. */
  private final ByteBuffer bytes;

  private ByteReader window;

  /** Where in the bytes the window ends. */
  private int windowEnd;

  /** For a payload that is all in the heap. */
  PlainBytes(ByteReader whole) {
    this.bytes = ByteBuffer.allocate(0);
    this.window = whole;
  }

  PlainBytes(ByteBuffer bytes) {
    this.bytes = bytes.slice();
    this.window = new ByteReader(new byte[0]);
  }

  /** Returns a reader of what comes next. It is valid until the next call of any method. */
  ByteReader reader() {
    return reader(AHEAD_BYTES);
  }

  /** The same, with at least so many bytes, or else all that are left. */
  ByteReader reader(long wanted) {
    if (windowEnd < bytes.limit() && window.remaining() < wanted) {
      int from = windowEnd - window.remaining();
      int length = (int) Math.min(bytes.limit() - from, Math.max(wanted, WINDOW_BYTES));
      windowEnd = from + length;
      byte[] copy = new byte[length];
      bytes.get(from, copy);
      window = new ByteReader(copy);
    }
    return window;
  }

  /** As {@link ByteReader#count}, of all the bytes that are left. */
  int count() {
    long count = reader().varint();
    if (count < 0 || count > window.remaining() + bytes.limit() - windowEnd) {
      throw new MalformedException("a length runs past the end");
    }
    return (int) count;
  }
}

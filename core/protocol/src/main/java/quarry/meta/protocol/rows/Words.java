package quarry.meta.protocol.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Works on bytes eight at a time, as little-endian words. Every array needs {@link #SLACK}. */
public final class Words {
  /** Words are read and written whole, up to this far past their useful bytes. */
  public static final int SLACK = 16;

  /** The lowest bit of each byte. */
  public static final long ONES = 0x0101010101010101L;

  /** The highest bit of each byte. */
  public static final long TOPS = 0x8080808080808080L;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  public static long get(byte[] bytes, int at) {
    return (long) LONG.get(bytes, at);
  }

  public static void set(byte[] bytes, int at, long word) {
    LONG.set(bytes, at, word);
  }

  /** As {@link #get}, for an array without slack. Bytes past its end may have any value. */
  public static long getNearEnd(byte[] bytes, int at) {
    if (bytes.length < Long.BYTES) {
      return getNearEnd(Arrays.copyOf(bytes, Long.BYTES), at);
    }
    int from = Math.min(at, bytes.length - Long.BYTES);
    return get(bytes, from) >>> ((at - from) * Byte.SIZE);
  }

  /** Returns the first 0 to 8 bytes of a word. */
  public static long first(long word, int bytes) {
    return word & ~(-1L << (4 * bytes) << (4 * bytes));
  }

  /** Copies bytes that are usually few. It may overwrite the slack after them. */
  public static void copy(byte[] from, int at, byte[] to, int toAt, int length) {
    if (length <= SLACK) {
      set(to, toAt, get(from, at));
      set(to, toAt + Long.BYTES, get(from, at + Long.BYTES));
    } else {
      System.arraycopy(from, at, to, toAt, length);
    }
  }

  /** Returns the highest bit of each byte that is not zero. */
  public static long nonZero(long word) {
    return (((word & ~TOPS) + ~TOPS) | word) & TOPS;
  }

  /** Sets the highest bit of each byte that lies in a range. Its other bits mean nothing. */
  public static long within(long sevenBitBytes, int least, int most) {
    return (sevenBitBytes + (0x80 - least) * ONES) & ~(sevenBitBytes + (0x7F - most) * ONES);
  }

  /** Returns where a byte first occurs from one position and below another, or -1. */
  public static int indexOf(byte[] bytes, int from, int to, byte wanted) {
    long pattern = (wanted & 0xFF) * ONES;
    for (int at = from; at < to; at += Long.BYTES) {
      long equal = nonZero(get(bytes, at) ^ pattern) ^ TOPS;
      if (equal != 0) {
        int found = at + Long.numberOfTrailingZeros(equal) / Byte.SIZE;
        return found < to ? found : -1;
      }
    }
    return -1;
  }

  /**
   * Writes lower-case hexadecimal digits, two for each byte of the source. Up to 16 may overwrite
   * it.
   */
  public static void unpackDigits(byte[] from, int at, byte[] to, int toAt, int digits) {
    int done = 0;
    do {
      long packed = get(from, at + (done >> 1));
      set(to, toAt + done, digits(packed));
      if (digits - done > Long.BYTES) {
        set(to, toAt + done + Long.BYTES, digits(packed >>> Integer.SIZE));
      }
      done += 2 * Long.BYTES;
    } while (done < digits);
  }

  /** Returns the eight digits of a word's first four bytes. */
  static long digits(long packed) {
    long fourBytes = packed & 0xFFFFFFFFL;
    long x = (fourBytes | fourBytes << 16) & 0x0000FFFF0000FFFFL;
    x = (x | x << 8) & 0x00FF00FF00FF00FFL;
    x = (x >>> 4 | x << 8) & (0x0F * ONES);
    long letters = ((x + 6 * ONES) >>> 4) & ONES;
    return x + '0' * ONES + letters * ('a' - '9' - 1);
  }
}

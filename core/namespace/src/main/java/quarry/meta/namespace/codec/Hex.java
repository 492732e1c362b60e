package quarry.meta.namespace.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Packs lower-case hexadecimal text, which most etags are, into half the bytes. */
final class Hex {
  private static final VarHandle PAIR =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
  private static final short[] PAIRS = new short[256];
  private static final byte[] VALUES = new byte[128];

  static {
    String digits = "0123456789abcdef";
    for (int i = 0; i < PAIRS.length; i++) {
      PAIRS[i] = (short) (digits.charAt(i >> 4) << 8 | digits.charAt(i & 15));
    }
    for (int i = 0; i < VALUES.length; i++) {
      VALUES[i] = (byte) digits.indexOf(i);
    }
  }

  private Hex() {}

  /** Returns the packed bytes, or null if {@link #unpack} would not give the same text back. */
  static byte @Nullable [] pack(String text) {
    if (text.length() % 2 != 0) {
      return null;
    }
    byte[] packed = new byte[text.length() / 2];
    for (int i = 0; i < packed.length; i++) {
      int value = value(text.charAt(2 * i)) << 4 | value(text.charAt(2 * i + 1));
      if (value < 0) {
        return null;
      }
      packed[i] = (byte) value;
    }
    return packed;
  }

  static void unpack(byte[] packed, int offset, int length, ByteWriter out) {
    byte[] target = out.room(2 * length);
    int start = out.size();
    for (int i = 0; i < length; i++) {
      PAIR.set(target, start + 2 * i, PAIRS[packed[offset + i] & 0xFF]);
    }
    out.advance(2 * length);
  }

  private static int value(char digit) {
    return digit < VALUES.length ? VALUES[digit] : -1;
  }
}

package quarry.meta.bench.data;

/** Hashing and fixed-width digits for generated names, without the cost of a formatter. */
public final class Text {
  private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

  private Text() {}

  /** A well-mixed hash of two numbers (the SplitMix64 finalizer). */
  public static long hash(long a, long b) {
    long z = (a + 1) * GOLDEN_GAMMA + Long.rotateLeft(b * 0xd1342543de82ef95L, 32);
    z = (z ^ (z >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }

  /** Appends the low {@code digits} hexadecimal digits, at most 16. */
  public static StringBuilder hex(StringBuilder out, long value, int digits) {
    for (int shift = 4 * (digits - 1); shift >= 0; shift -= 4) {
      out.append("0123456789abcdef".charAt((int) (value >>> shift) & 15));
    }
    return out;
  }

  /** Appends a number padded with zeros, so that text order is numeric order. */
  public static StringBuilder decimal(StringBuilder out, int value, int digits) {
    for (int limit = 10; --digits > 0; limit *= 10) {
      if (value < limit) {
        out.append('0');
      }
    }
    return out.append(value);
  }
}

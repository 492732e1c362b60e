package quarry.meta.listenerstore.run;

import java.util.Arrays;
import java.util.List;

/** Binary searches of ascending keys. */
public final class SortedKeys {
  private SortedKeys() {}

  /** Returns how many are at or below a key. */
  public static int countUpTo(byte[][] keys, byte[] key) {
    int low = 0;
    for (int high = keys.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(keys[middle], key) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns how many are below a key. */
  public static int countBelow(byte[][] keys, byte[] key) {
    int count = countUpTo(keys, key);
    return count > 0 && Arrays.equals(keys[count - 1], key) ? count - 1 : count;
  }

  /** Returns those strictly between two keys. */
  static List<byte[]> between(byte[][] keys, byte[] from, byte[] to) {
    int first = countUpTo(keys, from);
    return Arrays.asList(keys).subList(first, Math.max(first, countBelow(keys, to)));
  }
}

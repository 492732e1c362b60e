package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.Limits;

/**
 * Finds keys that cut a prefix into ranges of similar size, whatever the keys look like. Every
 * split is a key that the view has under the prefix, so it tells nothing of other buckets.
 */
final class PrefixSplits {
  /** A prefix with no more keys is read through, since a store's estimates are coarse. */
  private static final int COUNTED_KEYS = 4096;

  /** A split may be early by this fraction of a range. */
  private static final int TOLERANCE_DIVISOR = 16;

  /** Each step passes one place at which keys branch. It bounds the work on any keys. */
  private static final int MAX_STEPS = 16;

  private final StoreView rows;
  private final PrefixRange prefix;

  private PrefixSplits(StoreView rows, PrefixRange prefix) {
    this.rows = rows;
    this.prefix = prefix;
  }

  /** Returns fewer than {@code ranges} ascending scan positions. No range is empty. */
  static List<ByteString> of(StoreView rows, PrefixRange prefix, int ranges) {
    int parts = Math.clamp(Integer.toUnsignedLong(ranges), 1, Limits.PREFIX_RANGES);
    return parts == 1
        ? List.of()
        : new PrefixSplits(rows, prefix).find(parts).stream().map(PrefixRange::positionOf).toList();
  }

  /**
   * Cuts any range of stored keys into at most so many parts. Each cut is as little of the start of
   * a key as leaves the parts about the same.
   */
  static List<byte[]> shortKeys(StoreView rows, PrefixRange range, int parts) {
    PrefixSplits splits = new PrefixSplits(rows, range);
    long tolerance = splits.weightBelow(range.to()) / parts / TOLERANCE_DIVISOR;
    List<byte[]> cuts = new ArrayList<>();
    byte[] previous = range.from();
    for (byte[] key : splits.find(parts)) {
      int tooShort =
          highest(
              Arrays.mismatch(previous, key),
              key.length - 1,
              n -> rows.weigh(Arrays.copyOf(key, n), key) > tolerance);
      cuts.add(Arrays.copyOf(key, tooShort + 1));
      previous = key;
    }
    return cuts;
  }

  private NavigableSet<byte[]> find(int parts) {
    NavigableSet<byte[]> splits = new TreeSet<>(Arrays::compareUnsigned);
    byte[] first = keyFrom(prefix.from());
    if (first == null) {
      return splits;
    }
    int count = countKeys();
    long share = count <= COUNTED_KEYS ? 0 : weightBelow(prefix.to()) / parts;
    if (share == 0) {
      try (StoreCursor cursor = headsFrom(prefix.from())) {
        for (int place = 0, part = 1; part < parts && cursor.next(); place++) {
          for (; part < parts && part * count / parts == place; part++) {
            splits.add(cursor.copyKey());
          }
        }
      }
    } else {
      for (int part = 1; part < parts; part++) {
        splits.add(keyNear(part * share, share / TOLERANCE_DIVISOR, first));
      }
    }
    return splits.tailSet(first, false);
  }

  /** Stops at one more than {@link #COUNTED_KEYS}. It keeps none, since they can take megabytes. */
  private int countKeys() {
    int count = 0;
    try (StoreCursor cursor = headsFrom(prefix.from())) {
      while (count <= COUNTED_KEYS && cursor.next()) {
        count++;
      }
    }
    return count;
  }

  /**
   * Descends the keys as a trie. Each step finds how many bytes the wanted key shares with the key
   * in hand, then the wanted key's next byte, and takes the first key that starts that way.
   */
  private byte[] keyNear(long weight, long tolerance, byte[] firstKey) {
    byte[] key = firstKey;
    int known = Math.max(1, Arrays.mismatch(prefix.from(), prefix.to()));
    for (int step = 0; step < MAX_STEPS && weightBelow(key) < weight - tolerance; step++) {
      byte[] inHand = key;
      int shared =
          highest(
              Math.min(known, key.length),
              key.length,
              n -> weightBelow(Keys.afterPrefix(inHand, n)) > weight);
      int next = highest(0, 0xFE, value -> weightBelow(branch(inHand, shared, value)) <= weight);
      byte[] found = keyFrom(branch(key, shared, next));
      if (found == null || !Keys.isBelow(key, found)) {
        break;
      }
      key = found;
      known = shared + 1;
    }
    return key;
  }

  private static byte[] branch(byte[] key, int length, int nextByte) {
    byte[] branch = Arrays.copyOf(key, length + 1);
    branch[length] = (byte) nextByte;
    return branch;
  }

  /** Returns the highest number that passes a test which {@code low} is taken to pass. */
  private static int highest(int low, int high, IntPredicate passes) {
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (passes.test(middle)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private long weightBelow(byte[] key) {
    return Keys.isBelow(prefix.from(), key) ? rows.weigh(prefix.from(), key) : 0;
  }

  private byte @Nullable [] keyFrom(byte[] from) {
    if (!Keys.isBelow(from, prefix.to())) {
      return null;
    }
    try (StoreCursor cursor = headsFrom(from)) {
      return cursor.next() ? cursor.copyKey() : null;
    }
  }

  private StoreCursor headsFrom(byte[] from) {
    StoreCursor cursor = rows.cursor(from, prefix.to());
    cursor.wantOnlyHeads();
    return cursor;
  }
}

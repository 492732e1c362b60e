package quarry.meta.storage.rocks;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;

/**
 * Ranges that are known to hold no row. RocksDB steps over each deleted key until a compaction has
 * removed it, which takes a quarter of a second after a million deletes. Cursors jump over a gap
 * instead. Immutable; each view has the gaps that were true when it was made.
 */
final class Gaps {
  static final Gaps NONE = new Gaps(List.of());

  /**
   * No row lies at or after {@code start} and before {@code end}.
   *
   * @param deletes roughly how many deleted keys it covers
   * @param grownAt orders gaps by when they last grew
   */
  record Gap(byte[] start, byte[] end, long deletes, long grownAt) {}

  /** Ascending. No two touch. */
  private final List<Gap> gaps;

  private Gaps(List<Gap> gaps) {
    this.gaps = gaps;
  }

  List<Gap> all() {
    return gaps;
  }

  /** Returns the gap that holds {@code key}, or else the next one. */
  @Nullable Gap atOrAfter(byte[] key) {
    int position = firstEndingAbove(key);
    return position < gaps.size() ? gaps.get(position) : null;
  }

  boolean anyEndsAt(byte[] key) {
    int position = firstEndingAbove(key);
    return position > 0 && Arrays.equals(gaps.get(position - 1).end, key);
  }

  /** Adds a gap, merged with those that it touches. */
  Gaps with(Gap added) {
    List<Gap> result = new ArrayList<>();
    Gap merged = added;
    for (Gap gap : gaps) {
      if (Keys.isBelow(gap.end, added.start) || Keys.isBelow(added.end, gap.start)) {
        result.add(gap);
      } else {
        byte[] start = Keys.isBelow(gap.start, merged.start) ? gap.start : merged.start;
        merged =
            new Gap(
                start, Keys.max(gap.end, merged.end), gap.deletes + merged.deletes, added.grownAt);
      }
    }
    result.add(merged);
    result.sort(Comparator.comparing(Gap::start, Arrays::compareUnsigned));
    return new Gaps(result);
  }

  Gaps without(Gap removed) {
    List<Gap> result = new ArrayList<>(gaps);
    result.remove(removed);
    return new Gaps(result);
  }

  /** Cuts the gap, if any, in which a row has appeared. */
  Gaps withRow(byte[] key) {
    Gap gap = atOrAfter(key);
    if (gap == null || Keys.isBelow(key, gap.start)) {
      return this;
    }
    Gaps result = without(gap);
    long half = gap.deletes / 2;
    for (Gap part :
        List.of(
            new Gap(gap.start, key, half, gap.grownAt),
            new Gap(Keys.after(key), gap.end, half, gap.grownAt))) {
      result = half > 0 && Keys.isBelow(part.start, part.end) ? result.with(part) : result;
    }
    return result;
  }

  private int firstEndingAbove(byte[] key) {
    int low = 0;
    int high = gaps.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Keys.isBelow(key, gaps.get(middle).end)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}

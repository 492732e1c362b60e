package quarry.meta.ledgerview.mirror;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A few exact running sums, without allocation: each is a long that wraps and a count of wraps. */
final class Sums {
  private final long[] sumsThenWraps;

  Sums(int count) {
    sumsThenWraps = new long[2 * count];
  }

  void add(int position, long amount) {
    long before = sumsThenWraps[position];
    long after = before + amount;
    sumsThenWraps[position] = after;
    if (amount < 0 ? after > before : after < before) {
      sumsThenWraps[count() + position] += Long.signum(amount);
    }
  }

  boolean allZero() {
    return Arrays.stream(sumsThenWraps).allMatch(part -> part == 0);
  }

  List<Object> cells() {
    List<Object> cells = new ArrayList<>(count());
    for (int i = 0; i < count(); i++) {
      long sum = sumsThenWraps[i];
      long wraps = sumsThenWraps[count() + i];
      cells.add(
          wraps == 0
              ? (Object) sum
              : BigInteger.valueOf(wraps).shiftLeft(Long.SIZE).add(BigInteger.valueOf(sum)));
    }
    return cells;
  }

  private int count() {
    return sumsThenWraps.length / 2;
  }
}

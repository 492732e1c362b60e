package quarry.meta.simulation.world;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Seeded random choices. */
public final class Dice {
  private final SplittableRandom random;

  Dice(long seed) {
    this.random = new SplittableRandom(seed);
  }

  public boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Uniform, with both ends included. */
  public int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  /** Spread evenly over the orders of magnitude, so that small values are common. */
  public long scale(long least, long most) {
    int doublings = Long.SIZE - Long.numberOfLeadingZeros((most - 1) / least);
    long low = least << random.nextInt(Math.max(1, doublings));
    return random.nextLong(low, Math.min(most, 2 * low) + 1);
  }

  /** From zero to twice the mean. */
  public long around(long mean) {
    return random.nextLong(2 * mean + 1);
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** A generator for the code under test. */
  public RandomGenerator fork() {
    return random.split();
  }
}

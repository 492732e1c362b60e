package quarry.meta.bench.load;

import java.util.SplittableRandom;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Directory;

/** Chooses key numbers and other random values, for one thread. */
final class KeyPicker {
  private static final double ZIPF_EXPONENT = 0.99;

  private static final long PRIME = 2_654_435_761L;

  /** Tries to find a recent file among the keys that are read, which may be a twentieth. */
  private static final int RECENT_DRAWS = 1000;

  final SplittableRandom random;
  private final Dataset dataset;
  private final KeyShare share;
  private final long keys;
  private final long hottest;
  private final Workload.Skew skew;
  private final DiscreteSampler ranks;

  /** The seed decides which keys are hot, so all threads and shards of a run agree on that. */
  KeyPicker(
      Dataset dataset, KeyShare share, Workload.Skew skew, long seed, SplittableRandom random) {
    this.dataset = dataset;
    this.share = share;
    this.keys = share.size();
    this.skew = skew;
    this.random = random;
    hottest = Math.floorMod(seed, keys);
    ranks =
        RejectionInversionZipfSampler.of(
            random::nextLong, Math.clamp(keys, 1, Integer.MAX_VALUE), ZIPF_EXPONENT);
  }

  /** Permutes the numbers below {@code count}, unless it is a multiple of the prime. */
  static long scatter(long number, long count) {
    long low = Math.floorMod(number, 1 << 20) * PRIME % count;
    return (low + ((number >> 20) * PRIME % count << 20)) % count;
  }

  long popular() {
    return switch (skew) {
      case ZIPF, HALF_UNIFORM -> byRank();
      case RECENT -> recent();
      case UNIFORM -> uniform();
      case ONE_KEY -> 0;
    };
  }

  /** A key in a directory that gets a new file: any, or one in the newest tenth of its table. */
  long forNewFile() {
    return skew == Workload.Skew.RECENT
        ? dataset.fromEndOfBucket(uniform(), files -> random.nextLong(Math.ceilDiv(files, 10)))
        : uniform();
  }

  private long recent() {
    for (int draw = 0; draw < RECENT_DRAWS; draw++) {
      long key =
          dataset.fromEndOfBucket(
              byRank(), files -> (long) Math.pow((double) files, random.nextDouble()) - 1);
      if (share.contains(key)) {
        return key;
      }
    }
    return byRank();
  }

  private long byRank() {
    return share.key((hottest + scatter(ranks.sample() - 1, keys)) % keys);
  }

  /** A fifth of the mix's stats ignore popularity. */
  long forStat() {
    boolean isUniform =
        switch (skew) {
          case ZIPF -> random.nextInt(5) == 0;
          case HALF_UNIFORM -> random.nextBoolean();
          case RECENT, UNIFORM, ONE_KEY -> false;
        };
    return isUniform ? uniform() : popular();
  }

  long uniform() {
    return share.key(random.nextLong(keys));
  }

  boolean covers(Directory directory) {
    return share.contains(directory.firstKey());
  }
}

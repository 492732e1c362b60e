package quarry.meta.bench.load;

import java.util.SplittableRandom;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Directory;

/** Chooses key numbers and other random values, for one thread. */
final class KeyPicker {
  private static final double ZIPF_EXPONENT = 0.99;

  /** A prime above any key count, so multiplying by it scatters ranks over all keys. */
  private static final long SCATTER = 2_654_435_761L;

  final SplittableRandom random;
  private final Dataset dataset;
  private final KeyShare share;
  private final int keys;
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
    ranks = RejectionInversionZipfSampler.of(random::nextLong, keys, ZIPF_EXPONENT);
  }

  int popular() {
    return switch (skew) {
      case ZIPF -> byRank();
      case RECENT ->
          dataset.fromEndOfBucket(
              byRank(), files -> (int) Math.pow(files, random.nextDouble()) - 1);
      case UNIFORM -> uniform();
      case ONE_KEY -> 0;
    };
  }

  /** A key in a directory that gets a new file: any, or one in the newest tenth of its table. */
  int forNewFile() {
    return skew == Workload.Skew.RECENT
        ? dataset.fromEndOfBucket(uniform(), files -> random.nextInt(Math.ceilDiv(files, 10)))
        : uniform();
  }

  private int byRank() {
    return share.key((int) ((hottest + (ranks.sample() - 1) * SCATTER) % keys));
  }

  /** A fifth of the mix's stats ignore popularity. */
  int forStat() {
    return skew == Workload.Skew.ZIPF && random.nextInt(5) == 0 ? uniform() : popular();
  }

  int uniform() {
    return share.key(random.nextInt(keys));
  }

  boolean covers(Directory directory) {
    return share.contains(directory.firstKey());
  }
}

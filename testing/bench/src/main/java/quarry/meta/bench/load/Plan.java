package quarry.meta.bench.load;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import quarry.meta.bench.data.Dataset;

/**
 * What to run. Rates are per second, and totals over all shards.
 *
 * @param senders how many threads send reads
 * @param beginAt when the warm-up begins; null for as soon as possible
 * @param maxStalenessMs the bound that reads ask for; null for linearizable reads
 */
public record Plan(
    Workload workload,
    Dataset dataset,
    int reads,
    int writes,
    int warmUpSeconds,
    int seconds,
    long seed,
    Shard shard,
    int senders,
    @Nullable Instant beginAt,
    @Nullable Integer maxStalenessMs) {
  /** One of several processes that share a run, counted from 0. */
  public record Shard(int index, int count) {
    public static final Shard ONLY = new Shard(0, 1);

    public Shard {
      if (index < 0 || index >= count) {
        throw new IllegalArgumentException("a shard is K/N, with K from 0 to N-1");
      }
    }

    public static Shard parse(String text) {
      if (!text.matches("\\d{1,6}/\\d{1,6}")) {
        throw new IllegalArgumentException("a shard is K/N, such as 0/4");
      }
      String[] numbers = text.split("/", -1);
      return new Shard(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
    }

    /** Only its owner overwrites a loaded key, so the owner knows the key's current version. */
    boolean owns(long key) {
      return key % count == index;
    }
  }

  public Plan with(int rate, int newWarmUpSeconds, int newSeconds) {
    return new Plan(
        workload,
        dataset,
        rate,
        writes,
        newWarmUpSeconds,
        newSeconds,
        seed,
        shard,
        senders,
        beginAt,
        maxStalenessMs);
  }
}

package quarry.meta.bench.data;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * The keys that are loaded before a run, numbered from 0 and spread over buckets with Zipf(1.0)
 * sizes. Runs overwrite these keys but never remove them, so a dataset is loaded once and reused.
 * Bucket names carry the layout and the key count, so different datasets can share a cluster.
 * Immutable.
 */
public final class Dataset {
  /** Small datasets get fewer buckets, so that none is empty. */
  private static final int MEAN_KEYS_PER_BUCKET = 25;

  private final Layout layout;
  private final int keys;
  private final String bucketPrefix;
  private final List<String> buckets;

  /** The number of each bucket's first key, then the total. */
  private final int[] firstKey;

  /** The number of each bucket's first directory, then the total. */
  private final int[] firstDirectory;

  public Dataset(Layout layout, int keys) {
    if (keys < 1) {
      throw new IllegalArgumentException("a dataset needs at least one key");
    }
    this.layout = layout;
    this.keys = keys;
    int count = Math.clamp(keys / MEAN_KEYS_PER_BUCKET, 1, layout.maxBuckets);
    bucketPrefix = layout.name().toLowerCase(Locale.ROOT) + "-" + Integer.toString(keys, 36) + "-";
    buckets =
        IntStream.range(0, count)
            .mapToObj(b -> Text.decimal(new StringBuilder(bucketPrefix), b, 5).toString())
            .toList();
    firstKey = zipfBoundaries(keys, count);
    firstDirectory = new int[count + 1];
    for (int b = 0; b < count; b++) {
      firstDirectory[b + 1] = firstDirectory[b] + Math.ceilDiv(keysIn(b), layout.filesPerDirectory);
    }
  }

  private static int[] zipfBoundaries(int keys, int count) {
    double harmonic = 0;
    for (int rank = 1; rank <= count; rank++) {
      harmonic += 1.0 / rank;
    }
    int[] boundaries = new int[count + 1];
    double share = 0;
    for (int rank = 1; rank < count; rank++) {
      share += 1.0 / rank / harmonic;
      boundaries[rank] = (int) (share * keys);
    }
    boundaries[count] = keys;
    return boundaries;
  }

  public Layout layout() {
    return layout;
  }

  public int keys() {
    return keys;
  }

  public int directories() {
    return firstDirectory[buckets.size()];
  }

  public List<String> buckets() {
    return buckets;
  }

  /** What the names of this dataset's buckets, and no others, start with. */
  public String bucketPrefix() {
    return bucketPrefix;
  }

  /** The directory that holds a key. */
  public Directory directoryOf(int key) {
    int found = Arrays.binarySearch(firstKey, key);
    int bucket = found >= 0 ? found : -found - 2;
    return new Directory(this, bucket, (key - firstKey[bucket]) / layout.filesPerDirectory);
  }

  int keysIn(int bucket) {
    return firstKey[bucket + 1] - firstKey[bucket];
  }

  int firstKey(int bucket) {
    return firstKey[bucket];
  }

  int firstDirectory(int bucket) {
    return firstDirectory[bucket];
  }
}

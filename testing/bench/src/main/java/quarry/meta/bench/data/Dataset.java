package quarry.meta.bench.data;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * The keys that are loaded before a run, numbered from 0 and spread over buckets by their layout.
 * Runs overwrite these keys and put back any that they remove, so a dataset is loaded once and
 * reused. Bucket names carry the layout and the key count, so different datasets can share a
 * cluster. Immutable.
 */
public final class Dataset {
  private final Layout layout;
  private final long keys;
  private final String bucketPrefix;
  private final List<String> buckets;

  /** The number of each bucket's first key, then the total. */
  private final long[] firstKey;

  /** The number of each bucket's first directory, then the total. */
  private final int[] firstDirectory;

  public Dataset(Layout layout, long keys) {
    if (keys < 1 || keys > layout.maxKeys()) {
      throw new IllegalArgumentException(
          "this workload takes from 1 to " + layout.maxKeys() + " keys");
    }
    this.layout = layout;
    this.keys = keys;
    firstKey = layout.bucketBoundaries(keys);
    int count = firstKey.length - 1;
    bucketPrefix = layout.name().toLowerCase(Locale.ROOT) + "-" + Long.toString(keys, 36) + "-";
    int digits = Math.max(5, Integer.toString(count - 1).length());
    buckets =
        IntStream.range(0, count)
            .mapToObj(b -> new Name().append(bucketPrefix).decimal(b, digits).toString())
            .toList();
    firstDirectory = new int[count + 1];
    for (int b = 0; b < count; b++) {
      firstDirectory[b + 1] =
          firstDirectory[b] + (int) Math.ceilDiv(keysIn(b), layout.filesPerDirectory(b));
    }
  }

  public Layout layout() {
    return layout;
  }

  public long keys() {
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
  public Directory directoryOf(long key) {
    int bucket = bucketOf(key);
    return new Directory(
        this, bucket, (int) ((key - firstKey[bucket]) / layout.filesPerDirectory(bucket)));
  }

  /**
   * Another key of the same bucket, counted back from its last.
   *
   * @param age maps the bucket's count of keys to a number below that count
   */
  public long fromEndOfBucket(long key, LongUnaryOperator age) {
    int bucket = bucketOf(key);
    return firstKey[bucket + 1] - 1 - age.applyAsLong(keysIn(bucket));
  }

  private int bucketOf(long key) {
    int found = Arrays.binarySearch(firstKey, key);
    return found >= 0 ? found : -found - 2;
  }

  long keysIn(int bucket) {
    return firstKey[bucket + 1] - firstKey[bucket];
  }

  long firstKey(int bucket) {
    return firstKey[bucket];
  }

  int firstDirectory(int bucket) {
    return firstDirectory[bucket];
  }
}

package quarry.meta.faults.history;

import java.math.BigInteger;
import java.util.Map;

/**
 * A closed billing period.
 *
 * @param byteMs the rows of the run's buckets, by {@link #account}
 */
public record Period(
    long startMs,
    long endMs,
    long firstIndex,
    long lastIndex,
    boolean complete,
    Map<String, BigInteger> byteMs) {

  public static String account(String bucket, String storageClass) {
    return bucket + " " + storageClass;
  }
}

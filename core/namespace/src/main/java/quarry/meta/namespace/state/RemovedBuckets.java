package quarry.meta.namespace.state;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.protocol.wire.DeleteTracking;

/**
 * The names of removed buckets, so that an import does not take a later bucket of that name for
 * new, and the names of those that shared blobs, so that a later bucket is marked too.
 *
 * <p>Each is a Bloom filter of at most 64 KiB, kept in settings so that backups and archives carry
 * it. A false match only makes an import refuse rows, or marks a bucket needlessly. Each name lies
 * in one block, and a removal logs only that block.
 */
public final class RemovedBuckets {
  static final String PREFIX = "removed-buckets/";

  // Part of the stored format.
  private static final int BLOCK_NUMBER_BITS = 8;
  private static final int BIT_NUMBER_BITS = 11;
  private static final int BITS_PER_NAME = 5;

  /** The setting that holds {@link #sinceMs}. */
  public static final String SINCE = PREFIX + "since";

  /** Exists from the first entry that records the delete of an absent key. */
  public static final String ABSENT_DELETES = PREFIX + "absent-deletes";

  private static final String SHARED = PREFIX + "shared/";

  private RemovedBuckets() {}

  /**
   * Returns the time from which removals are recorded, or 0 if all are. Those below format level 3
   * left no trace, nor did buckets that a restore lost. It is empty until the cluster's first entry
   * of that level.
   */
  public static OptionalLong sinceMs(Settings settings) {
    ByteString since = settings.get(SINCE);
    return since == null
        ? OptionalLong.empty()
        : OptionalLong.of(Long.parseLong(since.toStringUtf8()));
  }

  public static Settings withSinceMs(Settings settings, long timeMs) {
    return settings.with(SINCE, ByteString.copyFromUtf8(Long.toString(timeMs)));
  }

  /** Returns what a new bucket of this name can claim of the deletes under that name. */
  public static DeleteTracking trackingOfNew(Settings settings, ByteString bucket) {
    OptionalLong since = sinceMs(settings);
    return since.isEmpty() || mayInclude(settings, bucket)
        ? DeleteTracking.getDefaultInstance()
        : DeleteTracking.newBuilder()
            .setState(DeleteTracking.State.NO_DELETES)
            .setSinceMs(since.getAsLong())
            .build();
  }

  public static boolean mayInclude(Settings settings, ByteString bucket) {
    return mayInclude(PREFIX, settings, bucket);
  }

  public static Settings with(Settings settings, ByteString bucket) {
    return with(PREFIX, settings, bucket);
  }

  public static boolean mayHaveShared(Settings settings, ByteString bucket) {
    return mayInclude(SHARED, settings, bucket);
  }

  public static boolean anyShared(Settings settings) {
    return !settings.under(SHARED).isEmpty();
  }

  public static Settings withShared(Settings settings, ByteString bucket) {
    return with(SHARED, settings, bucket);
  }

  private static boolean mayInclude(String filter, Settings settings, ByteString bucket) {
    long hash = hashOf(bucket);
    return bitsOf(hash).allMatch(block(filter, settings, hash)::get);
  }

  private static Settings with(String filter, Settings settings, ByteString bucket) {
    long hash = hashOf(bucket);
    BitSet block = block(filter, settings, hash);
    bitsOf(hash).forEach(block::set);
    return settings.with(blockName(filter, hash), ByteString.copyFrom(block.toByteArray()));
  }

  private static String blockName(String filter, long hash) {
    return filter + (hash >>> (Long.SIZE - BLOCK_NUMBER_BITS));
  }

  private static long hashOf(ByteString bucket) {
    return RowKey.hash(bucket.toByteArray(), bucket.size());
  }

  private static BitSet block(String filter, Settings settings, long hash) {
    ByteString stored = settings.get(blockName(filter, hash));
    return stored == null ? new BitSet() : BitSet.valueOf(stored.toByteArray());
  }

  private static IntStream bitsOf(long hash) {
    return IntStream.range(0, BITS_PER_NAME)
        .map(i -> (int) (hash >>> (i * BIT_NUMBER_BITS)) & ((1 << BIT_NUMBER_BITS) - 1));
  }
}

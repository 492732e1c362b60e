package quarry.meta.namespace;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.BucketConfigs;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.namespace.codec.RowCodec;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;

/**
 * Checks that loaded counts of blobs cover the loaded records, in any order. With a holder that no
 * count has, the leader would free a live blob.
 */
final class LoadedBlobs {
  /** By bucket: the sum of the hashes of its records' locations. */
  private final Map<ByteString, long[]> held = new HashMap<>();

  private final Set<ByteString> counting = new HashSet<>();

  /** The same sum by the counts, less what parts hold. */
  private long counted;

  // Most rows are of the same bucket as the one before. No key begins with a zero.
  private byte[] lastPrefix = {0};
  private long[] lastHeld = new long[1];

  void add(byte[] key, byte[] value) {
    RowKind kind = RowKind.of(key);
    if (kind.codec() instanceof RowCodec.Holder codec) {
      ByteString location = codec.location(value);
      if (!location.isEmpty()) {
        heldIn(key)[0] += BlobRows.countKey(location).hash();
      }
    } else if (kind == RowKind.PART) {
      ByteString location = PartRows.countedLocation(value);
      counted -= location.isEmpty() ? 0 : BlobRows.countKey(location).hash();
    } else if (kind == RowKind.BLOB_COUNT) {
      counted += new RowKey(key).hash() * BlobRows.decodeCount(value);
    } else if (kind == RowKind.BUCKET_CONFIG && BucketConfigs.decode(value).getCountBlobs()) {
      counting.add(Keys.bucketOf(key));
    }
  }

  void include(LoadedBlobs other) {
    other.held.forEach(
        (bucket, sum) -> held.computeIfAbsent(bucket, _ -> new long[1])[0] += sum[0]);
    counting.addAll(other.counting);
    counted += other.counted;
  }

  void requireExact() {
    if (counting.stream()
            .filter(held::containsKey)
            .mapToLong(bucket -> requireNonNull(held.get(bucket))[0])
            .sum()
        != counted) {
      throw new IllegalArgumentException(
          "the buckets with countBlobs came without the exact counts of their blobs; import them,"
              + " which counts");
    }
  }

  private long[] heldIn(byte[] key) {
    if (!Keys.startsWith(key, key.length, lastPrefix, lastPrefix.length)) {
      lastPrefix = Arrays.copyOf(key, Keys.nameOffset(key, key.length));
      lastHeld = held.computeIfAbsent(Keys.bucketOf(key), _ -> new long[1]);
    }
    return lastHeld;
  }
}

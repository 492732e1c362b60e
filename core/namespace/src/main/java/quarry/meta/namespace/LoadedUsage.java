package quarry.meta.namespace;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import quarry.meta.namespace.codec.Amount;
import quarry.meta.namespace.codec.BucketConfigs;
import quarry.meta.namespace.codec.BucketUsage;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowCodec;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.store.Row;

/**
 * Works out each bucket's {@link BucketUsage} from the rows of data that are loaded, in any order.
 */
final class LoadedUsage {
  private final SortedMap<ByteString, BucketUsage> buckets =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());

  // Most rows are of the same bucket as the one before. No key begins with a zero.
  private byte[] lastPrefix = {0};
  private Amount lastTotals = new Amount();

  void add(byte[] key, byte[] value) {
    RowKind kind = RowKind.of(key);
    if (kind.codec() instanceof RowCodec.Counted codec) {
      if (!Keys.startsWith(key, key.length, lastPrefix, lastPrefix.length)) {
        lastPrefix = Arrays.copyOf(key, Keys.nameOffset(key, key.length));
        lastTotals = usageOf(key).totals();
      }
      lastTotals.addChange(codec, null, value);
    } else if (kind == RowKind.BUCKET) {
      usageOf(key);
    } else if (kind == RowKind.BUCKET_CONFIG) {
      buckets.put(Keys.bucketOf(key), usageOf(key).withId(BucketConfigs.decode(value).getId()));
    }
  }

  void include(LoadedUsage other) {
    other.buckets.forEach(
        (name, theirs) -> {
          BucketUsage mine = buckets.computeIfAbsent(name, _ -> BucketUsage.ofNewBucket(0));
          mine.totals().add(theirs.totals());
          buckets.put(name, mine.withId(Math.max(mine.id(), theirs.id())));
        });
  }

  long highestId() {
    return buckets.values().stream().mapToLong(BucketUsage::id).max().orElse(0);
  }

  /** Gives out the rows, with new ids above {@code serial} where needed. Returns the last used. */
  long finish(long serial, Consumer<Row> rows) {
    for (Map.Entry<ByteString, BucketUsage> bucket : buckets.entrySet()) {
      BucketUsage usage = bucket.getValue();
      usage = usage.id() == 0 ? usage.withId(++serial) : usage;
      rows.accept(new Row(BucketUsage.key(bucket.getKey()).bytes(), usage.encode()));
    }
    return serial;
  }

  private BucketUsage usageOf(byte[] key) {
    return buckets.computeIfAbsent(Keys.bucketOf(key), _ -> BucketUsage.ofNewBucket(0));
  }
}

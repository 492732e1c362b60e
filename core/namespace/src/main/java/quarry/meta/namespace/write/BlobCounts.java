package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowCodec;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;

/**
 * Works out what one write does to shared blobs. It goes by the rows that the write changes, so no
 * kind of write can forget to count. The counts commit with those rows, or not at all.
 */
final class BlobCounts {
  /** What the write does to one location. */
  private static final class Tally {
    long gained;
    int lastDrop;

    void drop(int position) {
      gained--;
      lastDrop = position;
    }
  }

  // Both by position among the write's changes.
  private final BitSet shared = new BitSet();
  private final Map<Integer, List<ByteString>> freed = new HashMap<>();

  private BlobCounts() {}

  /** Adds the new counts to the transaction. The accounts must have admitted its changes. */
  static BlobCounts of(List<Effect> changes, BucketAccounts accounts, Transaction txn) {
    BlobCounts counts = new BlobCounts();
    Set<ByteString> newlyMarked =
        changes.stream()
            .map(Effect::key)
            .filter(key -> key.kind() == RowKind.OBJECT_MODEL_MARK)
            .map(key -> Keys.bucketOf(key.bytes()))
            .collect(Collectors.toSet());
    Map<RowKey, Tally> tallies = new LinkedHashMap<>();
    for (int i = 0; i < changes.size(); i++) {
      Effect change = changes.get(i);
      if (change.key().kind().codec() instanceof RowCodec.Holder codec) {
        BucketAccount account = accounts.of(change.key());
        counts.shared.set(i, account.isMarked || newlyMarked.contains(account.name));
        if (account.countsBlobs) {
          int position = i;
          tally(codec, change.before(), tallies).ifPresent(tally -> tally.drop(position));
          tally(codec, change.after(), tallies).ifPresent(tally -> tally.gained++);
        }
      }
    }
    // A rename or a patch keeps its blob, and so need not read its count.
    tallies.values().removeIf(tally -> tally.gained == 0);
    txn.load(tallies.keySet());
    tallies.forEach((row, tally) -> counts.write(row, tally, txn));
    return counts;
  }

  boolean isShared(int change) {
    return shared.get(change);
  }

  List<ByteString> frees(int change) {
    return freed.getOrDefault(change, List.of());
  }

  int freedBytes() {
    return freed.values().stream().flatMap(List::stream).mapToInt(ByteString::size).sum();
  }

  /** Returns the position of the first shared change, or -1. */
  int firstShared() {
    return shared.nextSetBit(0);
  }

  private static Optional<Tally> tally(
      RowCodec.Holder codec, byte @Nullable [] value, Map<RowKey, Tally> tallies) {
    return Optional.ofNullable(value)
        .map(codec::location)
        .filter(location -> !location.isEmpty())
        .map(location -> tallies.computeIfAbsent(BlobRows.countKey(location), _ -> new Tally()));
  }

  private void write(RowKey row, Tally tally, Transaction txn) {
    long holders = BlobRows.decodeCount(txn.get(row)) + tally.gained;
    if (holders > 0) {
      txn.put(row, BlobRows.encodeCount(holders));
    } else {
      txn.delete(row);
      // Below zero a count was lost, and a leak is the lesser harm.
      if (holders == 0) {
        freed.computeIfAbsent(tally.lastDrop, _ -> new ArrayList<>()).add(BlobRows.locationOf(row));
      }
    }
  }
}

package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * The keys whose writes would drop a counted blob. They wait for the import's other writes, which
 * may give that blob a new holder, as the two rows of a rename do. Thread-safe.
 */
final class HeldBack {
  /** Enough for about 100,000 plain keys. */
  private static final long MAX_BYTES = 64 << 20;

  /** About what the objects of a decoded part or entry take. A row counts as three. */
  private static final int ITEM_BYTES = 150;

  /** Keys to be written in one step. */
  record Batch(String bucket, List<KeyRows> keys) {}

  /** A key, with the blobs that it has and is to have. */
  record Change(String bucket, KeyRows key, List<ByteString> before, List<ByteString> after) {}

  private final List<Change> changes = new ArrayList<>();
  private long bytes;

  synchronized void add(Change change) {
    changes.add(change);
    change.before.forEach(blob -> bytes += ITEM_BYTES + blob.size());
    for (Row row : change.key.rows()) {
      ObjectRecord record = row.state().record();
      long items = 3L + record.getUserMetadataCount() + record.getPartListCount();
      bytes += items * ITEM_BYTES + record.getSerializedSize();
    }
  }

  synchronized boolean isEmpty() {
    return changes.isEmpty();
  }

  synchronized boolean isFull() {
    return bytes >= MAX_BYTES;
  }

  /**
   * Hands over all keys, in batches that must be written in order. A blob's new holder comes no
   * later than its old one, and keys that swap blobs share a batch.
   */
  synchronized List<Batch> take() {
    // No write waits for one that takes no blob.
    changes.sort(Comparator.comparing(change -> change.after.isEmpty()));
    Map<ByteString, Deque<Integer>> takers = new HashMap<>();
    for (int i = 0; i < changes.size(); i++) {
      for (ByteString blob : changes.get(i).after) {
        takers.computeIfAbsent(blob, _ -> new ArrayDeque<>(1)).add(i);
      }
    }
    List<Batch> batches = new ArrayList<>();
    BitSet seen = new BitSet();
    for (int i = 0; i < changes.size(); i = seen.nextClearBit(i)) {
      List<Change> chain = chainTo(i, takers, seen);
      int room = chain.size();
      for (Change change : chain) {
        if (batches.isEmpty()
            || !batches.getLast().bucket.equals(change.bucket)
            || batches.getLast().keys.size() + room > Limits.BATCH_KEYS) {
          batches.add(new Batch(change.bucket, new ArrayList<>()));
        }
        batches.getLast().keys.add(change.key);
        room = 1;
      }
    }
    changes.clear();
    bytes = 0;
    return batches;
  }

  /** Returns a change behind all those, not yet seen, that it must wait for. */
  private synchronized List<Change> chainTo(
      int last, Map<ByteString, Deque<Integer>> takers, BitSet seen) {
    List<Change> chain = new ArrayList<>();
    Deque<Integer> path = new ArrayDeque<>(List.of(last));
    seen.set(last);
    while (!path.isEmpty()) {
      Integer taker = null;
      for (ByteString blob : changes.get(path.getFirst()).before) {
        Deque<Integer> waiting = takers.get(blob);
        taker = taker == null && waiting != null ? waiting.poll() : taker;
      }
      if (taker == null) {
        chain.add(changes.get(path.pop()));
      } else if (!seen.get(taker)) {
        seen.set(taker);
        path.push(taker);
      }
    }
    return chain;
  }
}

package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * The keys whose writes wait for the import's others. One that would drop a counted blob waits
 * since another may give that blob a new holder, as the two rows of a rename do. One that a quota
 * has refused waits since another may make room. Thread-safe.
 */
final class HeldBack {
  /** Enough for about 100,000 plain keys. */
  private static final long MAX_BYTES = 64 << 20;

  /** About what the objects of a decoded part or entry take. A row counts as three. */
  private static final int ITEM_BYTES = 150;

  /**
   * Keys to be written in one step, by bucket.
   *
   * @param isSwap whether no order of them keeps every blob held, so that they cannot be split.
   *     Only such a batch has more than one bucket
   */
  record Batch(Map<String, List<KeyRows>> keys, boolean isSwap) {
    int size() {
      return keys.values().stream().mapToInt(List::size).sum();
    }
  }

  /** The order of writes that no blob links. */
  enum Turn {
    MAKES_ROOM,
    REPLACES,
    /** Not all of its blobs are known, so it waits for as many writes as it can. */
    DROPS_PARTS,
    NEEDS_ROOM
  }

  /**
   * A key, with its version, or 0 if that is not known, and the blobs that it has and is to have.
   */
  record Change(
      String bucket,
      KeyRows key,
      long version,
      Turn turn,
      List<ByteString> before,
      List<ByteString> after) {
    static Change of(String bucket, KeyRows key, long version, KeyState stored, KeyState next) {
      boolean shrinks = next.deleted() || next.record().getSize() < stored.record().getSize();
      Turn turn =
          stored.record().getPartCount() == 0
              ? (shrinks ? Turn.MAKES_ROOM : Turn.REPLACES)
              : (next.hasBlobs() ? Turn.REPLACES : Turn.DROPS_PARTS);
      return new Change(bucket, key, version, turn, stored.blobs(), next.blobs());
    }

    /** For a key of a batch that a quota has refused. It drops no counted blob. */
    static Change overQuota(String bucket, KeyRows key) {
      Turn turn = key.newest().state().deleted() ? Turn.MAKES_ROOM : Turn.NEEDS_ROOM;
      List<ByteString> named =
          key.rows().stream().flatMap(row -> row.state().blobs().stream()).toList();
      return new Change(bucket, key, 0, turn, List.of(), named);
    }
  }

  /** Changes in the order in which they can be written, unless they form a cycle. */
  private record Chain(List<Change> changes, boolean hasCycle) {}

  private final List<Change> changes = new ArrayList<>();
  private final Set<String> losingBlobs = new TreeSet<>();
  private long bytes;

  synchronized void add(Change change) {
    changes.add(change);
    if (!change.before.isEmpty()) {
      losingBlobs.add(change.bucket);
    }
    change.before.forEach(blob -> bytes += ITEM_BYTES + blob.size());
    for (Row row : change.key.rows()) {
      ObjectRecord record = row.state().record();
      long items = 3L + record.getUserMetadataCount() + record.getPartListCount();
      bytes += items * ITEM_BYTES + record.getSerializedSize();
    }
  }

  /** The buckets in which any key so far was to lose a counted blob. */
  synchronized List<String> bucketsLosingBlobs() {
    return List.copyOf(losingBlobs);
  }

  synchronized List<Change> waiting() {
    return List.copyOf(changes);
  }

  /** Hands over the keys of a bucket that is to take no more rows. */
  synchronized List<KeyRows> takeOf(String bucket) {
    List<KeyRows> keys =
        changes.stream().filter(each -> each.bucket.equals(bucket)).map(Change::key).toList();
    changes.removeIf(each -> each.bucket.equals(bucket));
    return keys;
  }

  synchronized boolean has(String bucket, ByteString key) {
    return changes.stream()
        .anyMatch(each -> each.bucket.equals(bucket) && each.key.key().equals(key));
  }

  synchronized boolean isFull() {
    return bytes >= MAX_BYTES;
  }

  /**
   * Hands over all keys, in batches that must be written in order. A blob's new holder comes no
   * later than its old one, and keys that swap blobs share a batch.
   */
  synchronized List<Batch> take() {
    changes.sort(Comparator.comparing(Change::turn));
    Map<ByteString, Deque<Integer>> takers = new HashMap<>();
    for (int i = 0; i < changes.size(); i++) {
      for (ByteString blob : changes.get(i).after) {
        takers.computeIfAbsent(blob, _ -> new ArrayDeque<>(1)).add(i);
      }
    }
    List<Batch> batches = new ArrayList<>();
    BitSet seen = new BitSet();
    // Those that wait for nothing make room for the chains.
    for (int i = 0; i < changes.size() && changes.get(i).turn == Turn.MAKES_ROOM; i++) {
      if (changes.get(i).before.stream().noneMatch(takers::containsKey)) {
        append(chainTo(i, takers, seen), batches);
      }
    }
    for (int i = seen.nextClearBit(0); i < changes.size(); i = seen.nextClearBit(i)) {
      append(chainTo(i, takers, seen), batches);
    }
    changes.clear();
    bytes = 0;
    return batches;
  }

  private static void append(Chain chain, List<Batch> batches) {
    if (chain.hasCycle) {
      batches.add(new Batch(new HashMap<>(), true));
    }
    int room = chain.changes.size();
    for (Change change : chain.changes) {
      if (!chain.hasCycle
          && (batches.isEmpty()
              || batches.getLast().isSwap
              || !batches.getLast().keys.containsKey(change.bucket)
              || batches.getLast().size() + room > Limits.BATCH_KEYS)) {
        batches.add(new Batch(new HashMap<>(), false));
      }
      batches.getLast().keys.computeIfAbsent(change.bucket, _ -> new ArrayList<>()).add(change.key);
      room = 1;
    }
  }

  /** Returns a change behind all those, not yet seen, that it must wait for. */
  private synchronized Chain chainTo(
      int last, Map<ByteString, Deque<Integer>> takers, BitSet seen) {
    List<Change> chain = new ArrayList<>();
    boolean hasCycle = false;
    SequencedSet<Integer> path = new LinkedHashSet<>(List.of(last));
    seen.set(last);
    while (!path.isEmpty()) {
      Integer taker = null;
      for (ByteString blob : changes.get(path.getLast()).before) {
        Deque<Integer> waiting = takers.get(blob);
        taker = taker == null && waiting != null ? waiting.poll() : taker;
      }
      if (taker == null) {
        chain.add(changes.get(path.removeLast()));
      } else if (!seen.get(taker)) {
        seen.set(taker);
        path.add(taker);
      } else {
        hasCycle |= path.contains(taker) && !taker.equals(path.getLast());
      }
    }
    return new Chain(chain, hasCycle);
  }
}

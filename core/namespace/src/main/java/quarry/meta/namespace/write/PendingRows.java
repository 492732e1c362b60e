package quarry.meta.namespace.write;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.RowKey;

/**
 * The newest decided value of each row whose change some undecided write may not have read. A
 * change stays here until it is applied and every read that began before that has been decided.
 * Otherwise two puts with {@code ifAbsent} could both succeed.
 *
 * <p>Effects retire in the order that they came. So they lie in a list that is consumed from the
 * front, retiring one does not touch the hash table, and both are rebuilt when the list is used up.
 */
final class PendingRows {
  private static final int MIN_EFFECTS = 1024;

  /**
   * After a rebuild the list has room for up to this many times what it holds, and over half that.
   */
  private static final int HEADROOM = 4;

  private static final long HASH_MASK = -1L << Integer.SIZE;

  // Those from `first` to below `end` are pending, oldest first.
  private @Nullable Effect[] effects = new Effect[MIN_EFFECTS];
  private long[] hashes = new long[MIN_EFFECTS];
  private int first;
  private int end;

  /** At most half full. A slot is 0, or half of a key's hash above its newest position plus 1. */
  private long[] slots = new long[2 * MIN_EFFECTS];

  /** What the oldest {@link #sortedCount} effects leave. Only a read of a range extends it. */
  private final NavigableMap<RowKey, byte[]> sorted = new TreeMap<>();

  private int sortedCount;

  /** Keeps the compiler from dropping the loads of {@link #prefetch}. */
  @SuppressWarnings("unused")
  private long touched;

  /** Brings the slots of many keys into the processor's cache together, which is faster. */
  void prefetch(List<RowKey> keys) {
    long sum = 0;
    for (RowKey key : keys) {
      sum += slots[(int) key.hash() & (slots.length - 1)];
    }
    touched = sum;
  }

  /** Returns the row's value for the next decision, given what was read from the store. */
  byte @Nullable [] current(RowKey key, byte @Nullable [] stored) {
    Effect effect = latest(key);
    return effect == null ? stored : effect.after();
  }

  /** Returns whether the row's newest decided change deletes it. */
  boolean isDeleted(RowKey key) {
    Effect effect = latest(key);
    return effect != null && effect.after() == null;
  }

  /** Returns a view of the pending values in a range, which lasts until the next change. */
  NavigableMap<RowKey, byte[]> liveIn(KeyRange keys) {
    for (; sortedCount < end - first; sortedCount++) {
      Effect effect = effectAt(first + sortedCount);
      sorted.compute(effect.key(), (_, _) -> effect.after());
    }
    return sorted.subMap(keys.from(), true, keys.to(), false);
  }

  void add(Effect effect) {
    if (end == effects.length) {
      rebuild();
    }
    effects[end] = effect;
    hashes[end] = effect.key().hash();
    index(end++);
  }

  /** Forgets the oldest effects. */
  void retire(int count) {
    for (int position = first; sortedCount > 0 && position < first + count; position++) {
      RowKey key = effectAt(position).key();
      if (position(slots[find(hashes[position], key)]) == position) {
        sorted.remove(key);
      }
      sortedCount--;
    }
    if (sortedCount == 0) {
      sorted.clear(); // Of values that later effects have replaced.
    }
    Arrays.fill(effects, first, first + count, null);
    first += count;
  }

  private @Nullable Effect latest(RowKey key) {
    long slot = slots[find(key.hash(), key)];
    return slot == 0 ? null : effectAt(position(slot));
  }

  private void index(int position) {
    long hash = hashes[position];
    slots[find(hash, effectAt(position).key())] = (hash & HASH_MASK) | (position + 1);
  }

  /** Returns the slot of a key's pending effect, or else an empty one. */
  private int find(long hash, RowKey key) {
    int mask = slots.length - 1;
    for (int i = (int) hash & mask; ; i = (i + 1) & mask) {
      long slot = slots[i];
      if (slot == 0
          || (((slot ^ hash) & HASH_MASK) == 0
              && position(slot) >= first
              && effectAt(position(slot)).key().equals(key))) {
        return i;
      }
    }
  }

  private void rebuild() {
    int count = end - first;
    int length = Math.max(MIN_EFFECTS, Integer.highestOneBit(count * HEADROOM));
    effects = Arrays.copyOfRange(effects, first, first + length);
    hashes = Arrays.copyOfRange(hashes, first, first + length);
    slots = new long[2 * length];
    first = 0;
    for (end = 0; end < count; end++) {
      index(end);
    }
  }

  private Effect effectAt(int position) {
    return requireNonNull(effects[position]);
  }

  /** Negative for an empty slot. */
  private static int position(long slot) {
    return (int) slot - 1;
  }
}

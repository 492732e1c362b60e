package quarry.meta.listenerstore.buffer;

import java.util.Arrays;
import java.util.List;
import quarry.meta.listenerstore.run.Entries;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.namespace.store.buffer.RowArena;

/**
 * A write buffer's keys in order, in leaves that know their {@link Entries#weight}. Keys are only
 * ever added, so a view tells its own by their versions. One thread writes, and locks only to
 * change something; readers lock for a search.
 *
 * <p>An entry is a key's address, with its prior in the two low bits.
 */
final class KeyOrder {
  static final int LEAF_KEYS = 128;

  private static final int PRIOR_MASK = 3;
  private static final List<Prior> PRIORS = List.of(Prior.values());

  private final RowArena arena;

  private int[][] leaves = {new int[LEAF_KEYS]};
  private int[] sizes = {0};
  private int[] weights = {0};

  /**
   * Each leaf's first key, so that a search need not visit the leaves. That of leaf 0 is unused.
   */
  private int[] firstKeys = {0};

  private int leafCount = 1;

  /** The leaf of the last change, which keys that arrive in order mostly share. */
  private int lastLeaf;

  private boolean isRepeating;

  /** Every change of a weight: the key's address, plus 1 if it rose. Older views undo them. */
  private int[] changes = new int[LEAF_KEYS];

  private volatile int changeCount;

  KeyOrder(RowArena arena) {
    this.arena = arena;
  }

  static int keyOf(int entry) {
    return entry & ~PRIOR_MASK;
  }

  static Prior priorOf(int entry) {
    return PRIORS.get(entry & PRIOR_MASK);
  }

  int changeCount() {
    return changeCount;
  }

  /** Adds a key that has just got its first version. */
  void add(byte[] key, int address, Prior prior, int weight) {
    int leaf = leafToChange(key);
    if (sizes[leaf] == LEAF_KEYS) {
      split(leaf);
      leaf = leafOf(key);
    }
    int at = countBelow(leaf, key);
    synchronized (this) {
      System.arraycopy(leaves[leaf], at, leaves[leaf], at + 1, sizes[leaf]++ - at);
      leaves[leaf][at] = address | PRIORS.indexOf(prior);
      note(leaf, address, weight);
    }
  }

  /** Notes that a known key has been deleted (-1) or put again (1). */
  void reweigh(byte[] key, int address, int change) {
    int leaf = leafToChange(key);
    synchronized (this) {
      note(leaf, address, change);
    }
  }

  /** Copies entries at or after a key, up to the end of one leaf. Returns how many. */
  synchronized int copyFrom(byte[] key, int[] into) {
    int leaf = leafOf(key);
    int at = countBelow(leaf, key);
    if (at == sizes[leaf] && leaf + 1 < leafCount) {
      leaf++;
      at = 0;
    }
    int count = Math.min(into.length, sizes[leaf] - at);
    System.arraycopy(leaves[leaf], at, into, 0, count);
    return count;
  }

  /** Returns the weight below a key, as it was at an {@link RowArena#end} and a change count. */
  long weightBelow(byte[] key, int end, int changesThen) {
    long weight = 0;
    int leaf;
    int leafStart;
    int[] log;
    int changesNow;
    synchronized (this) {
      leaf = leafOf(key);
      for (int i = 0; i < leaf; i++) {
        weight += weights[i];
      }
      weight += weigh(leaves[leaf], countBelow(leaf, key), end);
      leafStart = firstKeys[leaf];
      log = changes;
      changesNow = changeCount;
    }
    for (int i = changesThen; leaf > 0 && i < changesNow; i++) {
      if (arena.compare(keyOf(log[i]), leafStart) < 0) {
        weight -= (log[i] & 1) == 0 ? -1 : 1;
      }
    }
    return weight;
  }

  /** Returns the addresses of the leaves' first keys that lie strictly between two keys. */
  synchronized int[] firstKeysBetween(byte[] from, byte[] to) {
    int first = leafOf(from) + 1;
    int last = leafOf(to);
    boolean atEnd = last > 0 && arena.compare(firstKeys[last], to) == 0;
    return Arrays.copyOfRange(firstKeys, first, Math.max(first, atEnd ? last : last + 1));
  }

  private int leafToChange(byte[] key) {
    int leaf = isRepeating && covers(lastLeaf, key) ? lastLeaf : leafOf(key);
    isRepeating = leaf == lastLeaf;
    lastLeaf = leaf;
    return leaf;
  }

  private boolean covers(int leaf, byte[] key) {
    return (leaf == 0 || arena.compare(firstKeys[leaf], key) <= 0)
        && (leaf + 1 == leafCount || arena.compare(firstKeys[leaf + 1], key) > 0);
  }

  private int leafOf(byte[] key) {
    int low = 1;
    for (int high = leafCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (arena.compare(firstKeys[middle], key) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  private int countBelow(int leaf, byte[] key) {
    int[] entries = leaves[leaf];
    int low = 0;
    for (int high = sizes[leaf]; low < high; ) {
      int middle = (low + high) >>> 1;
      if (arena.compare(keyOf(entries[middle]), key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void note(int leaf, int address, int change) {
    if (change != 0) {
      weights[leaf] += change;
      int count = changeCount;
      changes = count < changes.length ? changes : Arrays.copyOf(changes, 2 * count);
      changes[count] = address | (change > 0 ? 1 : 0);
      changeCount = count + 1;
    }
  }

  private void split(int leaf) {
    int half = LEAF_KEYS / 2;
    int[] upper = Arrays.copyOfRange(leaves[leaf], half, half + LEAF_KEYS);
    int upperWeight = weigh(upper, half, arena.end());
    int added = leaf + 1;
    synchronized (this) {
      if (leafCount == leaves.length) {
        leaves = Arrays.copyOf(leaves, 2 * leafCount);
        sizes = Arrays.copyOf(sizes, 2 * leafCount);
        weights = Arrays.copyOf(weights, 2 * leafCount);
        firstKeys = Arrays.copyOf(firstKeys, 2 * leafCount);
      }
      for (Object array : List.<Object>of(leaves, sizes, weights, firstKeys)) {
        System.arraycopy(array, added, array, added + 1, leafCount - added);
      }
      leafCount++;
      leaves[added] = upper;
      firstKeys[added] = keyOf(upper[0]);
      sizes[leaf] = half;
      sizes[added] = half;
      weights[leaf] -= upperWeight;
      weights[added] = upperWeight;
    }
  }

  private int weigh(int[] entries, int count, int end) {
    int weight = 0;
    for (int i = 0; i < count; i++) {
      int version = arena.versionBelow(keyOf(entries[i]), end);
      if (version != RowArena.NONE) {
        weight += Entries.weight(arena.isDelete(version), priorOf(entries[i]));
      }
    }
    return weight;
  }
}

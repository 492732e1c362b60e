package quarry.meta.listenerstore.buffer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import quarry.meta.listenerstore.run.Entries;
import quarry.meta.listenerstore.run.SortedKeys;
import quarry.meta.namespace.codec.Keys;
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
  private static final int PRIOR_MASK = 3;
  private static final List<Prior> PRIORS = List.of(Prior.values());

  /** Leaves that may be added before {@link #directory} is built again, as a share of them all. */
  private static final int NEW_LEAF_SHARE = 16;

  private final RowArena arena;
  private final List<Leaf> leaves = new ArrayList<>();
  private int[] weights = {0};

  /** The starts of the leaves that there were lately, and those leaves' positions now. */
  private SortedKeys directory = new SortedKeys(List.of(new byte[0]));

  private int[] positions = {0, 1};

  /** Every change of a weight: the key's address, plus 1 if it rose. Older views undo them. */
  private int[] changes = new int[Leaf.CAPACITY];

  private volatile int changeCount;

  KeyOrder(RowArena arena) {
    this.arena = arena;
    leaves.add(new Leaf(arena, new byte[0]));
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
    int position = leafOf(key);
    if (leaves.get(position).size() == Leaf.CAPACITY) {
      split(position);
      position = leafOf(key);
    }
    Leaf leaf = leaves.get(position);
    int at = leaf.countBelow(key);
    synchronized (this) {
      leaf.insert(at, key, address | PRIORS.indexOf(prior));
      note(position, address, weight);
    }
  }

  /** Notes that a known key has been deleted (-1) or put again (1). */
  void reweigh(byte[] key, int address, int change) {
    int position = leafOf(key);
    synchronized (this) {
      note(position, address, change);
    }
  }

  /** Copies entries at or after a key, up to the end of one leaf. Returns how many. */
  synchronized int copyFrom(byte[] key, int[] into) {
    int position = leafOf(key);
    Leaf leaf = leaves.get(position);
    int at = leaf.countBelow(key);
    if (at == leaf.size() && position + 1 < leaves.size()) {
      leaf = leaves.get(position + 1);
      at = 0;
    }
    int count = Math.min(into.length, leaf.size() - at);
    for (int i = 0; i < count; i++) {
      into[i] = leaf.entry(at + i);
    }
    return count;
  }

  /** Returns the weight below a key, as it was at an {@link RowArena#end} and a change count. */
  long weightBelow(byte[] key, int end, int changesThen) {
    long weight;
    Leaf leaf;
    int[] log;
    int changesNow;
    synchronized (this) {
      int position = leafOf(key);
      leaf = leaves.get(position);
      weight = weigh(leaf, leaf.countBelow(key), end);
      // No stream, here or below: the first list behind deletes would wait for it to be linked.
      for (int i = 0; i < position; i++) {
        weight += weights[i];
      }
      log = changes;
      changesNow = changeCount;
    }
    for (int i = changesThen; i < changesNow; i++) {
      if (arena.compare(keyOf(log[i]), leaf.start) < 0) {
        weight -= (log[i] & 1) == 0 ? -1 : 1;
      }
    }
    return weight;
  }

  /** Returns the starts of the leaves that lie strictly between two keys. */
  synchronized List<byte[]> startsBetween(byte[] from, byte[] to) {
    int first = leafOf(from) + 1;
    int last = leafOf(to);
    int end = Arrays.equals(leaves.get(last).start, to) ? last : last + 1;
    List<byte[]> starts = new ArrayList<>();
    for (int i = first; i < end; i++) {
      starts.add(leaves.get(i).start);
    }
    return starts;
  }

  private int leafOf(byte[] key) {
    int known = directory.countUpTo(key);
    int low = positions[known - 1] + 1;
    for (int high = positions[known]; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Keys.isBelow(key, leaves.get(middle).start)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low - 1;
  }

  private void note(int position, int address, int change) {
    if (change != 0) {
      weights[position] += change;
      int count = changeCount;
      if (count == changes.length) {
        changes = Arrays.copyOf(changes, 2 * count);
      }
      changes[count] = address | (change > 0 ? 1 : 0);
      changeCount = count + 1;
    }
  }

  private void split(int position) {
    Leaf leaf = leaves.get(position);
    int lowerWeight = weigh(leaf, Leaf.CAPACITY / 2, arena.end());
    int added = position + 1;
    int count = leaves.size();
    synchronized (this) {
      leaves.add(added, leaf.split(added == count ? null : leaves.get(added).start));
      weights = count < weights.length ? weights : Arrays.copyOf(weights, 2 * count);
      System.arraycopy(weights, position, weights, added, count - position);
      weights[position] = lowerWeight;
      weights[added] -= lowerWeight;
      for (int i = directory.countUpTo(leaf.start); i < positions.length; i++) {
        positions[i]++;
      }
    }
    if (leaves.size() - directory.size() > leaves.size() / NEW_LEAF_SHARE) {
      SortedKeys all = new SortedKeys(leaves.stream().map(each -> each.start).toList());
      int[] inPlace = IntStream.rangeClosed(0, all.size()).toArray();
      synchronized (this) {
        directory = all;
        positions = inPlace;
      }
    }
  }

  private int weigh(Leaf leaf, int count, int end) {
    int weight = 0;
    for (int i = 0; i < count; i++) {
      int version = arena.versionBelow(keyOf(leaf.entry(i)), end);
      if (version != RowArena.NONE) {
        weight += Entries.weight(arena.isDelete(version), priorOf(leaf.entry(i)));
      }
    }
    return weight;
  }
}

package quarry.meta.listenerstore.buffer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import quarry.meta.listenerstore.run.Buffered;
import quarry.meta.listenerstore.run.Entries;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.namespace.store.buffer.RowArena;

/**
 * A write buffer's keys in order: a B+-tree of {@link Nodes} and {@link Branches} that know their
 * {@link Entries#weight}. Keys are only ever added, so a view tells its own by their versions. One
 * thread writes, and locks only to change something; readers lock for a search.
 *
 * <p>The first key is an empty one without versions. In a leaf, an entry's spare bits hold the
 * key's prior, and whether it is now deleted.
 */
final class KeyOrder {
  private static final List<Prior> PRIORS = List.of(Prior.values());
  private static final int BATCH = RowArena.FETCHED_TOGETHER;
  private static final long VOID = Nodes.OWNERS_BIT | PRIORS.indexOf(Prior.ABSENT);

  /** Some entries of one leaf. */
  static final class Slice {
    final long[] entries = new long[Nodes.CAPACITY];
    int count;

    /** The leaf that has the keys after them, but for any that were added later; or 0. */
    int next;

    /** When the leaf last changed. See {@link #writtenAt}. */
    int writtenAt;

    void copy(Slice other) {
      System.arraycopy(other.entries, 0, entries, 0, other.count);
      count = other.count;
      next = other.next;
      writtenAt = other.writtenAt;
    }

    /** Whether a view is sure to find a key deleted, and absent from the layers below too. */
    boolean isVoid(int position, int viewEnd) {
      return (entries[position] & (Nodes.OWNERS_BIT | 3)) == VOID && writtenAt <= viewEnd;
    }
  }

  private final RowArena arena;
  private final FolderFilter folders;
  private final LeafHints hints;
  private final Nodes nodes;
  private final Branches branches;
  private final StampedLock lock = new StampedLock();
  private int root;

  /** The number of levels above the leaves. */
  private int height;

  // By node.
  private int[] weights = {0};
  private int[] parents = {0};

  /** For each leaf, the {@link RowArena#end} when it was last written to or split. */
  private int[] writtenAt = {0};

  /** Every change of a weight: the key's address, plus 1 if it rose. Older views undo them. */
  private int[] changes = new int[BATCH];

  private volatile int changeCount;

  // The changes that wait for publish().
  private final byte[][] keys = new byte[BATCH][];
  private final long[] entries = new long[BATCH];
  private final int[] gains = new int[BATCH];
  private final int[] leaves = new int[BATCH];
  private final int[] floors = new int[BATCH];
  private int waiting;

  @SuppressWarnings("unused")
  private long touched;

  KeyOrder(RowArena arena, FolderFilter folders, LeafHints hints) {
    this.hints = hints;
    this.arena = arena;
    this.folders = folders;
    this.nodes = new Nodes(arena);
    this.branches = new Branches(nodes, arena);
  }

  static Prior priorOf(long entry) {
    return PRIORS.get((int) entry & 3);
  }

  /** Called once, before anything else. */
  void start() {
    nodes.start(nodes.add(), arena.addKey(new byte[0]));
  }

  int changeCount() {
    return changeCount;
  }

  /**
   * Notes that a key has got a version. At most {@link RowArena#FETCHED_TOGETHER} such changes may
   * wait.
   *
   * @param gain what that adds to the weight
   */
  void note(byte[] key, int address, Prior prior, boolean isDelete, int gain) {
    keys[waiting] = key;
    entries[waiting] = address | PRIORS.indexOf(prior) | (isDelete ? Nodes.OWNERS_BIT : 0);
    gains[waiting++] = gain;
  }

  /** Makes the changes that have been noted. */
  void publish() {
    boolean areSorted = areSorted();
    if (!areSorted) {
      searchAll();
    }
    long stamp = lock.writeLock();
    try {
      nodes.beginRound();
      int count = changeCount;
      changes =
          count + BATCH <= changes.length ? changes : Arrays.copyOf(changes, 2 * changes.length);
      for (int i = 0, leaf = 0; i < waiting; i++) {
        leaf = apply(i, areSorted ? findAfter(i, leaf) : findAgain(i));
        writtenAt[leaf] = arena.end();
        if (gains[i] != 0) {
          changes[count++] = Nodes.keyOf(entries[i]) | (gains[i] > 0 ? 1 : 0);
          for (int level = 0, node = leaf; level <= height; level++, node = parents[node]) {
            weights[node] += gains[i];
          }
        }
      }
      changeCount = count;
    } finally {
      lock.unlockWrite(stamp);
    }
    for (int i = 0; i < waiting; i++) {
      folders.add(keys[i], arena.end());
    }
    folders.publish(arena.end());
    waiting = 0;
  }

  /** Copies the entries at or after a key, up to the end of one leaf. There may be none. */
  void copyFrom(byte[] key, int length, Slice into) {
    long stamp = lock.readLock();
    try {
      int leaf = descend(key, length, 0);
      copy(leaf, ceiling(leaf, key, length), into);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /** As {@link #copyFrom}, for each of several keys. */
  void copyFromEach(LeafSearches searches) {
    long stamp = lock.readLock();
    try {
      searches.run(nodes, branches, arena, hints, root, height);
      for (int i = 0; i < searches.size(); i++) {
        copy(searches.leaf(i), searches.position(i), searches.slice(i));
      }
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /** See {@link Nodes#touchUnlocked}. */
  long touch(int leaf) {
    return nodes.touchUnlocked(leaf);
  }

  void copyNext(Slice slice) {
    long stamp = lock.readLock();
    try {
      copy(slice.next, 1, slice);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /** See {@link Buffered#partsOf}. The parts are leaves. */
  boolean leavesOf(ByteWriter first, ByteWriter last, int[] into) {
    long stamp = lock.readLock();
    try {
      int leaf = descend(first.array(), first.size(), 0);
      int lastLeaf = descend(last.array(), last.size(), 0);
      for (int count = 1; count < into.length; count++, leaf = nodes.next(leaf)) {
        into[count] = leaf;
        if (leaf == lastLeaf) {
          into[0] = count;
          return true;
        }
      }
      return false;
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /** Whether none of those leaves has changed since an {@link RowArena#end}. */
  boolean areUnchanged(int[] found, int end) {
    long stamp = lock.readLock();
    try {
      int latest = 0;
      for (int i = 1; i <= found[0]; i++) {
        latest = Math.max(latest, writtenAt[found[i]]);
      }
      return latest <= end;
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /** Returns the weight below a key, as it was at an {@link RowArena#end} and a change count. */
  long weightBelow(byte[] key, int end, int changesThen) {
    long weight = 0;
    int leafStart;
    int[] log;
    int changesNow;
    long stamp = lock.readLock();
    try {
      int node = root;
      for (int level = height; level > 0; level--) {
        int position = branches.floor(node, key, key.length);
        for (int before = 1; before < position; before++) {
          weight += weights[branches.child(node, before)];
        }
        node = branches.child(node, position);
      }
      for (int position = ceiling(node, key, key.length) - 1; position > 0; position--) {
        long entry = nodes.get(node, position);
        int version = arena.versionBelow(Nodes.keyOf(entry), end);
        if (version != RowArena.NONE) {
          weight += Entries.weight(arena.isDelete(version), priorOf(entry));
        }
      }
      leafStart = Nodes.keyOf(nodes.get(node, 1));
      log = changes;
      changesNow = changeCount;
    } finally {
      lock.unlockRead(stamp);
    }
    for (int i = changesThen; i < changesNow; i++) {
      if (arena.compare(Nodes.keyOf(log[i]), leafStart) < 0) {
        weight -= (log[i] & 1) == 0 ? -1 : 1;
      }
    }
    return weight;
  }

  /** Returns the keys of one level of inner nodes that lie strictly between two others. */
  List<byte[]> keysBetween(int level, byte[] from, byte[] to) {
    List<byte[]> found = new ArrayList<>();
    long stamp = lock.readLock();
    try {
      int node = level > height ? 0 : descend(from, from.length, level);
      int position = node == 0 ? 0 : branches.floor(node, from, from.length);
      for (; node != 0; node = nodes.next(node), position = 0) {
        while (++position <= nodes.size(node)) {
          int key = Nodes.keyOf(nodes.get(node, position));
          if (arena.compare(key, to) >= 0) {
            return found;
          }
          found.add(requireNonNull(arena.copy(key)));
        }
      }
      return found;
    } finally {
      lock.unlockRead(stamp);
    }
  }

  private void copy(int leaf, int position, Slice into) {
    into.count = nodes.copy(leaf, position, into.entries);
    into.next = nodes.next(leaf);
    into.writtenAt = writtenAt[leaf];
  }

  private int ceiling(int leaf, byte[] key, int length) {
    return Nodes.ceilingOf(nodes.floor(leaf, key, length));
  }

  private int descend(byte[] key, int length, int toLevel) {
    int node = root;
    for (int level = height; level > toLevel; level--) {
      node = branches.childFor(node, key, length);
    }
    return node;
  }

  /** Takes the waiting keys down the tree in step, so that their waits for memory overlap. */
  private void searchAll() {
    Arrays.fill(leaves, root);
    for (int level = height; level > 0; level--) {
      for (int i = 0; i < waiting; i++) {
        leaves[i] = branches.childFor(leaves[i], keys[i], keys[i].length);
      }
      long sum = 0;
      for (int i = 0; level <= 2 && i < waiting; i++) {
        sum += level == 1 ? nodes.touch(leaves[i]) : branches.touch(leaves[i]);
      }
      touched = sum;
    }
    searchLeaves();
  }

  private void searchLeaves() {
    for (int i = 0; i < waiting; i++) {
      floors[i] = nodes.nearest(leaves[i], keys[i], keys[i].length);
    }
    int sum = 0;
    for (int i = 0; i < waiting; i++) {
      sum += arena.touchKey(Nodes.keyOf(nodes.get(leaves[i], floors[i])));
    }
    touched = sum;
    for (int i = 0; i < waiting; i++) {
      floors[i] = nodes.floor(leaves[i], floors[i], keys[i], keys[i].length);
    }
  }

  /** Returns a key's leaf, and sets its floor. Earlier changes may have moved its place. */
  private int findAgain(int i) {
    byte[] key = keys[i];
    int leaf = leaves[i];
    if (nodes.hasChanged(leaf)) {
      leaf = nodes.hasSplit(leaf) ? descend(key, key.length, 0) : leaf;
      floors[i] = nodes.floor(leaf, key, key.length);
    }
    return leaf;
  }

  /** As {@link #findAgain}, given a leaf that starts at or below the key and probably holds it. */
  private int findAfter(int i, int likely) {
    byte[] key = keys[i];
    int next = nodes.next(likely);
    boolean isThere = next == 0 || arena.compare(Nodes.keyOf(nodes.get(next, 1)), key) > 0;
    int leaf = isThere ? likely : descend(key, key.length, 0);
    floors[i] = nodes.floor(leaf, key, key.length);
    return leaf;
  }

  private boolean areSorted() {
    int i = 1;
    while (i < waiting && Keys.isBelow(keys[i - 1], keys[i])) {
      i++;
    }
    return i >= waiting;
  }

  /** Returns the leaf in which the key ends up. */
  private int apply(int i, int leaf) {
    byte[] key = keys[i];
    if (Nodes.isEqual(floors[i])) {
      int position = Nodes.positionOf(floors[i]);
      nodes.set(
          leaf,
          position,
          (nodes.get(leaf, position) & ~Nodes.OWNERS_BIT) | (entries[i] & Nodes.OWNERS_BIT));
      return leaf;
    }
    if (nodes.size(leaf) == Nodes.CAPACITY) {
      leaf = split(leaf, 0, key);
      floors[i] = nodes.floor(leaf, key, key.length);
    }
    nodes.insert(leaf, floors[i], key, entries[i]);
    return leaf;
  }

  /** Splits a full node, and returns the half in which a key belongs. */
  private int split(int node, int level, byte[] key) {
    int kept = Nodes.WORDS / 2;
    int address = Nodes.keyOf(nodes.get(node, kept + 1));
    byte[] parting = requireNonNull(arena.copy(address));
    if (level == height) {
      addRoot();
    } else if (nodes.size(parents[node]) == Nodes.CAPACITY) {
      split(parents[node], level + 1, parting);
    }
    int upper = addNode(level);
    nodes.split(node, kept, upper);
    writtenAt[node] = arena.end();
    writtenAt[upper] = arena.end();
    if (level > 0) {
      branches.afterSplit(node, upper);
    }
    for (int position = 1; position <= nodes.size(upper); position++) {
      long entry = nodes.get(upper, position);
      if (level == 0) {
        weights[upper] += Entries.weight((entry & Nodes.OWNERS_BIT) != 0, priorOf(entry));
      } else {
        weights[upper] += weights[branches.child(upper, position)];
        parents[branches.child(upper, position)] = upper;
      }
    }
    weights[node] -= weights[upper];
    branches.insert(parents[node], parting, address, upper);
    parents[upper] = parents[node];
    return Keys.isBelow(key, parting) ? node : upper;
  }

  private void addRoot() {
    int old = root;
    root = addNode(++height);
    branches.start(root, old);
    parents[old] = root;
    weights[root] = weights[old];
  }

  private int addNode(int level) {
    int node = level == 0 ? nodes.add() : branches.add();
    if (node >= weights.length) {
      weights = Arrays.copyOf(weights, 2 * node);
      parents = Arrays.copyOf(parents, 2 * node);
      writtenAt = Arrays.copyOf(writtenAt, 2 * node);
    }
    return node;
  }
}

package quarry.meta.listenerstore.buffer;

import java.util.Arrays;
import quarry.meta.listenerstore.run.KeyHash;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.buffer.RowArena;

/**
 * Finds several keys' places in a {@link KeyOrder}, on one thread. They take each step together, so
 * that their waits for memory overlap. A key that was sought before starts at its {@link LeafHints
 * hint}, and only the others go down the tree.
 */
final class LeafSearches {
  // For each search.
  private final ByteWriter[] keys;
  private final KeyOrder.Slice[] slices;
  private final long[] hashes;
  private final int[] leaves;
  private final int[] floors;
  private int size;

  /** The searches that take the next step. */
  private final int[] open;

  @SuppressWarnings("unused")
  private long touched;

  LeafSearches(int capacity) {
    keys = new ByteWriter[capacity];
    slices = new KeyOrder.Slice[capacity];
    hashes = new long[capacity];
    leaves = new int[capacity];
    floors = new int[capacity];
    open = new int[capacity];
    Arrays.setAll(keys, _ -> new ByteWriter(0));
    Arrays.setAll(slices, _ -> new KeyOrder.Slice());
  }

  void clear() {
    size = 0;
  }

  int size() {
    return size;
  }

  void add(ByteWriter key) {
    hashes[size] = KeyHash.ofKey(key.array(), 0, key.size());
    keys[size++].clear().raw(key.array(), 0, key.size());
  }

  int leaf(int search) {
    return leaves[search];
  }

  /** Of the leaf's first entry at or above the key. */
  int position(int search) {
    return Nodes.ceilingOf(floors[search]);
  }

  /** Takes the entries from there on. */
  KeyOrder.Slice slice(int search) {
    return slices[search];
  }

  /** Under the order's read lock. */
  void run(Nodes nodes, Branches branches, RowArena arena, LeafHints hints, int root, int height) {
    for (int i = 0; i < size; i++) {
      leaves[i] = hints.leafOf(hashes[i]);
    }
    int count = 0;
    for (int i = 0; i < size; i++) {
      open[count] = i;
      count += leaves[i] == LeafHints.NONE ? 0 : 1;
    }
    searchLeaves(nodes, arena, count);
    count = 0;
    for (int i = 0; i < size; i++) {
      if (leaves[i] == LeafHints.NONE || !nodes.isSureToHold(leaves[i], floors[i])) {
        leaves[i] = root;
        open[count++] = i;
      }
    }
    descend(branches, height, count);
    searchLeaves(nodes, arena, count);
    for (int n = 0; n < count; n++) {
      hints.note(hashes[open[n]], leaves[open[n]]);
    }
  }

  private void descend(Branches branches, int height, int count) {
    for (int level = height; level > 0; level--) {
      long sum = 0;
      for (int n = 0; level == 1 && n < count; n++) {
        sum += branches.touch(leaves[open[n]]);
      }
      touched = sum;
      for (int n = 0; n < count; n++) {
        int i = open[n];
        leaves[i] = branches.childFor(leaves[i], keys[i].array(), keys[i].size());
      }
    }
  }

  private void searchLeaves(Nodes nodes, RowArena arena, int count) {
    long sum = 0;
    for (int n = 0; n < count; n++) {
      sum += nodes.touch(leaves[open[n]]);
    }
    for (int n = 0; n < count; n++) {
      int i = open[n];
      floors[i] = nodes.nearest(leaves[i], keys[i].array(), keys[i].size());
    }
    for (int n = 0; n < count; n++) {
      sum += arena.touch(Nodes.keyOf(nodes.get(leaves[open[n]], floors[open[n]])));
    }
    touched = sum;
    for (int n = 0; n < count; n++) {
      int i = open[n];
      floors[i] = nodes.floor(leaves[i], floors[i], keys[i].array(), keys[i].size());
    }
  }
}

package quarry.meta.listenerstore.buffer;

import java.util.Arrays;
import quarry.meta.namespace.store.buffer.RowArena;

/**
 * The nodes of a {@link KeyOrder}, numbered from 0, each in four cache lines. A node holds no keys.
 * Each entry says where its key first differs from the one before, which makes the node a trie, so
 * a search visits exactly one key, however long and alike the keys are.
 *
 * <pre>
 * a node     a header at position 0, and its entries in order from position 1
 * a header   from the lowest bit: the number of entries (8), the next node of its level or 0 (24),
 *            the rounds in which it last changed (16) and last split (16)
 * an entry   a key's address, with two bits for its owner (32); the key's first byte of its own (8);
 *            a bit for its owner (8); the bytes that it shares with the one before, or 0 if none (16)
 * </pre>
 */
final class Nodes {
  static final int WORDS = 32;
  static final int CAPACITY = WORDS - 1;
  static final long OWNERS_BIT = 1L << 40;

  // What floor() returns: a position (8), a byte (8), a length (12) and one of these flags.
  private static final int IS_EQUAL = 1 << 28;
  private static final int IS_NEARER_TO_NEXT = 1 << 29;

  private static final long DIFFERENCE = 0xFFFF00FFL << Integer.SIZE;
  private static final int BLOCK_BITS = 6;
  private static final int WORDS_PER_LINE = 8;

  private final RowArena arena;
  private long[][] blocks = new long[1][];
  private int count;

  /** Of the writer's changes. It may wrap, which only makes some node seem to have changed. */
  private char round;

  Nodes(RowArena arena) {
    this.arena = arena;
  }

  static int keyOf(long entry) {
    return (int) entry & ~3;
  }

  static int sharedOf(long entry) {
    return (int) (entry >>> 48);
  }

  /** Returns the position of the last entry at or below the key of a {@link #floor}. */
  static int positionOf(int floor) {
    return floor & 0xFF;
  }

  /** Returns the position of the first entry at or above that key. */
  static int ceilingOf(int floor) {
    return positionOf(floor) + (isEqual(floor) ? 0 : 1);
  }

  static boolean isEqual(int floor) {
    return (floor & IS_EQUAL) != 0;
  }

  /** Returns the most bytes that a key which is not in the node shares with one that is. */
  static int matchOf(int floor) {
    return (floor >>> 16) & 0xFFF;
  }

  /** Adds an empty node. */
  int add() {
    int block = count >>> BLOCK_BITS;
    if (block == blocks.length) {
      blocks = Arrays.copyOf(blocks, 2 * block);
    }
    if (blocks[block] == null) {
      blocks[block] = new long[WORDS << BLOCK_BITS];
    }
    return count++;
  }

  long get(int node, int position) {
    return blockOf(node)[startOf(node) + position];
  }

  void set(int node, int position, long word) {
    blockOf(node)[startOf(node) + position] = word;
  }

  int size(int node) {
    return (int) get(node, 0) & 0xFF;
  }

  int next(int node) {
    return (int) get(node, 0) >>> Byte.SIZE;
  }

  void beginRound() {
    round++;
  }

  boolean hasChanged(int node) {
    return (char) (get(node, 0) >>> 32) == round;
  }

  boolean hasSplit(int node) {
    return (char) (get(node, 0) >>> 48) == round;
  }

  /** Loads each line of a node. The caller stores the result, or the compiler would drop that. */
  long touch(int node) {
    return touch(blockOf(node), startOf(node));
  }

  /** The same without the lock, so it may see the array of blocks while that is being copied. */
  long touchUnlocked(int node) {
    long[] block = blockOf(node);
    return block == null ? 0 : touch(block, startOf(node));
  }

  private static long touch(long[] block, int at) {
    long sum = block[at] + block[at + WORDS_PER_LINE] + block[at + 2 * WORDS_PER_LINE];
    return sum + block[at + 3 * WORDS_PER_LINE] + block[at + CAPACITY];
  }

  /** Returns the position of an entry whose key shares the most with this one, and visits none. */
  int nearest(int node, byte[] key, int length) {
    long[] block = blockOf(node);
    int start = startOf(node);
    int end = start + size(node);
    int nearest = start + 1;
    int passedAt = length;
    for (int at = start + 2; at <= end; at++) {
      int shared = sharedOf(block[at]);
      if (shared < passedAt) {
        boolean isTaken = (key[shared] & 0xFF) >= ((int) (block[at] >>> 32) & 0xFF);
        nearest = isTaken ? at : nearest;
        passedAt = isTaken ? length : shared;
      }
    }
    return nearest - start;
  }

  /**
   * Finds the place of a key, from what {@link #nearest} said. Below the node's first, that is 0.
   */
  int floor(int node, int nearest, byte[] key, int length) {
    int other = keyOf(get(node, nearest));
    int match = arena.mismatch(other, key, length);
    if (match < 0) {
      return nearest | IS_EQUAL;
    }
    int position = nearest;
    int theirs = arena.byteAt(other, match);
    if (match < length && (key[match] & 0xFF) > theirs) {
      for (int size = size(node); position < size && sharedOf(get(node, position + 1)) > match; ) {
        position++;
      }
      return position | match << 16;
    }
    while (sharedOf(get(node, position)) > match) {
      position--;
    }
    return (position - 1) | theirs << 8 | match << 16 | IS_NEARER_TO_NEXT;
  }

  int floor(int node, byte[] key, int length) {
    return floor(node, nearest(node, key, length), key, length);
  }

  /** Whether a key with this {@link #floor} belongs in this node, and in no other of its level. */
  boolean isSureToHold(int node, int floor) {
    return positionOf(floor) > 0 && (ceilingOf(floor) <= size(node) || next(node) == 0);
  }

  /** Gives an empty node its first entry. */
  void start(int node, long entry) {
    set(node, 1, entry & ~DIFFERENCE);
    setHeader(node, 1, 0, round);
  }

  /** Puts a key's entry after its floor, in a node that has room. */
  void insert(int node, int floor, byte[] key, long entry) {
    int position = positionOf(floor) + 1;
    long match = matchOf(floor);
    move(node, position, node, position + 1, size(node) + 1 - position);
    if ((floor & IS_NEARER_TO_NEXT) == 0) {
      set(node, position, entry | match << 48 | (key[(int) match] & 0xFFL) << 32);
    } else {
      long next = get(node, position + 1);
      set(node, position, entry | (next & DIFFERENCE));
      set(node, position + 1, (next & ~DIFFERENCE) | match << 48 | (floor & 0xFF00L) << 24);
    }
    setHeader(node, size(node) + 1, next(node), get(node, 0) >>> 48);
  }

  /** Moves the entries of a full node that follow a position to an empty one. */
  void split(int node, int kept, int upper) {
    move(node, kept + 1, upper, 1, CAPACITY - kept);
    set(upper, 1, get(upper, 1) & ~DIFFERENCE);
    setHeader(upper, CAPACITY - kept, next(node), round);
    setHeader(node, kept, upper, round);
  }

  void move(int from, int position, int to, int toPosition, int words) {
    System.arraycopy(
        blockOf(from), startOf(from) + position, blockOf(to), startOf(to) + toPosition, words);
  }

  /** Copies the entries from a position on, and returns how many there were. */
  int copy(int node, int position, long[] into) {
    int words = size(node) + 1 - position;
    System.arraycopy(blockOf(node), startOf(node) + position, into, 0, words);
    return words;
  }

  private void setHeader(int node, int size, long next, long splitIn) {
    set(node, 0, size | next << Byte.SIZE | (long) round << 32 | splitIn << 48);
  }

  long[] blockOf(int node) {
    return blocks[node >>> BLOCK_BITS];
  }

  static int startOf(int node) {
    return (node & ((1 << BLOCK_BITS) - 1)) * WORDS;
  }
}

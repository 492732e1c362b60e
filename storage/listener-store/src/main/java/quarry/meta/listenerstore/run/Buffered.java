package quarry.meta.listenerstore.run;

import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.ListBounds;

/** A layer that lies in the heap, with what a batch of reads needs of it. */
public interface Buffered extends Layer {
  /** As {@link Layer#get}, for a key that lies anywhere in its array. */
  Found get(byte[] key, int at, int length, long hash, ByteWriter out);

  /**
   * Picks out the keys that it may have, and brings what {@link #get} will read of them into the
   * processor's cache. Returns how many they are.
   *
   * @param likely takes their positions among the hashes, ascending
   * @param scratch has room for a number for each hash and one more
   */
  int sift(long[] hashes, int count, int[] likely, int[] scratch);

  /** Returns false if it has no key in the folder with this {@link KeyHash}. */
  boolean mayHoldFolder(long hash);

  /** Names this state of this buffer, among all buffers of the process. */
  long moment();

  /**
   * Writes how many of the buffer's parts cover the keys from one through another, and then their
   * numbers. Returns false if they do not fit.
   */
  boolean partsOf(ByteWriter first, ByteWriter last, int[] parts);

  /** Whether it is sure to hold in some parts just what this buffer held at an earlier moment. */
  boolean isUnchangedSince(long moment, int[] parts);

  /** The same for the folder with this {@link KeyHash}, and those within it. */
  boolean isFolderUnchangedSince(long moment, long folder);

  /**
   * Whether it is sure to show every bucket that a view with this buffer did at an earlier moment.
   */
  boolean hasEveryBucketOf(long moment);

  /** Starts a round of lists. It uses again what an earlier call on any such layer returned. */
  Walks reuse(@Nullable Walks earlier);

  /**
   * Walks a buffer for one round of lists after another. It may leave out deletes that hide
   * nothing.
   */
  interface Walks {
    /** The most lists in a round. */
    int MAX_LISTS = 16;

    /**
     * Adds a list. They are numbered from 0.
     *
     * @param most about how many keys it will take
     */
    void add(ListBounds bounds, int most);

    /** Finds where all of the lists start, so that their waits for memory overlap. */
    void find();

    /** Serves all of its lists in turn. */
    Entries entries();

    /** Moves the entries to a list's first, and returns whether it has one. */
    boolean begin(int list, ByteWriter to);
  }
}

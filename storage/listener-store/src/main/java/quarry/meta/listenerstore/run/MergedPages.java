package quarry.meta.listenerstore.run;

import java.util.Arrays;
import quarry.meta.namespace.store.BatchAnswers;
import quarry.meta.namespace.store.ListBounds;
import quarry.meta.namespace.store.ReadBatch;

/**
 * Keeps one thread's pages of lists that were asked for again. A page serves a later view only if
 * its write buffer is the same, and shows that nothing has been written in the page's folder or
 * range since. So it is never stale, and no writer need know of it.
 */
final class MergedPages {
  static final int NONE = -1;

  private static final int MAX_BYTES = 16 << 20;

  /** It takes at most one part in so many, of both the pool's size and the heap. */
  private static final int SHARE = 128;

  private static final int BYTES_PER_SLOT = 1024;
  private static final long SCATTER = 0x9E3779B97F4A7C15L;

  /** A range of more parts is written to too often. */
  private static final int MAX_PARTS = 31;

  /** One call replaces no more than this part of the ring, so the pages that it has found stay. */
  private static final int REPLACED_PER_CALL = 8;

  /** A list that has been seen. In the ring lie its terms, its entries and its last name. */
  private static final class Slot {
    long position = NONE;
    long shape;
    int termBytes;
    int entryBytes;
    int nameBytes;
    long moment;

    /** It is not replaced during the call in which it was found. */
    long foundIn;

    /** The hash of the folder, if the list is of one. Otherwise it has parts. */
    long folder;

    /** See {@link Buffered#partsOf}. */
    final int[] parts = new int[1 + MAX_PARTS];
  }

  private final byte[] ring;
  private final Slot[] slots;

  /** Of each slot's list. Most lists are in none, and then need not wait for one to be loaded. */
  private final long[] hashes;

  /** Part of the hash of the last list that was offered for each slot. */
  private final int[] seen;

  // Positions count every byte that has gone into the ring.
  private long head;
  private long limit;
  private long calls;

  MergedPages(long poolBytes) {
    long memory = Math.min(poolBytes, Runtime.getRuntime().maxMemory());
    ring = new byte[Math.clamp(memory / SHARE, BYTES_PER_SLOT, MAX_BYTES)];
    slots = new Slot[ring.length / BYTES_PER_SLOT];
    Arrays.setAll(slots, _ -> new Slot());
    hashes = new long[slots.length];
    seen = new int[slots.length];
  }

  void beginCall() {
    calls++;
    limit = head + ring.length / REPLACED_PER_CALL;
  }

  /** Returns the number of a list's page as it is in a view with this newest buffer, or NONE. */
  int find(long hash, ReadBatch batch, int list, Buffered newest) {
    if (hashes[numberOf(hash)] != hash) {
      return NONE;
    }
    Slot slot = slots[numberOf(hash)];
    if (slot.position < Math.max(0, limit - ring.length)) {
      return NONE;
    }
    int at = offsetOf(slot.position);
    boolean isSame =
        slot.shape == shapeOf(batch, list)
            && Arrays.equals(
                ring,
                at,
                at + slot.termBytes,
                batch.bytes(),
                batch.keyAt(list),
                endOf(batch, list));
    if (!isSame
        || !(FolderStarts.isOfFolder(batch, list)
            ? newest.isFolderUnchangedSince(slot.moment, slot.folder)
            : newest.isUnchangedSince(slot.moment, slot.parts))) {
      return NONE;
    }
    slot.foundIn = calls;
    return numberOf(hash);
  }

  /** Answers a list with a page that was found in this call. */
  void answer(int number, int list, BatchAnswers answers) {
    Slot slot = slots[number];
    int start = answers.out().size();
    int at = offsetOf(slot.position) + slot.termBytes;
    answers.out().raw(ring, at, slot.entryBytes + slot.nameBytes);
    answers.setFound(list, start, start + slot.entryBytes);
  }

  /**
   * Notes a list that has been merged, and returns whether it was seen before. So lists that come
   * once displace no page.
   */
  boolean isRepeated(long hash) {
    int number = numberOf(hash);
    if (hashes[number] == hash || seen[number] == (int) hash) {
      return true;
    }
    seen[number] = (int) hash;
    return false;
  }

  /** Keeps a list's page, if there is room. */
  void offer(
      long hash,
      ReadBatch batch,
      int list,
      BatchAnswers answers,
      Buffered newest,
      ListBounds range) {
    Slot slot = slots[numberOf(hash)];
    int termBytes = endOf(batch, list) - batch.keyAt(list);
    int entryBytes = answers.end(list) - answers.start(list);
    int bytes = termBytes + entryBytes + answers.lastNameLength(list);
    long position =
        offsetOf(head) + bytes <= ring.length ? head : head - offsetOf(head) + ring.length;
    if (slot.foundIn == calls || position + bytes > limit) {
      return;
    }

    hashes[numberOf(hash)] = hash;
    slot.position = NONE;
    boolean isOfFolder = FolderStarts.isOfFolder(batch, list);
    if (isOfFolder || newest.partsOf(range.from, range.to, slot.parts)) {
      slot.folder =
          isOfFolder
              ? KeyHash.ofFolder(batch.bytes(), batch.keyAt(list), batch.keyLength(list))
              : 0;
      int at = offsetOf(position);
      System.arraycopy(batch.bytes(), batch.keyAt(list), ring, at, termBytes);
      System.arraycopy(
          answers.bytes(), answers.start(list), ring, at + termBytes, bytes - termBytes);
      slot.position = position;
      slot.shape = shapeOf(batch, list);
      slot.termBytes = termBytes;
      slot.entryBytes = entryBytes;
      slot.nameBytes = answers.lastNameLength(list);
      slot.moment = newest.moment();
      head = position + bytes;
    }
  }

  /** Tells lists apart whose terms, one after another, are the same bytes. */
  private static long shapeOf(ReadBatch batch, int list) {
    return (long) batch.maxKeys(list) << 32
        | (long) batch.keyLength(list) << 16
        | batch.delimiterLength(list);
  }

  private static int endOf(ReadBatch batch, int list) {
    return batch.startAfterAt(list) + batch.startAfterLength(list);
  }

  static long hashOf(ReadBatch batch, int list) {
    int at = batch.keyAt(list);
    return KeyHash.ofKey(batch.bytes(), at, endOf(batch, list) - at) + batch.maxKeys(list);
  }

  private int numberOf(long hash) {
    return (int) ((((hash * SCATTER) >>> Integer.SIZE) * slots.length) >>> Integer.SIZE);
  }

  private int offsetOf(long position) {
    return (int) (position % ring.length);
  }
}

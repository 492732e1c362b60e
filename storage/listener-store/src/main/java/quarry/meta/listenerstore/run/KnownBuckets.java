package quarry.meta.listenerstore.run;

import java.util.Arrays;
import quarry.meta.namespace.store.ReadBatch;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.rows.Words;

/**
 * The buckets that one thread has lately found, so that a miss need not look its bucket up again.
 * One serves a later view only if its write buffer is the same, and no bucket has been deleted
 * since.
 */
final class KnownBuckets {
  private static final int SLOT_BITS = 12;

  // A slot: the moment at which the bucket was found, the length of its name, and the name.
  private static final int LENGTH = Long.BYTES;
  private static final int NAME = LENGTH + 1;
  private static final int SLOT_BYTES = NAME + Limits.BUCKET_BYTES;

  private final byte[] slots = new byte[SLOT_BYTES << SLOT_BITS];

  /** Returns where the bucket of a stat or a list would be noted. */
  static int slotOf(ReadBatch batch, int read) {
    long hash = KeyHash.ofKey(batch.bytes(), batch.keyAt(read), batch.nameOffset(read));
    return (int) (hash >>> (Long.SIZE - SLOT_BITS)) * SLOT_BYTES;
  }

  /** Loads a slot. The caller stores the result, or the compiler would drop that. */
  int touch(int slot) {
    return slots[slot] + slots[slot + NAME + Words.SLACK];
  }

  /** Whether a read's bucket is sure to exist in a view with this newest buffer. */
  boolean has(int slot, ReadBatch batch, int read, Buffered newest) {
    int at = batch.keyAt(read) + 1;
    int end = at + batch.nameOffset(read) - 2;
    return Arrays.equals(
            slots, slot + NAME, slot + NAME + slots[slot + LENGTH], batch.bytes(), at, end)
        && newest.hasEveryBucketOf(Words.get(slots, slot));
  }

  void add(int slot, ReadBatch batch, int read, Buffered newest) {
    int length = batch.nameOffset(read) - 2;
    if (length <= Limits.BUCKET_BYTES) {
      Words.set(slots, slot, newest.moment());
      slots[slot + LENGTH] = (byte) length;
      System.arraycopy(batch.bytes(), batch.keyAt(read) + 1, slots, slot + NAME, length);
    }
  }
}

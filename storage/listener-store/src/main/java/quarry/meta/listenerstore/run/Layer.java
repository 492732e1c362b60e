package quarry.meta.listenerstore.run;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A write buffer or a level: at most one put or delete for each key. Any thread may read it. */
public interface Layer {
  /** What {@link #get} returns for a delete. Compared by identity. */
  @SuppressWarnings("MutablePublicArray")
  byte[] DELETED = new byte[0];

  /** How many degrees of fineness {@link #landmarks} has. */
  int TIERS = 3;

  /** Returns a value or {@link #DELETED}; null if it has neither, or the read is incomplete. */
  byte @Nullable [] get(byte[] key, long hash, RunPages pages);

  /**
   * Starts to bring what {@link #get} will read into the processor's cache. The caller stores the
   * result, or the compiler would drop the loads.
   */
  default int prefetch(long[] hashes, int count) {
    return 0;
  }

  /** Returns its entries below {@code to}, and perhaps more. */
  Entries entries(byte @Nullable [] to, RunPages pages);

  /** Returns the total {@link Entries#weight} of the entries below a key. */
  long weightBelow(byte[] key, RunPages pages);

  /**
   * Returns ascending keys strictly between two others. Those of the last tier are about a page
   * apart. Each tier is asked only for a range that holds no landmark of the tier before.
   */
  List<byte[]> landmarks(int tier, byte[] from, byte[] to, RunPages pages);

  /** How many steps of a cursor {@link #weightBelow} costs beyond the usual. */
  default int extraCost() {
    return 0;
  }
}

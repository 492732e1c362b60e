package quarry.meta.client;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A write that happened, and the records that it replaced or deleted, less any inline bodies. A
 * record that had one is {@linkplain ObjectInfo#isPartial partial}.
 */
public final class Displaced {
  private final Receipt receipt;
  private final @Nullable List<Optional<ObjectInfo>> records;

  Displaced(Receipt receipt, @Nullable List<Optional<ObjectInfo>> records) {
    this.receipt = receipt;
    this.records = records;
  }

  public Receipt receipt() {
    return receipt;
  }

  /**
   * Whether the records are unknown: the first reply was lost, and by the retry the write's entry
   * had left the leader's log.
   */
  public boolean isGone() {
    return records == null;
  }

  /**
   * Returns one for each operation, in order: for a rename, its target's.
   *
   * @throws IllegalStateException if they are {@linkplain #isGone gone}
   */
  public List<Optional<ObjectInfo>> records() {
    if (records == null) {
      throw new IllegalStateException(
          "The write at index " + receipt.index() + " happened, but what it displaced is gone");
    }
    return records;
  }

  /** Returns the first of {@link #records}: the only one, unless the write was a batch. */
  public Optional<ObjectInfo> previous() {
    return records().get(0);
  }
}

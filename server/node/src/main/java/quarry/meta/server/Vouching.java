package quarry.meta.server;

import java.util.Set;
import quarry.meta.consensus.Watermark;

/**
 * What an operator vouches for at a voter's start, since the voter cannot tell.
 *
 * @param trustDisk the data folder is not an old copy
 * @param moved the folder has moved to this address, and will never be started where it was
 * @param discarded proofs of commits that the voter may go on without
 */
public record Vouching(boolean trustDisk, boolean moved, Set<Watermark> discarded) {
  static final Vouching NONE = new Vouching(false, false, Set.of());

  /** The operator vouched for the disk as it was, not as a later failure leaves it. */
  Vouching afterFailure() {
    return new Vouching(false, moved, discarded);
  }
}

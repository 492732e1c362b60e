package quarry.meta.consensus.check;

import quarry.meta.consensus.wire.Eras;

/**
 * A log's eras, and the index up to which the last one is known to go on. Two logs with different
 * eras at one committed index have forked.
 */
public record KnownEras(Eras eras, long throughIndex) {
  /** Stands for an era that is forgotten, or not known yet. */
  public static final long UNKNOWN = 0;

  static final KnownEras NONE = new KnownEras(Eras.getDefaultInstance(), 0);

  /** The fingerprint of the era of an index that this log has committed. */
  public long at(long index) {
    if (index > 0 && index <= throughIndex) {
      for (int era = eras.getFingerprintsCount() - 1; era >= 0; era--) {
        if (eras.getFirstIndexes(era) <= index) {
          return eras.getFingerprints(era);
        }
      }
    }
    return UNKNOWN;
  }
}

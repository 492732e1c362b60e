package quarry.meta.consensus;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import quarry.meta.consensus.wire.Eras;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.StateMetadata;

/**
 * Tells whether a state's log led through a position that the log itself no longer holds.
 *
 * <p>An era is a stretch of the log with one term and one membership. Voters that go back to old
 * disks begin a new term, and log a membership with new random start ids. So from there on, their
 * log and the one that they left have no era in common.
 */
final class Lineage {
  /** They are stored with every apply, at about 12 bytes each. */
  static final int MAX_ERAS = 64;

  /** What a state shows of a position. */
  enum Verdict {
    SAME_LOG,
    OTHER_LOG,
    /** The state is behind the position. */
    NOT_REACHED,
    /** Its eras do not go back so far. */
    FORGOTTEN
  }

  private Lineage() {}

  /** Adds the era that begins at an index. */
  static Eras extend(Eras known, long index, long term, Membership membership) {
    int count = known.getFingerprintsCount();
    int from = Math.max(0, count + 1 - MAX_ERAS);
    return Eras.newBuilder()
        .addAllFirstIndexes(known.getFirstIndexesList().subList(from, count))
        .addAllFingerprints(known.getFingerprintsList().subList(from, count))
        .addFirstIndexes(index)
        .addFingerprints(fingerprint(term, membership))
        .build();
  }

  /** Judges a committed position of one's own, given with the newest membership there. */
  static Verdict judge(StateMetadata own, StateMetadata theirs) {
    long index = own.getPosition().getIndex();
    if (theirs.getPosition().getIndex() < index) {
      return Verdict.NOT_REACHED;
    }
    Eras eras = erasOf(theirs);
    for (int era = eras.getFingerprintsCount() - 1; era >= 0; era--) {
      if (eras.getFirstIndexes(era) <= index) {
        return eras.getFingerprints(era) == fingerprint(own) ? Verdict.SAME_LOG : Verdict.OTHER_LOG;
      }
    }
    return Verdict.FORGOTTEN;
  }

  /** An era never returns, so if the last one is the present, no earlier release has missed any. */
  static Eras erasOf(StateMetadata state) {
    Eras stored = state.getEras();
    int count = stored.getFingerprintsCount();
    long present = fingerprint(state);
    if (count > 0
        && count == stored.getFirstIndexesCount()
        && stored.getFingerprints(count - 1) == present) {
      return stored;
    }
    return Eras.newBuilder()
        .addFirstIndexes(state.getPosition().getIndex())
        .addFingerprints(present)
        .build();
  }

  private static long fingerprint(StateMetadata state) {
    return fingerprint(state.getPosition().getTerm(), state.getMembership());
  }

  private static long fingerprint(long term, Membership membership) {
    HashStream64 hash = Hashing.xxh3_64().hashStream().putLong(term).putLong(membership.getIndex());
    membership.getMembersList().forEach(each -> hash.putByteArray(each.getStartId().toByteArray()));
    return hash.getAsLong();
  }
}

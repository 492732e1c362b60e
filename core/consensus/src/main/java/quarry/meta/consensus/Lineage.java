package quarry.meta.consensus;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.List;
import quarry.meta.consensus.wire.Eras;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.StateMetadata;

/**
 * Tells whether a state's log led through a position that the log itself no longer holds.
 *
 * <p>An era is a stretch of the log with one term and one membership. Voters that go back to old
 * disks begin a new term, and log a membership with new random start ids. So from there on, their
 * log and the one that they left have no era in common.
 *
 * <p>Their leader names its own new start right after the term's first entry, which a leader that
 * has kept running does not. Such restarts are remembered apart, so elections do not push them out.
 */
final class Lineage {
  /** And as many restarts. They are stored with every apply, at about 12 bytes each. */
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

  /**
   * Adds the era that begins at an index.
   *
   * @param followsElection whether the entry before it began the term
   */
  static Eras extend(
      Eras known, long index, long term, Membership membership, boolean followsElection) {
    long fingerprint = fingerprint(term, membership);
    Eras.Builder next =
        known.toBuilder()
            .clearFirstIndexes()
            .addAllFirstIndexes(withNewest(known.getFirstIndexesList(), index))
            .clearFingerprints()
            .addAllFingerprints(withNewest(known.getFingerprintsList(), fingerprint));
    if (known.getRestartsKnownFrom() == 0) {
      // The last era may have begun earlier than it says.
      next.setRestartsKnownFrom(index + 1);
    } else if (followsElection) {
      if (known.getRestartIndexesCount() == MAX_ERAS) {
        next.setRestartsKnownFrom(known.getRestartIndexes(0) + 1);
      }
      next.clearRestartIndexes()
          .addAllRestartIndexes(withNewest(known.getRestartIndexesList(), index))
          .clearRestartFingerprints()
          .addAllRestartFingerprints(withNewest(known.getRestartFingerprintsList(), fingerprint));
    }
    return next.build();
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
    return hasMissedRestart(own, eras) ? Verdict.OTHER_LOG : Verdict.FORGOTTEN;
  }

  /** An era never returns, so if the last one is the present, no earlier release has missed any. */
  static Eras erasOf(StateMetadata state) {
    Eras stored = state.getEras();
    int count = stored.getFingerprintsCount();
    long present = fingerprint(state);
    if (count > 0
        && count == stored.getFirstIndexesCount()
        && stored.getRestartIndexesCount() == stored.getRestartFingerprintsCount()
        && stored.getFingerprints(count - 1) == present) {
      return stored;
    }
    return Eras.newBuilder()
        .addFirstIndexes(state.getPosition().getIndex())
        .addFingerprints(present)
        .build();
  }

  /** Whether a state is known to lack the last restart that another log has up to its index. */
  private static boolean hasMissedRestart(StateMetadata own, Eras theirs) {
    for (int restart = theirs.getRestartIndexesCount() - 1; restart >= 0; restart--) {
      long index = theirs.getRestartIndexes(restart);
      if (index <= own.getPosition().getIndex()) {
        Eras eras = erasOf(own);
        boolean wouldKnow =
            eras.getRestartsKnownFrom() != 0 && eras.getRestartsKnownFrom() <= index;
        return wouldKnow
            ? !eras.getRestartFingerprintsList().contains(theirs.getRestartFingerprints(restart))
            : own.getMembership().getIndex() < index;
      }
    }
    return false;
  }

  private static List<Long> withNewest(List<Long> values, long newest) {
    List<Long> all = new ArrayList<>(values);
    all.add(newest);
    return all.subList(Math.max(0, all.size() - MAX_ERAS), all.size());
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

package quarry.meta.consensus.history;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.List;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Eras;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.protocol.FormatLevel;

/**
 * Records a log's eras in its state's metadata, from which {@link Lineage} reads them.
 *
 * <p>An era is a stretch of the log with one term and one membership. Voters that go back to old
 * disks begin a new term, and log a membership with new random start ids. So from there on, their
 * log and the log that they left have no era in common.
 *
 * <p>The newest eras are rewritten with every apply, so that list is short. With {@link
 * Feature#EVERY_ERA} a full list is closed, stored once, and kept for good. Without it the oldest
 * era is forgotten, unless it began with a restart: a leader that names its own new start right
 * after its term's first entry, as the leader of voters on old disks must.
 */
public final class EraRecorder {
  /** The most eras in one list, and the most restarts. Each takes about 12 bytes. */
  static final int LIST_LENGTH = 64;

  private EraRecorder() {}

  /** Returns where a state stands once the next entries, one or more, are applied to it. */
  public static StateMetadata stateAfter(StateMetadata before, List<Entry> entries) {
    StateMetadata.Builder next =
        before.toBuilder().setPosition(HashChain.positionOf(entries.getLast()));
    next.setEras(newestOf(before));
    long term = before.getPosition().getTerm();
    for (Entry entry : entries) {
      long namedAt = next.getMembership().getIndex();
      switch (entry.getKind()) {
        case DATA, BARRIER -> {}
        case MEMBERSHIP -> next.setMembership(HashChain.membershipOf(entry));
        case UNRECOGNIZED ->
            throw new IllegalStateException(
                "entry %d is of kind %d, which this release cannot apply"
                    .formatted(entry.getIndex(), entry.getKindValue()));
      }
      if (entry.getTerm() != term || entry.getKind() == Entry.Kind.MEMBERSHIP) {
        Eras eras = next.getEras();
        long lastBegan = eras.getFirstIndexes(eras.getFirstIndexesCount() - 1);
        boolean followsElection =
            entry.getTerm() == term && entry.getIndex() == lastBegan + 1 && lastBegan != namedAt;
        term = entry.getTerm();
        begin(next, entry.getIndex(), term, followsElection);
      }
    }
    return next.build();
  }

  /** Returns the lists of eras that were closed by the entries after an index. */
  public static List<Eras> closedAfter(long index, StateMetadata state) {
    List<Eras> closed = state.getClosedErasList();
    int from = closed.size();
    Eras following = state.getEras();
    while (from > 0 && following.getFirstIndexes(0) > index) {
      following = closed.get(--from);
    }
    return closed.subList(from, closed.size());
  }

  /**
   * Adds the era that begins at an index, to a state that has that era's membership.
   *
   * @param followsElection whether the entry before it began the term
   */
  private static void begin(
      StateMetadata.Builder state, long index, long term, boolean followsElection) {
    Eras known = state.getEras();
    Eras.Builder next = known.toBuilder().clearFirstIndexes().clearFingerprints();
    long fingerprint = fingerprint(term, state.getMembership());
    if (known.getFingerprintsCount() == LIST_LENGTH && keepsEveryEra(state.getMembership())) {
      state.addClosedEras(
          Eras.newBuilder()
              .addAllFirstIndexes(known.getFirstIndexesList())
              .addAllFingerprints(known.getFingerprintsList()));
      next.addFirstIndexes(index).addFingerprints(fingerprint);
    } else {
      next.addAllFirstIndexes(withNewest(known.getFirstIndexesList(), index))
          .addAllFingerprints(withNewest(known.getFingerprintsList(), fingerprint));
    }
    if (known.getRestartsKnownFrom() == 0) {
      // The last era may have begun earlier than it says.
      next.setRestartsKnownFrom(index + 1);
    } else if (followsElection) {
      if (known.getRestartIndexesCount() == LIST_LENGTH) {
        next.setRestartsKnownFrom(known.getRestartIndexes(0) + 1);
      }
      next.clearRestartIndexes()
          .addAllRestartIndexes(withNewest(known.getRestartIndexesList(), index))
          .clearRestartFingerprints()
          .addAllRestartFingerprints(withNewest(known.getRestartFingerprintsList(), fingerprint));
    }
    state.setEras(next);
  }

  static boolean keepsEveryEra(Membership membership) {
    return membership.getFormatLevel() >= FormatLevel.THIRD;
  }

  /** An era never returns, so if the last era is the present, no earlier release has missed any. */
  static Eras newestOf(StateMetadata state) {
    Eras stored = state.getEras();
    int count = stored.getFingerprintsCount();
    long present = presentEra(state);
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

  static long presentEra(StateMetadata state) {
    return fingerprint(state.getPosition().getTerm(), state.getMembership());
  }

  private static List<Long> withNewest(List<Long> values, long newest) {
    List<Long> all = new ArrayList<>(values);
    all.add(newest);
    return all.subList(Math.max(0, all.size() - LIST_LENGTH), all.size());
  }

  /** Names the era of a term and a membership. */
  public static long fingerprint(long term, Membership membership) {
    HashStream64 hash = Hashing.xxh3_64().hashStream().putLong(term).putLong(membership.getIndex());
    membership.getMembersList().forEach(each -> hash.putByteArray(each.getStartId().toByteArray()));
    return hash.getAsLong();
  }
}

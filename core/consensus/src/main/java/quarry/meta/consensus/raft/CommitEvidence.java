package quarry.meta.consensus.raft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Watermark;
import quarry.meta.consensus.wire.CommitProof;
import quarry.meta.consensus.wire.Incarnation;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;

/**
 * Other nodes' proofs of commits that this log lacks: the end of a listener's log, a voter's
 * watermark, and what a voter knows to be committed.
 *
 * <p>No election that rests on a roll call or on {@code --trust-disk} elects a log against such a
 * proof, unless an operator discards it by name. That never stops sound disks: any majority of them
 * includes one with every commit, and a voter that merely trails leaves the election to that one. A
 * verified majority needs no such check, so an ordinary failover neither waits nor saves anything.
 *
 * <p>A proof outlasts its witness and this process, since a rescue begins by stopping both.
 */
final class CommitEvidence {
  /** A listener tries a voter again within about two seconds, and reports rise a level a second. */
  static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long WAIT_WITHOUT_LISTENERS_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The furthest are kept. Once they are discarded, the others' witnesses are heard again. */
  private static final int MAX_PROOFS = 8;

  private static final Comparator<CommitProof> FURTHEST_FIRST =
      Comparator.comparingLong((CommitProof proof) -> proof.getEntry().getIndex()).reversed();

  private final String selfId;
  private final RaftLog log;
  private final VoterRecord record;
  private final AwakeClock clock;
  private final List<CommitProof> unmet = new ArrayList<>();
  private long waitedNanos;
  private long polledAt;
  private Position judgedEnd;
  private boolean wasProven;

  CommitEvidence(RaftOptions options, RaftLog log, VoterRecord record, AwakeClock clock) {
    this.selfId = options.self().id();
    this.log = log;
    this.record = record;
    this.clock = clock;
    this.polledAt = clock.now();
    this.judgedEnd = log.last();
    this.wasProven = isProven(record.incarnation());
    record.unmetProofs().stream().filter(this::isUnmet).forEach(unmet::add);
  }

  /** Whether these members lack a majority that is verified without an operator's word. */
  static boolean isNeeded(Membership membership, Function<String, @Nullable Incarnation> agreeing) {
    return !Quorum.isMet(
        membership, id -> isProven(agreeing.apply(id)) ? agreeing.apply(id) : null);
  }

  void onListener(String id, long historyId, Position last) {
    take(proof(id, historyId, last).build());
  }

  /** Takes the watermarks of a voter that has lost its data. */
  void onVoter(String id, Incarnation incarnation) {
    incarnation
        .getLostEntriesList()
        .forEach(
            lost ->
                take(
                    CommitProof.newBuilder()
                        .setWitness(id)
                        .setEntry(lost)
                        .setOfVoter(true)
                        .build()));
  }

  /** Ignores a proof of another history, and so every proof while the log is blank. */
  void take(CommitProof proof) {
    Membership own = log.membership();
    boolean isOwnHistory =
        own.hasHistory()
            ? own.getHistory().getId() == proof.getEntry().getHistory()
            : own.getIndex() > 0;
    if (!isOwnHistory || !isUnmet(proof) || unmet.stream().anyMatch(old -> covers(old, proof))) {
      return;
    }
    unmet.removeIf(old -> old.getWitness().equals(proof.getWitness()));
    unmet.add(proof);
    unmet.sort(FURTHEST_FIRST);
    if (unmet.size() > MAX_PROOFS) {
      unmet.removeLast();
    }
  }

  /**
   * Counts the time without a leader. A leader that leaves the log as it is only pauses the wait,
   * since its messages may be late copies from before it died.
   */
  void poll(boolean leaderless) {
    boolean changed = !log.last().equals(judgedEnd);
    if (changed) {
      waitAgain();
    } else if (leaderless) {
      waitedNanos += clock.now() - polledAt;
    }
    polledAt = clock.now();
    boolean proven = isProven(record.incarnation());
    if (proven && (changed || !wasProven)) {
      // The cluster has gone on, and its leader has every commit of this log.
      unmet.clear();
    }
    wasProven = proven;
    unmet.removeIf(proof -> !isUnmet(proof));
    if (log.isSynced() && (unmet.isEmpty() || !proven || hasWaited())) {
      record.keepUnmetProofs(unmet);
    }
  }

  /** For a log that has changed. */
  void waitAgain() {
    waitedNanos = 0;
    polledAt = clock.now();
    judgedEnd = log.last();
  }

  /** Whether listeners have had time to be heard. None of them can speak of a blank log. */
  boolean hasWaited() {
    long wait = record.hasSeenListener() ? WAIT_NANOS : WAIT_WITHOUT_LISTENERS_NANOS;
    return log.isBlank() || waitedNanos + clock.now() - polledAt >= wait;
  }

  /** The proofs that this log lacks, the furthest first. */
  List<CommitProof> unmet() {
    return unmet.stream().filter(this::isUnmet).toList();
  }

  /** What a candidate must hold, as far as this voter knows. It may hear other witnesses. */
  List<CommitProof> forCandidate() {
    List<CommitProof> proofs = new ArrayList<>(unmet());
    if (!log.isBlank()) {
      proofs.add(knownCommit());
    }
    return proofs;
  }

  /** This voter's own proof. A blank log has none. */
  CommitProof knownCommit() {
    long historyId = log.membership().getHistory().getId();
    return proof(selfId, historyId, record.knownCommit()).setOfVoter(true).build();
  }

  /**
   * Whether this voter may grant a pre-vote where a disk is trusted. A candidate of release 0.4.0
   * does not read the proofs in a vote.
   */
  boolean allowsVote(Incarnation candidate, Position candidatesLast) {
    if (!isTrusted(record.incarnation()) && !isTrusted(candidate)) {
      return true;
    }
    return hasWaited() && unmet().stream().allMatch(proof -> mayHold(candidatesLast, proof));
  }

  /**
   * A proof that a committed entry contradicts is from a branch that the cluster has already left,
   * and would stop sound voters at every power cut.
   */
  private boolean isUnmet(CommitProof proof) {
    Watermark entry = Watermark.of(proof.getEntry());
    if (record.isDiscarded(entry) || !entry.isMissingFrom(log.entries())) {
      return false;
    }
    Position committed = record.knownCommit();
    return entry.index() > committed.getIndex()
        && (proof.getTerm() == 0 || proof.getTerm() >= committed.getTerm());
  }

  private static boolean covers(CommitProof old, CommitProof next) {
    return old.getEntry().equals(next.getEntry())
        || (old.getWitness().equals(next.getWitness())
            && old.getEntry().getIndex() >= next.getEntry().getIndex());
  }

  private static boolean mayHold(Position last, CommitProof proof) {
    return last.getTerm() >= proof.getTerm() && last.getIndex() >= proof.getEntry().getIndex();
  }

  private static CommitProof.Builder proof(String witness, long historyId, Position position) {
    return CommitProof.newBuilder()
        .setWitness(witness)
        .setEntry(new Watermark(historyId, position.getIndex(), position.getHash()).toWire())
        .setTerm(position.getTerm());
  }

  private static boolean isProven(@Nullable Incarnation incarnation) {
    return incarnation != null && incarnation.getVerified() && !isTrusted(incarnation);
  }

  private static boolean isTrusted(@Nullable Incarnation incarnation) {
    return incarnation != null
        && (incarnation.getVouchedStartIdsCount() > 0 || incarnation.getVouchedBlank());
  }
}

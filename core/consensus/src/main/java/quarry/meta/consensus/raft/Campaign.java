package quarry.meta.consensus.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.Watermark;
import quarry.meta.consensus.upgrade.FirstElection;
import quarry.meta.consensus.wire.CommitProof;
import quarry.meta.consensus.wire.Incarnation;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.RaftMessage;
import quarry.meta.consensus.wire.Vote;
import quarry.meta.consensus.wire.VoteRequest;

/** One round of requests for votes or pre-votes, and the latest answer from each member. */
final class Campaign {
  private record Answer(
      Incarnation incarnation, boolean granted, boolean awaitsListeners, long at) {}

  private final VoterContext voter;
  private final VoteRequest request;
  private final long answerLifeNanos;
  private final Map<String, Answer> answers = new HashMap<>();

  /** How long each member has backed this campaign, over all its restarts. */
  private final Map<String, Long> backedNanos = new HashMap<>();

  private long askAt;

  /** An answer is forgotten after {@code answerLifeNanos}. */
  Campaign(VoterContext voter, boolean preVote, long answerLifeNanos) {
    this.voter = voter;
    this.answerLifeNanos = answerLifeNanos;
    VoteRequest.Builder asking =
        VoteRequest.newBuilder()
            .setPreVote(preVote)
            .setLast(voter.log().last())
            .setCampaign(voter.random().nextLong());
    if (preVote && !voter.log().isBlank()) {
      asking.setKnownCommit(voter.evidence().knownCommit());
    }
    this.request = asking.build();
  }

  void onVote(Peer from, RaftMessage message) {
    Vote vote = message.getVote();
    if (vote.getCampaign() == request.getCampaign()) {
      Answer last = answers.get(from.id());
      if (last != null && vote.getGranted() && granting(from.id()) != null) {
        backedNanos.merge(from.id(), voter.now() - last.at(), Long::sum);
      }
      answers.put(
          from.id(),
          new Answer(
              message.getSender(), vote.getGranted(), vote.getAwaitsListeners(), voter.now()));
      vote.getProofsList().forEach(voter.evidence()::take);
    }
  }

  /** Asks everyone, about once a heartbeat, since a request or its answer may be lost. */
  void ask() {
    if (voter.now() < askAt) {
      return;
    }
    long heartbeat = voter.options().heartbeatNanos();
    askAt = voter.now() + heartbeat / 2 + voter.random().nextLong(heartbeat);
    for (Member member : membership().getMembersList()) {
      if (!member.getId().equals(voter.id())) {
        voter.send(Memberships.peer(member), RaftMessage.newBuilder().setVoteRequest(request));
      }
    }
  }

  long askAt() {
    return askAt;
  }

  boolean hasMajority() {
    return Quorum.isMet(membership(), this::granting) && !contradictsOwnLog();
  }

  /** Whether a win would rest on a roll call or a trusted disk. */
  boolean needsEvidence() {
    return CommitEvidence.isNeeded(membership(), this::granting);
  }

  /** Whether a win would go against no {@link CommitEvidence}. */
  boolean passesEvidence() {
    return !needsEvidence() || objections().isEmpty();
  }

  /** Whether listeners have had time to reach this voter, and each that backs it. */
  boolean hasHeardListeners() {
    return voter.evidence().hasWaited()
        && answers.keySet().stream().noneMatch(this::awaitsListeners);
  }

  /**
   * A restart begins a member's own wait again, so one that keeps dying would stop the election for
   * good. Its short lives count too, once they add up to twice the wait.
   */
  private boolean awaitsListeners(String id) {
    return granting(id) != null
        && Objects.requireNonNull(answers.get(id)).awaitsListeners()
        && backedNanos.getOrDefault(id, 0L) < 2 * CommitEvidence.WAIT_NANOS;
  }

  /** Whether a member answers, and does not back this one. */
  boolean isRefused() {
    return answers.keySet().stream().anyMatch(id -> answering(id) != null && granting(id) == null);
  }

  boolean isUnanimous() {
    return RollCall.roll(membership()).stream().allMatch(each -> granting(each.getId()) != null);
  }

  RollCall takeRoll() {
    return RollCall.take(membership(), this::granting).byLastLeader(voter.record().ledLastTerm());
  }

  boolean meets(RollCall rollCall) {
    return rollCall.isMet(membership(), this::granting)
        && !contradictsOwnLog()
        && !RollCall.haveMostEarlierVotersLostData(voter.log().beforeOpenChange(), this::granting);
  }

  /** The silent members of the roll, if a majority answers and yet too few are verified. */
  List<String> waitingFor() {
    return needsRollCall()
        ? RollCall.roll(membership()).stream()
            .map(Member::getId)
            .filter(id -> answering(id) == null)
            .sorted()
            .toList()
        : List.of();
  }

  /** Why the members that answer cannot elect this one, and what to do about it; or empty. */
  String obstacle() {
    if (contradictsOwnLog()) {
      return FirstElection.advice(membership(), voter.id(), false);
    }
    List<String> leftOut = leftOutOfCreation();
    if (!leftOut.isEmpty()) {
      return ("Most voters were created or restored again, but not %s, which may have writes that"
              + " they lack. Stop them all, and create or restore every one on an empty folder.")
          .formatted(String.join(", ", leftOut));
    }
    String mixed = Origins.describeMismatch(membership(), this::heard);
    if (!mixed.isEmpty()) {
      return mixed;
    }
    List<String> silent = waitingFor();
    boolean rollAnswers = needsRollCall() && silent.isEmpty();
    // This comes first, since the cluster may be well and only out of reach.
    for (Member member : rollAnswers ? RollCall.roll(membership()) : List.<Member>of()) {
      Incarnation answer = Objects.requireNonNull(answering(member.getId()));
      // With most disks lost, the advice to trust the others would lose writes.
      if (FirstElection.isBlockedBy(membership(), answer, this::answering)
          && !haveTooManyLostData()) {
        return FirstElection.advice(membership(), member.getId(), answer.getLost());
      }
      if (RollCall.isOutdated(membership(), answer)) {
        return ("The configuration of %s records a voter that this log does not know, so this disk"
                + " may be an old copy. Start the voters that were added. If the configuration is"
                + " wrong, correct its \"voters\" and \"votersAdded\".")
            .formatted(member.getId());
      }
    }
    if (haveTooManyLostData()) {
      return (RollCall.mayHaveChanged(membership(), this::answering)
              ? "Half of the voters or more have lost data since a change of voters began,"
              : "A majority of the voters have lost data,")
          + " so acknowledged writes may be missing."
          + " Bring back their disks, or restore a backup into a new cluster.";
    }
    if (!silent.isEmpty() && voter.log().isBlank() && voter.record().incarnation().hasOrigin()) {
      return "A new or restored cluster needs every voter for its first election, so it is waiting"
          + " for "
          + String.join(", ", silent)
          + ". Start them.";
    }
    if (!silent.isEmpty()) {
      return "Too few voters can prove that their disks are current, so the cluster is waiting for "
          + String.join(", ", silent)
          + ". Start them; or, if no disk was restored from a copy, restart the other voters once"
          + " with --trust-disk.";
    }
    boolean couldElect = rollAnswers || Quorum.isMet(membership(), this::answering);
    return couldElect && CommitEvidence.isNeeded(membership(), this::answering)
        ? objections().advice(membership())
        : "";
  }

  private boolean haveTooManyLostData() {
    Membership judged =
        RollCall.withoutOwnAnnouncement(
            membership(), voter.record().ledLastTerm(), this::answering);
    return RollCall.haveTooManyLostData(judged, this::answering)
        || RollCall.haveMostEarlierVotersLostData(voter.log().beforeOpenChange(), this::answering);
  }

  /** The voters that have a history, if most of the voters are whole and yet have none. */
  private List<String> leftOutOfCreation() {
    List<Member> voters = Memberships.voters(membership());
    List<String> withHistory = new ArrayList<>();
    int created = 0;
    for (Member member : voters) {
      Incarnation incarnation = heard(member.getId());
      if (incarnation != null && incarnation.getLoggedHistory() != 0) {
        withHistory.add(member.getId());
      } else if (incarnation != null && isBlank(incarnation) && !incarnation.getLost()) {
        created++;
      }
    }
    return 2 * created > voters.size() ? withHistory : List.of();
  }

  private Objections objections() {
    Objections objections = new Objections(voter.options().discarded());
    for (Member member : membership().getMembersList()) {
      Incarnation heard = answering(member.getId());
      if (heard != null) {
        voter
            .record()
            .lackedWatermarks(heard)
            .filter(each -> !voter.record().isDiscarded(each))
            .forEach(each -> objections.add(member.getId(), true, each));
      }
    }
    for (CommitProof proof : voter.evidence().unmet()) {
      objections.add(proof.getWitness(), proof.getOfVoter(), Watermark.of(proof.getEntry()));
    }
    return objections;
  }

  private boolean contradictsOwnLog() {
    return FirstElection.isContradicted(
        membership(), voter.options().startupVoters().stream().map(Peer::id).toList());
  }

  private boolean needsRollCall() {
    List<Member> voters = Memberships.voters(membership());
    long answered = voters.stream().filter(member -> answering(member.getId()) != null).count();
    return 2 * answered > voters.size() && !Quorum.isMet(membership(), this::answering);
  }

  private Membership membership() {
    return voter.log().membership();
  }

  private @Nullable Incarnation granting(String id) {
    Answer answer = answers.get(id);
    return answer == null || answer.granted() ? answering(id) : null;
  }

  private @Nullable Incarnation answering(String id) {
    Incarnation heard = heard(id);
    Member member = Memberships.find(membership(), id);
    return heard != null && member != null && RollCall.wasCreatedAgain(member, heard)
        ? heard.toBuilder().setLost(true).build()
        : heard;
  }

  private static boolean isBlank(Incarnation incarnation) {
    return incarnation.getBlankStartIdsCount() > 0;
  }

  private @Nullable Incarnation heard(String id) {
    if (id.equals(voter.id())) {
      return voter.record().incarnation();
    }
    Answer answer = answers.get(id);
    return answer != null && voter.now() - answer.at() < answerLifeNanos
        ? answer.incarnation()
        : null;
  }
}

package quarry.meta.consensus.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.RaftMessage;
import quarry.meta.consensus.wire.Standing;
import quarry.meta.consensus.wire.VoteRequest;

/** One campaign's requests for votes or pre-votes, and the latest answer from each voter. */
final class Canvass {
  private record Answer(Standing standing, boolean granted, long at) {}

  private final Voter voter;
  private final VoteRequest request;
  private final long answerLifeNanos;
  private final Map<String, Answer> answers = new HashMap<>();
  private long askAt;

  /** An answer is forgotten after {@code answerLifeNanos}. */
  Canvass(Voter voter, boolean preVote, long answerLifeNanos) {
    this.voter = voter;
    this.answerLifeNanos = answerLifeNanos;
    this.request =
        VoteRequest.newBuilder()
            .setPreVote(preVote)
            .setLast(voter.log().last())
            .setCampaign(voter.random().nextLong())
            .build();
  }

  void onVote(Peer from, RaftMessage message) {
    if (message.getVote().getCampaign() == request.getCampaign()) {
      answers.put(
          from.id(), new Answer(message.getSender(), message.getVote().getGranted(), voter.now()));
    }
  }

  /** Asks everyone, about once a heartbeat, since a request or its answer may be lost. */
  void ask() {
    if (voter.now() < askAt) {
      return;
    }
    long heartbeat = voter.options().heartbeatNanos();
    askAt = voter.now() + heartbeat / 2 + voter.random().nextLong(heartbeat);
    for (Member member : voter.log().membership().getMembersList()) {
      if (!member.getId().equals(voter.id())) {
        voter.send(Members.peer(member), RaftMessage.newBuilder().setVoteRequest(request));
      }
    }
  }

  long askAt() {
    return askAt;
  }

  boolean isWon() {
    return isQuorum(id -> standingOf(id, true));
  }

  /** The silent voters, if a majority answers and yet too few of those are verified. */
  List<String> waitingFor() {
    if (!isMajority(standing -> true) || isQuorum(id -> standingOf(id, false))) {
      return List.of();
    }
    Set<String> everyVoter = new TreeSet<>();
    for (Member member : Members.voters(voter.log().membership())) {
      everyVoter.add(member.getId());
      Standing standing = standingOf(member.getId(), false);
      if (standing != null) {
        everyVoter.addAll(standing.getConfiguredVotersList());
      }
    }
    everyVoter.remove(voter.log().membership().getLastRemoved());
    return everyVoter.stream().filter(id -> standingOf(id, false) == null).toList();
  }

  /** Why the voters that answer can elect nobody, or empty. */
  String obstacle() {
    if (isMajority(Standing::getLost)) {
      return "A majority of the voters have lost data, so acknowledged writes may be missing."
          + " Bring back their disks, or restore a backup into a new cluster.";
    }
    List<String> silent = waitingFor();
    return silent.isEmpty()
        ? ""
        : "Too few voters can prove that their disks are current, so the cluster is waiting for "
            + String.join(", ", silent)
            + ". Start them; or take any that were removed out of the configuration; or, if no disk"
            + " was restored from a copy, restart the other voters once with --trust-disk.";
  }

  private boolean isQuorum(Function<String, @Nullable Standing> agreeing) {
    return Quorum.isMet(voter.log().membership(), agreeing);
  }

  private boolean isMajority(Predicate<Standing> test) {
    List<Member> voters = Members.voters(voter.log().membership());
    long count =
        voters.stream()
            .map(member -> standingOf(member.getId(), false))
            .filter(standing -> standing != null && test.test(standing))
            .count();
    return count > voters.size() / 2;
  }

  private @Nullable Standing standingOf(String id, boolean onlyIfGranted) {
    if (id.equals(voter.id())) {
      return voter.record().standing();
    }
    Answer answer = answers.get(id);
    boolean counts =
        answer != null
            && voter.now() - answer.at() < answerLifeNanos
            && (answer.granted() || !onlyIfGranted);
    return counts ? Objects.requireNonNull(answer).standing() : null;
  }
}

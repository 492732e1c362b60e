package quarry.meta.consensus.raft;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Standing;

/** A leader's links to the other members, and what their answers add up to. */
final class Followers {
  private final Voter voter;
  private final RollCall rollCall;
  private final Map<String, Replicator> links = new LinkedHashMap<>();
  private Membership linked = Membership.getDefaultInstance();

  Followers(Voter voter, RollCall rollCall) {
    this.voter = voter;
    this.rollCall = rollCall;
  }

  /** One link for each other member of the newest membership. */
  Collection<Replicator> all() {
    Membership membership = voter.log().membership();
    if (!membership.equals(linked)) {
      linked = membership;
      List<Peer> peers = membership.getMembersList().stream().map(Members::peer).toList();
      links.values().removeIf(link -> !peers.contains(link.peer()));
      for (Peer peer : peers) {
        if (!peer.id().equals(voter.id())) {
          links.computeIfAbsent(peer.id(), id -> new Replicator(voter, peer));
        }
      }
    }
    return links.values();
  }

  @Nullable Replicator get(String id) {
    return links.get(id);
  }

  /** The latest standing heard from a member, the leader included. */
  @Nullable Standing standingOf(String id) {
    return standingIf(id, true, link -> true);
  }

  /** The standings of the leader, and of the members that pass the test. */
  Function<String, @Nullable Standing> standingsIf(Predicate<Replicator> test) {
    return id -> standingIf(id, true, test);
  }

  /** The standing of a member, the leader included, if it has the log on disk up to an index. */
  @Nullable Standing standingIfStored(String id, long index) {
    return standingIf(
        id, voter.log().durableIndex() >= index, link -> link.durableIndex() >= index);
  }

  /** Whether a member has been silent for so long that it is not worth waiting for. */
  boolean isDown(String id) {
    Replicator link = links.get(id);
    return link != null && link.silenceNanos() >= voter.options().patienceNanos();
  }

  boolean isVerified(Replicator link) {
    Member member = Members.find(voter.log().membership(), link.peer().id());
    Standing standing = link.standing();
    return member != null && standing != null && Quorum.isVerified(member, standing);
  }

  /** Whether it has answered so recently that it is probably up. */
  boolean isReachable(Replicator link) {
    return link.answeredWithin(voter.options().electionNanos());
  }

  /** The highest index that a quorum has on disk, if above the commit index. */
  long quorumIndex() {
    long best = raise(voter.log().commitIndex(), voter.log().durableIndex());
    for (Replicator link : all()) {
      best = raise(best, link.durableIndex());
    }
    return best;
  }

  /** Whether the leader and the members that pass the test are a quorum. */
  boolean isQuorum(Predicate<Replicator> test) {
    return isQuorumOf(standingsIf(test));
  }

  List<RaftStatus.FollowerStatus> status() {
    return all().stream()
        .map(
            link ->
                new RaftStatus.FollowerStatus(
                    link.peer().id(), link.durableIndex(), isVerified(link), isReachable(link)))
        .toList();
  }

  private long raise(long best, long index) {
    return index > best && isQuorumOf(id -> standingIfStored(id, index)) ? index : best;
  }

  private boolean isQuorumOf(Function<String, @Nullable Standing> agreeing) {
    Membership membership = voter.log().membership();
    return Quorum.isMet(membership, agreeing) || rollCall.isMet(membership, agreeing);
  }

  private @Nullable Standing standingIf(String id, boolean self, Predicate<Replicator> test) {
    if (id.equals(voter.id())) {
      return self ? voter.record().standing() : null;
    }
    Replicator link = links.get(id);
    return link != null && test.test(link) ? link.standing() : null;
  }
}

package quarry.meta.consensus.raft;

import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.History;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Standing;
import quarry.meta.protocol.FormatLevel;

/**
 * A leader's changes to the membership. The set of voters changes by one at a time, and only after
 * the leader has committed in its term (Raft thesis, 4.1). Naming a start id leaves the set as it
 * is, so it never has to wait.
 */
final class Reconfiguration {
  private static final Logger LOG = LoggerFactory.getLogger(Reconfiguration.class);

  /** Every member costs the leader a copy of the log; read capacity comes from listeners. */
  private static final int MAX_MEMBERS = 9;

  private static final Verdict BUSY = Verdict.busy("an earlier change has yet to commit");

  private final Voter voter;
  private final Followers followers;
  private final BooleanSupplier leaderIsSettled;

  Reconfiguration(Voter voter, Followers followers, BooleanSupplier leaderIsSettled) {
    this.voter = voter;
    this.followers = followers;
    this.leaderIsSettled = leaderIsSettled;
  }

  /** Logs a new format level and new start ids, and promotes a member that is ready. */
  void poll() {
    Membership named = membership();
    int level = voter.transport().requiredLevel();
    if (level > FormatLevel.of(named.getFormatLevel())) {
      named = named.toBuilder().setFormatLevel(level).setHistory(history()).build();
    }
    for (Member member : membership().getMembersList()) {
      Standing standing = followers.standingOf(member.getId());
      if (standing != null && !standing.getStartId().equals(member.getStartId())) {
        named = Members.with(named, member.toBuilder().setStartId(standing.getStartId()).build());
      }
    }
    if (!named.equals(membership())) {
      append(named);
    }
    for (Member member : membership().getMembersList()) {
      if (member.getJoining() && mayChange() && isReady(member)) {
        LOG.info("Promoting {} to voter", member.getId());
        append(Members.with(membership(), member.toBuilder().setJoining(false).build()));
      }
    }
  }

  /** Adds a member that receives the log, and is promoted once it is caught up and verified. */
  Verdict add(Peer peer) {
    if (peer.id().isEmpty() || peer.address().isEmpty()) {
      return Verdict.refused("a voter needs an id and an address");
    }
    for (Member member : membership().getMembersList()) {
      if (Members.peer(member).equals(peer)) {
        return Verdict.accepted(peer.id() + " is already a member");
      }
      if (member.getId().equals(peer.id()) || member.getAddress().equals(peer.address())) {
        return Verdict.refused(member.getId() + " is already a member at " + member.getAddress());
      }
    }
    if (membership().getMembersCount() >= MAX_MEMBERS) {
      return Verdict.refused("a cluster has at most " + MAX_MEMBERS + " voters");
    }
    if (!mayChange()) {
      return BUSY;
    }
    append(Members.with(membership(), Members.member(peer).setJoining(true).build()));
    return Verdict.accepted(peer.id() + " will vote once it has caught up");
  }

  Verdict remove(String id) {
    Member member = Members.find(membership(), id);
    if (member == null) {
      return Verdict.accepted(id + " is not a member");
    }
    if (!mayChange()) {
      return BUSY;
    }
    Membership rest = Members.without(membership(), member);
    if (!followers.isQuorum(rest, followers::isReachable)) {
      return Verdict.refused("without " + id + ", the voters that are up would be no quorum");
    }
    append(rest);
    return Verdict.accepted("removing " + id);
  }

  private boolean mayChange() {
    return leaderIsSettled.getAsBoolean() && voter.log().isMembershipCommitted();
  }

  private boolean isReady(Member member) {
    Replicator link = followers.get(member.getId());
    return link != null
        && followers.isVerified(link)
        && followers.isReachable(link)
        && link.isCaughtUp();
  }

  /** The log's history, or a new one if it has none yet. */
  private History history() {
    if (membership().hasHistory()) {
      return membership().getHistory();
    }
    return History.newBuilder()
        .setId(voter.random().nextLong() | 1)
        .setSinceIndex(membership().getIndex() == 0 ? 0 : voter.log().lastIndex() + 1)
        .build();
  }

  private Membership membership() {
    return voter.log().membership();
  }

  private void append(Membership membership) {
    Membership placed = membership.toBuilder().setIndex(voter.log().lastIndex() + 1).build();
    voter.log().append(voter.record().term(), Entry.Kind.MEMBERSHIP, placed.toByteString());
  }
}

package quarry.meta.consensus.raft;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.Ack;
import quarry.meta.consensus.wire.Append;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.RaftMessage;
import quarry.meta.protocol.FormatLevel;

/** Takes entries from the term's leader, if there is one, and notices when it has gone. */
final class Follower implements Role {
  private final VoterContext voter;
  private @Nullable Peer leader;
  private ByteString leaderStartId = ByteString.EMPTY;
  private long leaderLiveUntil;
  private long campaignAt;
  private boolean gaveWay;
  private boolean takeOver;

  /** The log equals the leader's up to here. */
  private long matchedIndex;

  private long arrivingBytes;
  private long highestSerial;
  private long ackedIndex;
  private boolean ackDue;
  private boolean isHoldingBack;
  private @Nullable Position checkpointNeeded;

  /** The vote that this follower has cast, until it is saved and can be sent. */
  private @Nullable Runnable heldVote;

  Follower(VoterContext voter) {
    this(voter, 0);
  }

  /** Gives the other voters a head start in the next election. */
  Follower(VoterContext voter, long headStartNanos) {
    this.voter = voter;
    campaignAt = voter.now() + headStartNanos + voter.backoff().nanos() + stagger();
  }

  @Nullable Peer leader() {
    return leader;
  }

  /** Whether it has heard a leader so recently that it refuses pre-votes. */
  boolean hasLiveLeader() {
    return voter.now() < leaderLiveUntil;
  }

  /** Whether it would have given up on its leader by now, if its log let it campaign. */
  boolean isStranded() {
    return isTimeToCampaign() && !voter.mayCampaign();
  }

  @Nullable Position checkpointNeeded() {
    return checkpointNeeded;
  }

  /** Takes a message from the leader of the current term. */
  void onLeaderMessage(Peer from, RaftMessage message) {
    leader = from;
    voter.backoff().onLeader();
    leaderStartId = message.getSender().getStartId();
    if (!message.getUnheard()) {
      leaderLiveUntil = voter.now() + voter.options().leaderTimeoutNanos();
      campaignAt = leaderLiveUntil + voter.options().heartbeatNanos();
      gaveWay = false;
    }
    if (message.hasAppend()) {
      onAppend(message.getAppend());
    } else if (message.hasHeartbeat()) {
      highestSerial = Math.max(highestSerial, message.getHeartbeat().getSerial());
      ackDue = true;
    } else {
      takeOver = voter.mayCampaign();
    }
  }

  void onArriving(Peer from, long bytes) {
    if (leader != null && leader.id().equals(from.id())) {
      arrivingBytes = bytes;
    }
  }

  /** A closed connection most often means a dead process, so there is no need to wait. */
  void onDisconnected(Peer peer) {
    if (leader != null && leader.id().equals(peer.id()) && hasLiveLeader()) {
      leaderLiveUntil = 0;
      // The others need a moment to notice too.
      campaignAt = voter.now() + voter.options().heartbeatNanos() / 10;
    }
  }

  /** Lets a rival finish its campaign. Only once, as the rival may be unable to hear its votes. */
  void giveWay() {
    if (!gaveWay) {
      gaveWay = true;
      campaignAt = Math.max(campaignAt, voter.now() + voter.options().heartbeatNanos());
    }
  }

  void holdBack(boolean hold) {
    isHoldingBack = hold;
  }

  void sendOnceSaved(Runnable vote) {
    heldVote = vote;
  }

  @Override
  public Role poll() {
    if (takeOver) {
      return new Candidate(voter, RollCall.NONE);
    }
    if (!voter.record().isSaved()) {
      // A slow disk here is probably slow at the candidate too, so its time starts afterwards.
      campaignAt = Math.max(campaignAt, voter.now() + voter.backoff().nanos());
      return this;
    }
    if (heldVote != null) {
      heldVote.run();
      heldVote = null;
    }
    if (ackDue || durableMatch() > ackedIndex) {
      acknowledge(Ack.newBuilder().setSerial(highestSerial));
    }
    if (isTimeToCampaign() && voter.mayCampaign()) {
      return new PreCandidate(voter);
    }
    return this;
  }

  @Override
  public long deadline() {
    long at = voter.now() < campaignAt ? campaignAt : campaignAt + turn();
    return at > voter.now() ? at : Long.MAX_VALUE;
  }

  private boolean isTimeToCampaign() {
    return voter.now() >= campaignAt && voter.now() >= campaignAt + turn();
  }

  private void onAppend(Append append) {
    RaftLog log = voter.log();
    arrivingBytes = 0;
    highestSerial = Math.max(highestSerial, append.getSerial());
    Position previous = append.getPrevious();
    if (!HashChain.holds(log.entries(), previous)) {
      refuse(append);
      return;
    }
    checkpointNeeded = null;
    if (log.lacksState() && previous.equals(log.entries().base()) && !beginSpool(append)) {
      return;
    }
    long matchedBefore = matchedIndex;
    matchedIndex = Math.max(matchedIndex, log.accept(previous, append.getEntriesList()));
    long commitBefore = log.commitIndex();
    log.commit(Math.min(append.getCommit(), matchedIndex));
    // Entries are acknowledged when they are durable, and news of a commit needs no answer.
    ackDue |=
        append.getEntriesCount() == 0
            && (matchedIndex > matchedBefore || log.commitIndex() == commitBefore);
  }

  /**
   * Every file of a spool must name its membership, since the checkpoint may never arrive. Entries
   * without one were meant for an earlier, verified start of this voter, and the leader will send
   * them again. Below level 4 they are taken, since a leader of 0.5.0 never names one.
   */
  private boolean beginSpool(Append append) {
    Log spool = voter.log().entries();
    long base = append.getPrevious().getIndex();
    if (append.hasMembership()) {
      spool.noteMembership(base, append.getMembership());
    }
    return append.getEntriesCount() == 0
        || spool.membershipAt(base) != null
        || voter.transport().requiredLevel() < FormatLevel.FOURTH;
  }

  private void refuse(Append append) {
    long previousIndex = append.getPrevious().getIndex();
    // A late message may name a base that this log has meanwhile passed.
    if (append.hasCatchUpTo() && previousIndex > voter.log().commitIndex()) {
      checkpointNeeded = append.getCatchUpTo();
    }
    // The answer reports the commit index, which may have risen since the last poll.
    voter.record().keepHistory();
    if (voter.record().isSaved()) {
      acknowledge(
          Ack.newBuilder().setSerial(append.getSerial()).setRetryAfter(retryAfter(previousIndex)));
    }
  }

  /** The likeliest place at which the logs agree. A conflict rules out its whole term at once. */
  private long retryAfter(long refusedIndex) {
    RaftLog log = voter.log();
    if (refusedIndex > log.lastIndex()) {
      return log.lastIndex();
    }
    long index = Math.max(refusedIndex, log.commitIndex());
    long term = log.entries().positionAt(index).getTerm();
    while (index > log.commitIndex() && log.entries().positionAt(index).getTerm() == term) {
      index--;
    }
    return index;
  }

  private void acknowledge(Ack.Builder ack) {
    ackDue = false;
    ackedIndex = durableMatch();
    ack.setMatched(matchedIndex).setDurable(ackedIndex).setCommit(voter.log().commitIndex());
    ack.setArrivingBytes(arrivingBytes);
    voter.reply(
        Objects.requireNonNull(leader), leaderStartId, RaftMessage.newBuilder().setAck(ack));
  }

  private long durableMatch() {
    return isHoldingBack ? ackedIndex : Math.min(matchedIndex, voter.log().durableIndex());
  }

  /**
   * Voters campaign in the order in which they come after the leader in the membership. Any other
   * member would have to hand over, so it lets them all try first.
   */
  private long turn() {
    if (!Memberships.isVoter(voter.log().membership(), voter.id())) {
      return voter.options().electionNanos();
    }
    if (leader == null) {
      return 0;
    }
    List<String> ids =
        Memberships.voters(voter.log().membership()).stream().map(Member::getId).toList();
    int places = ids.indexOf(voter.id()) - ids.indexOf(leader.id()) - 1;
    return Math.floorMod(places, Math.max(1, ids.size())) * voter.options().staggerNanos();
  }

  /** With no leader to count from, chance sets the order. */
  private long stagger() {
    return voter.random().nextLong(voter.options().electionNanos() / 2);
  }
}

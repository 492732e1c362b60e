package quarry.meta.consensus.raft;

import com.google.protobuf.ByteString;
import java.util.random.RandomGenerator;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.Transport;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.consensus.wire.RaftMessage;

/** What a voter keeps in every role, and its way of sending. */
record VoterContext(
    RaftOptions options,
    AwakeClock clock,
    RandomGenerator random,
    Transport transport,
    VoterRecord record,
    CommitEvidence evidence,
    ElectionBackoff backoff,
    RaftLog log) {

  String id() {
    return options.self().id();
  }

  long now() {
    return clock.now();
  }

  /** Whether this voter may ask for votes. One that is waiting for its disk would lead badly. */
  boolean mayCampaign() {
    return MembershipRules.mayCampaign(log.membership(), id())
        && !log.lacksState()
        && record.isSaved()
        && log.isSynced();
  }

  void send(Peer to, RaftMessage.Builder message) {
    message.setTerm(record.term()).setSender(record.incarnation());
    Transport.Lane lane = message.hasAppend() ? Transport.Lane.STREAM : Transport.Lane.CONTROL;
    transport.send(to, lane, PeerMessage.newBuilder().setRaft(message).build());
  }

  void reply(Peer to, ByteString askerStartId, RaftMessage.Builder message) {
    send(to, message.setAskerStartId(askerStartId));
  }
}

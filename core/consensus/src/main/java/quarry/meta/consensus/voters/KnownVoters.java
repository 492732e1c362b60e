package quarry.meta.consensus.voters;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.raft.Memberships;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.VoterView;

/**
 * The voters and their leader, as far as this node has heard. This says whom to ask, and is never
 * used to judge a quorum.
 */
public final class KnownVoters {
  private static final Comparator<VoterView> BY_AGE_OF_VOTERS =
      Comparator.comparingLong(VoterView::getLogTerm)
          .thenComparingLong(VoterView::getMembershipIndex);

  private VoterView view = VoterView.getDefaultInstance();
  private List<Peer> peers = List.of();
  private @Nullable Peer caller;

  public VoterView view() {
    return view;
  }

  /** The same list, by identity, until the voters change. */
  public List<Peer> peers() {
    return peers;
  }

  public @Nullable Peer leader() {
    return peers.stream().filter(p -> p.id().equals(view.getLeaderId())).findAny().orElse(null);
  }

  /** Takes a view's leader unless its term is earlier, and its voters unless they are older. */
  public void learn(VoterView heard) {
    if (heard.getVotersCount() == 0 || heard.equals(view)) {
      return;
    }
    VoterView ofVoters = BY_AGE_OF_VOTERS.compare(heard, view) >= 0 ? heard : view;
    VoterView ofLeader = heard.getTerm() >= view.getTerm() ? heard : view;
    boolean changed = !ofVoters.getVotersList().equals(view.getVotersList());
    view =
        ofVoters.toBuilder()
            .setTerm(ofLeader.getTerm())
            .setLeaderId(ofLeader.getLeaderId())
            .build();
    if (changed) {
      listPeers();
    }
  }

  /**
   * Puts first a leader or candidate that is calling a voter which needs a checkpoint, or with null
   * forgets it. That voter's own log and configuration may name nobody who is still there.
   */
  public void setCaller(@Nullable Peer peer) {
    if (!Objects.equals(peer, caller)) {
      caller = peer;
      listPeers();
    }
  }

  private void listPeers() {
    Stream<Peer> named =
        view.getVotersList().stream()
            .filter(member -> caller == null || !member.getId().equals(caller.id()))
            .map(member -> new Peer(member.getId(), member.getAddress()));
    peers = Stream.concat(Stream.ofNullable(caller), named).toList();
  }

  /**
   * Takes a voter's own account.
   *
   * @param leaderId empty if it knows of none
   * @param logTerm of the last entry in its log
   */
  public void learn(long term, String leaderId, Membership membership, long logTerm) {
    VoterView.Builder heard =
        VoterView.newBuilder()
            .setTerm(term)
            .setLeaderId(leaderId)
            .setLogTerm(logTerm)
            .setMembershipIndex(membership.getIndex());
    for (Member member : Memberships.voters(membership)) {
      heard.addVoters(member.toBuilder().clearStartId().clearFormerAddresses());
    }
    learn(heard.build());
  }
}

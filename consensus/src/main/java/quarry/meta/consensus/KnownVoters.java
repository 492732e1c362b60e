package quarry.meta.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.VoterView;

/**
 * The voters and their leader, as far as this node has heard. This says whom to ask, and is never
 * used to judge a quorum.
 */
public final class KnownVoters {
  private VoterView view = VoterView.getDefaultInstance();
  private List<Peer> peers = List.of();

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

  /** Takes a view, unless it is empty or from an earlier term. */
  public void learn(VoterView heard) {
    if (heard.getTerm() < view.getTerm() || heard.getVotersCount() == 0) {
      return;
    }
    if (!heard.getVotersList().equals(view.getVotersList())) {
      peers = heard.getVotersList().stream().map(m -> new Peer(m.getId(), m.getAddress())).toList();
    }
    view = heard;
  }

  /** Takes a voter's own account. The leader's id is empty if it knows of none. */
  public void learn(long term, String leaderId, Membership membership) {
    VoterView.Builder heard = VoterView.newBuilder().setTerm(term).setLeaderId(leaderId);
    for (Member member : membership.getMembersList()) {
      if (!member.getJoining()) {
        heard.addVoters(member.toBuilder().clearStartId());
      }
    }
    learn(heard.build());
  }
}

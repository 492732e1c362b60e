package quarry.meta.simulation.cluster;

import java.util.List;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.raft.Memberships;
import quarry.meta.consensus.wire.Membership;

/** What a node's configuration file says of the voters. */
public record Configuration(List<Peer> voters, int votersAdded) {
  public static Configuration of(Membership membership) {
    return new Configuration(Memberships.voterPeers(membership), membership.getVotersAdded());
  }
}

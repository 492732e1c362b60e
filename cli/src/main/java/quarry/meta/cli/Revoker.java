package quarry.meta.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.UnavailableException;
import quarry.meta.protocol.Revocations;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.VoterStatus;
import quarry.meta.security.Authority;
import quarry.meta.security.Holder;
import quarry.meta.security.KeyAdoption;
import quarry.meta.security.Role;
import quarry.meta.security.SecretRotation;

/**
 * Revokes a credential, or replaces the root secret, at the authority and in the running cluster.
 */
record Revoker(Authority authority, QuarryClient client) {
  /**
   * Revokes every credential of a name.
   *
   * @param leaked whether the adopted keys end too, and a rotation is to follow
   */
  void revoke(String name, boolean isNode, boolean leaked) throws IOException {
    List<Holder> voters = revokedVoters(name);
    if (!voters.isEmpty()) {
      requireQuorumWithout(name, voters, leaderStatus().getVotersList());
    }
    Revocations list = authority.revoke(name);
    if (leaked) {
      list = new KeyAdoption(authority).revokeAdoptedKeys();
    }
    client.admin().revoke(list.text());
    authority.tellNodes(list);
    if (isNode) {
      authority.tellClients(list);
    }
  }

  /** Returns false if it finished an earlier rotation, with that one's secret. */
  boolean rotate(Duration overlap) throws IOException {
    return new SecretRotation(authority)
        .rotate(
            !overlap.isZero(),
            this::mayBeLogged,
            next -> client.admin().rotateSecret(next, overlap));
  }

  private boolean mayBeLogged(String fingerprint) {
    // This changes nothing. But an earlier run's request commits before it, or is refused.
    client.admin().addStorageClass(StorageClasses.STANDARD);
    NodeStatus leader = leaderStatus();
    // Once this read is answered, the leader has applied every change that was acknowledged.
    client.at(leader.getAddress()).readIndex();
    leader = client.admin().status(leader.getAddress());
    return leader.getLoggedSecret().equals(fingerprint);
  }

  /** The list is sent whole, so it also brings any earlier revocation that never arrived. */
  private List<Holder> revokedVoters(String name) throws IOException {
    return authority.issued().stream()
        .filter(each -> each.revoked() || each.holder().name().equals(name))
        .map(Authority.Issued::holder)
        .filter(holder -> holder.role() == Role.VOTER)
        .toList();
  }

  /** Refuses a revocation that would leave the voters without a quorum. */
  private void requireQuorumWithout(String name, List<Holder> revoked, List<VoterStatus> members)
      throws IOException {
    List<VoterStatus> voters = members.stream().filter(voter -> !voter.getJoining()).toList();
    Set<String> lost = new TreeSet<>();
    int left = 0;
    for (VoterStatus voter : voters) {
      NodeStatus status = voter.getReachable() ? statusOf(voter) : NodeStatus.getDefaultInstance();
      if (voter.getId().equals(name)
          || (voter.getReachable() && isAmong(revoked, voter.getId(), status))) {
        lost.add(voter.getId());
      } else if (voter.getVerified() && status.getVerified()) {
        left++;
      }
    }
    if (!lost.isEmpty() && 2 * left <= voters.size()) {
      throw new IllegalArgumentException(
          ("without %s, only %d of the %d voters would count, and the cluster would stop. Nothing"
                  + " was revoked. First bring the others back, or remove or replace this voter")
              .formatted(String.join(" and ", lost), left, voters.size()));
    }
  }

  /**
   * A name that was added again may still run on its old key. A voter that has just stopped cannot
   * say.
   */
  private boolean isAmong(List<Holder> revoked, String id, NodeStatus status) throws IOException {
    return status.hasKeyId()
        ? revoked.stream().anyMatch(holder -> holder.keyId().equals(status.getKeyId()))
        : authority.issued().stream()
            .filter(each -> each.holder().name().equals(id))
            .allMatch(Authority.Issued::revoked);
  }

  /** Empty if it is down, which the leader takes a moment to notice. */
  private NodeStatus statusOf(VoterStatus voter) {
    try {
      return client.admin().status(voter.getAddress());
    } catch (UnavailableException down) {
      return NodeStatus.getDefaultInstance();
    }
  }

  private NodeStatus leaderStatus() {
    client.readIndex();
    return client.admin().leaderStatus();
  }
}

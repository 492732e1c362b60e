package quarry.meta.cli;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.UnavailableException;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.VoterStatus;
import quarry.meta.security.Authority;
import quarry.meta.security.Holder;

/** Revokes a credential at the authority and in the running cluster. */
record Revoker(Authority authority, QuarryClient client) {
  /** Returns whether the revocation is in the log, as it is from format level 2. */
  boolean revoke(String name) throws IOException {
    Set<String> voters = revokedVoters(name);
    if (!voters.isEmpty()) {
      requireQuorumWithout(name, voters, leaderStatus().getVotersList());
    }
    String list = authority.revoke(name).text();
    NodeStatus leader = leaderStatus();
    client.admin().revoke(list);
    boolean logged = leader.getFormatLevel() >= FormatLevel.SECOND;
    if (logged) {
      authority.issueLongKeys();
    }
    return logged;
  }

  /** The list is sent whole, so it also brings any earlier revocation that never arrived. */
  private Set<String> revokedVoters(String name) throws IOException {
    List<Authority.Issued> issued = authority.issued();
    Set<String> names = new TreeSet<>();
    issued.forEach(credential -> names.add(credential.holder().name()));
    issued.stream()
        .filter(credential -> !credential.revoked() && !credential.holder().name().equals(name))
        .forEach(valid -> names.remove(valid.holder().name()));
    names.removeIf(each -> !Holder.isVoterId(each));
    return names;
  }

  /** It is judged here, and not by the leader, so that it holds under a leader of any release. */
  private void requireQuorumWithout(String name, Set<String> revoked, List<VoterStatus> members) {
    List<VoterStatus> voters = members.stream().filter(voter -> !voter.getJoining()).toList();
    List<String> lost =
        voters.stream()
            .filter(voter -> voter.getReachable() || voter.getId().equals(name))
            .map(VoterStatus::getId)
            .filter(revoked::contains)
            .sorted()
            .toList();
    if (lost.isEmpty()) {
      return;
    }
    long left =
        voters.stream()
            .filter(voter -> voter.getReachable() && voter.getVerified())
            .filter(voter -> !revoked.contains(voter.getId()) && answers(voter))
            .count();
    if (2 * left <= voters.size()) {
      throw new IllegalArgumentException(
          ("without %s, only %d of the %d voters would count, and the cluster would stop. Nothing"
                  + " was revoked. First bring the others back, or remove or replace this voter")
              .formatted(String.join(" and ", lost), left, voters.size()));
    }
  }

  /** The leader takes a moment to notice that a voter has died. */
  private boolean answers(VoterStatus voter) {
    try {
      return client.admin().status(voter.getAddress()).getVerified();
    } catch (UnavailableException down) {
      return false;
    }
  }

  private NodeStatus leaderStatus() {
    // Waits out an election, and fails if there is no leader.
    client.readIndex();
    String address = client.admin().directory().getLeader().getAddress();
    NodeStatus status = address.isEmpty() ? null : client.admin().status(address);
    if (status == null || !status.getRole().equals("leader")) {
      throw new IllegalStateException("the leader is changing; run this again");
    }
    return status;
  }
}

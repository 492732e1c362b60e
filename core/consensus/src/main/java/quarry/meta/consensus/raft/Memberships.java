package quarry.meta.consensus.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.protocol.FormatLevel;

/** Look-ups and edits on the immutable {@link Membership} message. */
public final class Memberships {
  private Memberships() {}

  static Membership of(List<Peer> voters) {
    return Membership.newBuilder()
        .addAllMembers(voters.stream().map(peer -> member(peer).build()).toList())
        .build();
  }

  static Member.Builder member(Peer peer) {
    return Member.newBuilder().setId(peer.id()).setAddress(peer.address());
  }

  public static Peer peer(Member member) {
    return new Peer(member.getId(), member.getAddress());
  }

  public static @Nullable Member find(Membership membership, String id) {
    for (Member member : membership.getMembersList()) {
      if (member.getId().equals(id)) {
        return member;
      }
    }
    return null;
  }

  public static boolean isVoter(Membership membership, String id) {
    Member member = find(membership, id);
    return member != null && isVoter(member);
  }

  /** The other members receive the log, but count toward no majority. */
  public static boolean isVoter(Member member) {
    return !member.getJoining() && !member.getLeaving();
  }

  public static boolean isAtFirstLevel(Membership membership) {
    return FormatLevel.of(membership.getFormatLevel()) == FormatLevel.FIRST;
  }

  public static List<Member> voters(Membership membership) {
    return membership.getMembersList().stream().filter(Memberships::isVoter).toList();
  }

  static boolean haveSameVoters(Membership one, Membership other) {
    return voters(one).size() == voters(other).size()
        && voters(one).stream().allMatch(voter -> isVoter(other, voter.getId()));
  }

  /** The voters, as a configuration lists them. */
  public static List<Peer> voterPeers(Membership membership) {
    return voters(membership).stream().map(Memberships::peer).toList();
  }

  /** Replaces the member with the same id, or adds it. */
  static Membership with(Membership membership, Member member) {
    for (int i = 0; i < membership.getMembersCount(); i++) {
      if (membership.getMembers(i).getId().equals(member.getId())) {
        return membership.toBuilder().setMembers(i, member).build();
      }
    }
    return membership.toBuilder().addMembers(member).build();
  }

  static Membership without(Membership membership, Member member) {
    return membership.toBuilder()
        .removeMembers(membership.getMembersList().indexOf(member))
        .build();
  }
}

package quarry.meta.consensus.raft;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Standing;

/**
 * Who counts toward an election, a commit or a read check. A quorum is a majority of the voters,
 * all verified, or else every voter. The second form restarts a cluster after a site-wide power
 * cut, and is safe because some voter of every earlier majority still has its disk. Old disks hold
 * an old membership, so "every voter" includes those in the start-up configuration of each
 * unverified one.
 */
public final class Quorum {
  private Quorum() {}

  /**
   * Whether the voters that agree form a quorum.
   *
   * @param membership the newest in the candidate's or leader's log
   * @param agreeing gives the standing of a voter that agrees, and null for any other id
   */
  public static boolean isMet(
      Membership membership, Function<String, @Nullable Standing> agreeing) {
    int voters = 0;
    int present = 0;
    int verified = 0;
    int lost = 0;
    boolean configuredAgree = true;
    for (Member member : membership.getMembersList()) {
      if (member.getJoining()) {
        continue;
      }
      voters++;
      Standing standing = agreeing.apply(member.getId());
      if (standing != null) {
        present++;
        verified += isVerified(member, standing) ? 1 : 0;
        lost += standing.getLost() ? 1 : 0;
        for (String id : standing.getConfiguredVotersList()) {
          configuredAgree &= agreeing.apply(id) != null || id.equals(membership.getLastRemoved());
        }
      }
    }
    int majority = voters / 2 + 1;
    return verified >= majority
        || (voters > 0 && present == voters && configuredAgree && lost < majority);
  }

  /** A voter is verified only under the start id that the membership names for it. */
  static boolean isVerified(Member member, Standing standing) {
    return standing.getVerified()
        && (member.getStartId().equals(standing.getStartId())
            || standing.getVouchedStartIdsList().contains(member.getStartId()));
  }
}

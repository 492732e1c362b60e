package quarry.meta.consensus.raft;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.Incarnation;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;

/**
 * The usual quorum, and the only one for a read check: a majority of the voters, all verified.
 *
 * <p>A start counts only after the entry that names it has committed without its help, or by a
 * {@link RollCall}. So two such majorities meet in one start, which remembers what it promised, or
 * one of them holds a naming that defeats the other's log.
 */
public final class Quorum {
  private Quorum() {}

  /**
   * Whether the members that agree include a verified majority of the voters.
   *
   * @param membership the newest in the candidate's or leader's log
   * @param agreeing gives the incarnation of a member that agrees, and null for any other id
   */
  public static boolean isMet(
      Membership membership, Function<String, @Nullable Incarnation> agreeing) {
    int voters = 0;
    int verified = 0;
    for (Member member : membership.getMembersList()) {
      if (Memberships.isVoter(member)) {
        voters++;
        Incarnation incarnation = agreeing.apply(member.getId());
        verified += incarnation != null && isVerified(member, incarnation) ? 1 : 0;
      }
    }
    return 2 * verified > voters;
  }

  /** A member is verified only under the start id that the membership names for it. */
  static boolean isVerified(Member member, Incarnation incarnation) {
    return incarnation.getVerified()
        && (member.getStartId().equals(incarnation.getStartId())
            || incarnation.getVouchedStartIdsList().contains(member.getStartId()));
  }
}

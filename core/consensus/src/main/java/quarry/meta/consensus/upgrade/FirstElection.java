package quarry.meta.consensus.upgrade;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.raft.Memberships;
import quarry.meta.consensus.raft.Quorum;
import quarry.meta.consensus.raft.RollCall;
import quarry.meta.consensus.wire.Incarnation;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;

/**
 * The extra rules for electing a log that an old release left at format level 1. The winner raises
 * the level, so they apply to one election.
 *
 * <p>Level 1 neither announced changes of voters nor counted promotions, and release 0.1.0 removed
 * a voter in one step. So such a log cannot show that other voters went on without it. Only whole
 * disks can rule that out, and the configurations, which are rewritten after a change has
 * committed.
 */
public final class FirstElection {
  private FirstElection() {}

  /**
   * Whether a configuration contradicts a log that awaits its raise. With its own in that state, a
   * candidate may not win even by a verified majority. It would copy a removal that never committed
   * into a membership of level 2, whose roll calls then leave a voter out.
   */
  public static boolean isContradicted(Membership membership, List<String> configured) {
    return awaitsRaise(membership)
        && (omitsVoter(membership, configured) || namesStranger(membership, configured));
  }

  /**
   * Whether a member's answer keeps a {@link RollCall} from electing such a log.
   *
   * @param present gives each member's answer to the pre-vote
   */
  public static boolean isBlockedBy(
      Membership membership, Incarnation member, Function<String, @Nullable Incarnation> present) {
    return (awaitsRaise(membership) && member.getLost() && !isVouchedFor(membership, present))
        || isContradicted(membership, member.getConfiguredVotersList());
  }

  /**
   * Whether most voters would be verified if --trust-disk counted on a blank disk. Without this, a
   * voter that never received an entry would leave the operator no way to follow {@link #advice}.
   */
  private static boolean isVouchedFor(
      Membership membership, Function<String, @Nullable Incarnation> present) {
    return Quorum.isMet(membership, id -> asIfTrusted(present.apply(id)));
  }

  private static @Nullable Incarnation asIfTrusted(@Nullable Incarnation voter) {
    return voter == null
            || !voter.getVouchedBlank()
            || voter.getLost()
            || voter.getBlankStartIdsCount() == 0
        ? voter
        : voter.toBuilder()
            .setVerified(true)
            .addAllVouchedStartIds(voter.getBlankStartIdsList())
            .build();
  }

  /** Whether a configuration lacks a voter. A verified member reports an empty one. */
  public static boolean omitsVoter(Membership membership, List<String> configured) {
    return !configured.isEmpty() && !configured.containsAll(ids(Memberships.voters(membership)));
  }

  /** Whether a configuration names a voter that is not on the roll. */
  public static boolean namesStranger(Membership membership, List<String> configured) {
    return !ids(RollCall.roll(membership)).containsAll(configured);
  }

  /** Tells the operator why a member blocks the election, and what to do. */
  public static String advice(Membership membership, String id, boolean hasLostData) {
    return "This log is at format level 1, and cannot be raised: "
        + (hasLostData
            ? id
                + " has lost data. Bring back its disk. Or, if the other disks are current and none"
                + " of them belongs to a removed voter, restart those voters once with"
                + " --trust-disk."
            : "the \"voters\" in the configuration of %s differ from this log's, which are %s. If this disk is no old copy, correct the configuration and restart that voter."
                .formatted(id, String.join(", ", ids(Memberships.voters(membership)))));
  }

  /** A blank log is at level 1 too, but its membership comes from the configuration. */
  private static boolean awaitsRaise(Membership membership) {
    return Memberships.isAtFirstLevel(membership) && membership.getIndex() > 0;
  }

  private static List<String> ids(List<Member> members) {
    return members.stream().map(Member::getId).toList();
  }
}

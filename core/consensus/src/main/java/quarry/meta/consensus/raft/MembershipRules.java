package quarry.meta.consensus.raft;

import java.util.List;
import java.util.stream.Stream;
import quarry.meta.consensus.wire.Incarnation;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;

/**
 * The steps by which a membership may change, on which {@link Quorum} and {@link RollCall} rely.
 * Each returns the next membership, or the same one if the step is not allowed. {@link
 * Reconfiguration} decides when to take them.
 */
final class MembershipRules {

  private static final int MAX_FORMER_ADDRESSES = 4;

  private MembershipRules() {}

  /**
   * Names the start that a member answers from. A verified start that this membership does not
   * count has been superseded, perhaps on another machine. Naming it again would make it count at
   * once, so it must first see the log and draw a new id.
   */
  static Membership name(Membership membership, Member member, Incarnation incarnation) {
    return isSuperseded(member, incarnation) || member.getStartId().equals(incarnation.getStartId())
        ? membership
        : Memberships.with(
            membership, member.toBuilder().setStartId(incarnation.getStartId()).build());
  }

  /**
   * Takes a joining member off the roll until it is named again. That is a removal and an addition
   * in one entry, so the leader must have committed in its term.
   */
  static Membership unname(Membership membership, Member member) {
    return member.getJoining()
        ? Memberships.with(membership, member.toBuilder().clearStartId().build())
        : membership;
  }

  /** Records the address of the start that is named, which changes nothing about who counts. */
  static Membership move(Membership membership, String id, Incarnation incarnation) {
    Member member = Memberships.find(membership, id);
    String address = incarnation.getAddress();
    return member == null
            || !Memberships.isVoter(member)
            || address.isEmpty()
            || address.equals(member.getAddress())
            || !member.getStartId().equals(incarnation.getStartId())
        ? membership
        : Memberships.with(membership, moved(member, address));
  }

  private static Member moved(Member member, String address) {
    List<String> former =
        Stream.concat(Stream.of(member.getAddress()), member.getFormerAddressesList().stream())
            .filter(each -> !each.equals(address))
            .limit(MAX_FORMER_ADDRESSES)
            .toList();
    return member.toBuilder()
        .setAddress(address)
        .clearFormerAddresses()
        .addAllFormerAddresses(former)
        .build();
  }

  /** A member without a start id has yet to be named, which supersedes nobody. */
  static boolean isSuperseded(Member member, Incarnation incarnation) {
    return incarnation.getVerified()
        && !member.getStartId().isEmpty()
        && !Quorum.isVerified(member, incarnation);
  }

  /**
   * The step that must commit before an even number of voters changes. Half of them can commit the
   * change, go on without the rest, and later be emptied. To the rest that would look like half of
   * the disks lost and nothing missed. This entry reaches more than half, and tells the two apart.
   * It is never withdrawn, since some log may hold the change.
   */
  static Membership announce(Membership membership) {
    return Memberships.voters(membership).size() % 2 == 1
        ? membership
        : membership.toBuilder().setChangeAnnounced(true).build();
  }

  /** Whether the voters may change, once this membership is committed. */
  static boolean isAnnounced(Membership membership) {
    return announce(membership).equals(membership);
  }

  /**
   * Takes the next step of a removal. A voter first gives up its vote, and stays on the roll, since
   * that entry may never commit.
   */
  static Membership remove(Membership membership, Member member, String leaderId) {

    if (Memberships.isVoter(member)) {
      Member leaving = member.toBuilder().setLeaving(true).build();
      return Memberships.with(membership, leaving).toBuilder().clearChangeAnnounced().build();
    }
    if (member.getId().equals(leaderId)) {
      // After a power cut it might hold the only log that could win, and have no right to campaign.
      return membership;
    }
    return Memberships.without(membership, member);
  }

  /** Whoever is on a roll may hold the only log that all will vote for, so any member may. */
  static boolean mayCampaign(Membership membership, String id) {
    return Memberships.find(membership, id) != null;
  }

  /**
   * Makes a joining member a voter.
   *
   * <p>A candidate that missed this would call a roll without the new voter. It is stopped by the
   * witnesses, who hold an entry that it lacks, so they must outnumber the disks that may be
   * harmed: now, and after every later promotion. Once the cluster outgrows the witnesses of an
   * earlier one, their configurations must remember it for them. So must that of every later
   * newcomer, which may be such a witness that was removed and now returns.
   *
   * @param witnesses the voters that have stored this membership and the leader's barrier
   */
  static Membership promote(
      Membership membership, Member member, Incarnation newcomer, List<Incarnation> witnesses) {
    int count = witnesses.size();
    int fewest = membership.getFewestWitnesses();
    if (outgrowsWitnesses(membership)) {
      count = (int) witnesses.stream().filter(each -> hasRecorded(membership, each)).count();
      fewest = 0;
    }
    if (count <= harmedAfterPromotion(membership) || !hasRecorded(membership, newcomer)) {
      return membership;
    }
    return Memberships.with(membership, member.toBuilder().setJoining(false).build()).toBuilder()
        .setVotersAdded(membership.getVotersAdded() + membership.getNumbersToSkip() + 1)
        .clearNumbersToSkip()
        .clearChangeAnnounced()
        .setVotersAddedToRecord(votersAddedToRecord(membership))
        .setFewestWitnesses(fewest == 0 ? count : Math.min(fewest, count))
        .build();
  }

  /**
   * A new leader's first step. Some log may end in a promotion that never committed, of a member
   * that is joining here. A configuration can refuse that log only if it records a higher number.
   */
  static Membership beginTerm(Membership membership) {
    boolean mayBePromoted = RollCall.roll(membership).stream().anyMatch(Member::getJoining);
    return mayBePromoted
        ? membership.toBuilder().setNumbersToSkip(membership.getNumbersToSkip() + 1).build()
        : membership;
  }

  /** Whether, with one more voter, all the witnesses of some promotion would be a minority. */
  static boolean outgrowsWitnesses(Membership membership) {
    int fewest = membership.getFewestWitnesses();
    return fewest > 0 && fewest <= harmedAfterPromotion(membership);
  }

  /**
   * Whether a configuration records every promotion whose witnesses the next one leaves outgrown.
   */
  static boolean hasRecorded(Membership membership, Incarnation incarnation) {
    return incarnation.getConfiguredVotersAdded() >= votersAddedToRecord(membership);
  }

  private static int votersAddedToRecord(Membership membership) {
    return outgrowsWitnesses(membership)
        ? membership.getVotersAdded()
        : membership.getVotersAddedToRecord();
  }

  /** The largest minority of one more voter than there are now. */
  static int harmedAfterPromotion(Membership membership) {
    return Memberships.voters(membership).size() / 2;
  }
}

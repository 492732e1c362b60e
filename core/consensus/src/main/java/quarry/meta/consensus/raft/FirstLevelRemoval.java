package quarry.meta.consensus.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.Incarnation;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;

/**
 * At level 1 a roll call excuses a configuration for listing the last removed member, and no
 * earlier one: see {@link RollCall#isOutdated}. So the next removal waits until none lists it.
 */
final class FirstLevelRemoval {
  private FirstLevelRemoval() {}

  /**
   * Why a member cannot be removed yet, if that is so. One that is not working waits for no other
   * such member, or two dead voters would keep each other.
   */
  static @Nullable AdminResult refusal(Membership membership, String id, Followers followers) {
    if (!Memberships.isAtFirstLevel(membership)) {
      return null;
    }
    Function<String, @Nullable Incarnation> working = followers.standingsIf(followers::isReachable);
    boolean waitsForAll = working.apply(id) != null;
    if (waitsForAll && Memberships.isVoter(membership, id)) {
      // One that has lost its vote is not yet the last removed, but configurations may list it.
      for (Member member : RollCall.roll(membership)) {
        if (member.getJoining()) {
          return AdminResult.busy(
              "the change of %s is unfinished. If this lasts, run 'quarry-meta voter remove %s' first"
                  .formatted(member.getId(), member.getId()));
        }
      }
    }
    String last = membership.getLastRemoved();
    if (last.isEmpty() || Memberships.find(membership, last) != null) {
      return null;
    }
    List<String> stale = new ArrayList<>();
    List<String> away = new ArrayList<>();
    boolean readOnly = false;
    for (Member member : RollCall.roll(membership)) {
      if (member.getId().equals(id)) {
        continue;
      }
      Incarnation heard = working.apply(member.getId());
      if (heard == null && waitsForAll && mayList(followers.incarnationOf(member.getId()), last)) {
        away.add(member.getId());
      } else if (heard != null && heard.getListedVotersList().contains(last)) {
        stale.add(member.getId());
        readOnly |= heard.getConfigurationReadOnly();
      }
    }
    if (readOnly) {
      return AdminResult.refused(
          "%s. Take %s out of \"voters\" in each node.json, and ask again; no restart is needed"
              .formatted(danger(stale, "still lists", last), last));
    }
    if (!away.isEmpty()) {
      String why =
          "%s. Start %s, or remove that first"
              .formatted(danger(away, "may still list", last), String.join(", ", away));
      return away.stream().anyMatch(followers::isDown)
          ? AdminResult.refused(why)
          : AdminResult.busy(why);
    }
    return stale.isEmpty() ? null : AdminResult.busy(danger(stale, "still lists", last));
  }

  /** Releases up to 0.2.0 do not say. */
  private static boolean mayList(@Nullable Incarnation lastHeard, String id) {
    return lastHeard == null
        || lastHeard.getListedVotersCount() == 0
        || lastHeard.getListedVotersList().contains(id);
  }

  private static String danger(List<String> ids, String lists, String last) {
    return ("the configuration of %s %s %s, so after another removal the cluster would not come"
            + " back from a power cut")
        .formatted(String.join(", ", ids), lists, last);
  }
}

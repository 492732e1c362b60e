package quarry.meta.faults.inject;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import quarry.meta.client.ClusterAdmin;
import quarry.meta.client.QuarryException;
import quarry.meta.faults.workload.Patience;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.VoterStatus;

/** What operators do, while other things go wrong. */
final class MembershipFaults {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private MembershipFaults() {}

  static Injury transfer(Episode episode) {
    String heir = episode.any(episode.rig.voters);
    String outcome = attempt(episode, admin -> admin.transferLeader(heir));
    return Injury.survivable(List.of(heir + " " + outcome), () -> {});
  }

  /** Removes a voter and leaves it running. The cure adds it again, with an empty disk. */
  static Injury replace(Episode episode) {
    List<String> ids = episode.takeDisks(episode.someVoters().subList(0, 1));
    ids.forEach(id -> attempt(episode, admin -> admin.removeVoter(id)));
    return Injury.survivable(
        ids,
        () -> {
          for (String id : ids) {
            rejoin(episode, id);
          }
        });
  }

  private static void rejoin(Episode episode, String id) throws IOException, InterruptedException {
    Rig rig = episode.rig;
    if (!insist(episode, id, Optional::isEmpty, admin -> admin.removeVoter(id))) {
      return;
    }
    rig.process(id).kill();
    rig.disks.empty(id);
    Disks.forgetMark(rig.clusterId, id);
    rig.process(id).restart();
    String address = Objects.requireNonNull(rig.advertised.get(id));
    insist(
        episode,
        id,
        member -> member.isPresent() && !member.get().getJoining(),
        admin -> admin.addVoter(id, address));
  }

  /** Repeats a change until the leader's account of a voter is as wanted. */
  private static boolean insist(
      Episode episode,
      String id,
      Predicate<Optional<VoterStatus>> wanted,
      Consumer<ClusterAdmin> change)
      throws IOException, InterruptedException {
    return Patience.await(
        episode.recorder,
        () -> {
          String outcome = attempt(episode, change);
          Optional<NodeStatus> leader = episode.rig.leaderAmong(episode.rig.voters);
          boolean done =
              leader.isPresent()
                  && wanted.test(
                      leader.get().getVotersList().stream()
                          .filter(voter -> voter.getId().equals(id))
                          .findFirst());
          return done ? List.of() : List.of("the membership of " + id + " is stuck: " + outcome);
        });
  }

  private static String attempt(Episode episode, Consumer<ClusterAdmin> change) {
    try {
      change.accept(episode.rig.client.withTimeout(TIMEOUT).admin());
      return "done";
    } catch (QuarryException e) {
      return e.code() + ": " + e.getMessage();
    }
  }
}

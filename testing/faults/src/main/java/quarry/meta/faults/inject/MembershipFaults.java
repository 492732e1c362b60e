package quarry.meta.faults.inject;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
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

  /** Shorter than a leader waits for its quorum. */
  private static final Duration BRIEFLY = Duration.ofMillis(300);

  private static final String ALONE = "alone";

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

  /**
   * A removal reaches only the disk of a leader, which dies. The voter that it names then alone
   * remembers some writes, and is away when that leader returns.
   */
  static Injury abandonRemoval(Episode episode) throws IOException, InterruptedException {
    Rig rig = episode.rig;
    String leader = episode.leader();
    List<String> followers = episode.shuffled(rig.voters);
    followers.remove(leader);
    List<String> holder = followers.subList(0, 1);
    List<String> forgetful = episode.takeDisks(followers.subList(1, 1 + episode.minority()));
    List<String> behind =
        new ArrayList<>(followers.subList(1 + forgetful.size(), followers.size()));
    behind.add(leader);
    Injury cut = LinkFaults.split(episode, List.of(leader));
    String address = rig.cluster.describe().node(leader).address();
    String outcome =
        attempt(
            rig.client.at(address).withTimeout(BRIEFLY).admin(),
            a -> a.removeVoter(holder.getFirst()));
    ProcessFaults.killAtOnce(rig, behind);
    cut.cure().apply();
    long killedUs = episode.recorder.nowUs();
    Patience.await(
        episode.recorder,
        () -> episode.recorder.servedSince(killedUs) ? List.of() : List.of("nobody took over"));
    ProcessFaults.killAtOnce(rig, followers.subList(0, 1 + forgetful.size()));
    List<String> details = DiskFaults.damage(episode, forgetful, DiskFaults::oldOrEmpty);
    ProcessFaults.restart(rig, forgetful);
    ProcessFaults.restart(rig, behind);
    details.add(leader + " removing " + holder + " " + outcome);
    return Injury.outage(details, () -> ProcessFaults.restart(rig, holder));
  }

  /**
   * Shrinks the cluster to one voter and grows it back. That voter then returns to the disk that it
   * had when it was alone, cut off with a listener, where it must serve nothing.
   */
  static Injury regrow(Episode episode) throws IOException, InterruptedException {
    Rig rig = episode.rig;
    List<String> founder = episode.takeDisks(List.of(episode.any(rig.voters)));
    List<String> others = episode.shuffled(rig.voters);
    others.removeAll(founder);
    for (String id : others) {
      expel(episode, id);
    }
    rig.process(founder.getFirst()).pause();
    rig.disks.copy(founder.getFirst(), ALONE);
    rig.process(founder.getFirst()).resume();
    for (String id : others) {
      rejoin(episode, id);
    }
    ProcessFaults.killAtOnce(rig, founder);
    Disks.forgetMark(rig.clusterId, founder.getFirst());
    rig.disks.restore(founder.getFirst(), ALONE);
    Injury cut = LinkFaults.split(episode, List.of(founder.getFirst(), episode.any(rig.listeners)));
    ProcessFaults.restart(rig, founder);
    return cut;
  }

  private static boolean expel(Episode episode, String id)
      throws IOException, InterruptedException {
    return insist(episode, id, Optional::isEmpty, admin -> admin.removeVoter(id));
  }

  private static void rejoin(Episode episode, String id) throws IOException, InterruptedException {
    Rig rig = episode.rig;
    if (!expel(episode, id)) {
      return;
    }
    rig.process(id).kill();
    rig.disks.empty(id);
    Disks.forgetMark(rig.clusterId, id);
    rig.process(id).restart();
    admit(episode, id);
  }

  private static void admit(Episode episode, String id) throws IOException, InterruptedException {
    String address = Objects.requireNonNull(episode.rig.advertised.get(id));
    insist(
        episode,
        id,
        member -> member.isPresent() && !member.get().getJoining(),
        // The cluster may be down to one voter, whose old disk never returns with its node.json.
        admin -> admin.addSecondVoter(id, address));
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
    return attempt(episode.rig.client.withTimeout(TIMEOUT).admin(), change);
  }

  private static String attempt(ClusterAdmin admin, Consumer<ClusterAdmin> change) {
    try {
      change.accept(admin);
      return "done";
    } catch (QuarryException e) {
      return e.code() + ": " + e.getMessage();
    }
  }
}

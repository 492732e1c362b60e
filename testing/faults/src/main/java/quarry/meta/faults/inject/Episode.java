package quarry.meta.faults.inject;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import quarry.meta.faults.history.Recorder;
import quarry.meta.faults.workload.Workload;
import quarry.meta.protocol.wire.NodeStatus;

/**
 * Chooses the victims of faults that overlap, starting from a whole cluster. No fault acts on a
 * process that another holds down or paused, and no more than a minority of the voters get bad
 * disks, as the promises assume.
 */
final class Episode {
  final Rig rig;
  final Workload workload;
  final Recorder recorder;
  final RandomGenerator random;
  private final Set<String> taken = new HashSet<>();
  private final Set<String> spoiledVoters = new HashSet<>();

  Episode(Rig rig, Workload workload, Recorder recorder, RandomGenerator random) {
    this.workload = workload;
    this.rig = rig;
    this.recorder = recorder;
    this.random = random;
  }

  int minority() {
    return (rig.voters.size() - 1) / 2;
  }

  /** The leader or, while there is none, any voter. */
  String leader() {
    return rig.leaderAmong(free(rig.voters)).map(NodeStatus::getId).orElse(any(rig.voters));
  }

  /** One voter or more, up to a minority, and the leader half of the time. */
  List<String> someVoters() {
    List<String> voters = shuffled(rig.voters);
    if (random.nextBoolean()) {
      Collections.swap(voters, 0, voters.indexOf(leader()));
    }
    return voters.subList(0, 1 + random.nextInt(minority()));
  }

  /** Some voters, a listener, or both. */
  List<String> someNodes() {
    int choice = random.nextInt(3);
    List<String> nodes = new ArrayList<>(choice == 0 ? List.of() : someVoters());
    if (choice < 2) {
      nodes.add(any(rig.listeners));
    }
    return nodes;
  }

  /** Reserves those of the processes that no other fault has, and returns them. */
  List<String> take(List<String> ids) {
    List<String> free = free(ids);
    taken.addAll(free);
    return free;
  }

  /** As {@link #take}, for nodes whose disks are to be spoiled. */
  List<String> takeDisks(List<String> ids) {
    List<String> allowed = new ArrayList<>();
    for (String id : free(ids)) {
      if (rig.voters.contains(id) && spoiledVoters.size() < minority()) {
        spoiledVoters.add(id);
      }
      if (!rig.voters.contains(id) || isSpoiled(id)) {
        allowed.add(id);
      }
    }
    return take(allowed);
  }

  boolean isSpoiled(String id) {
    return spoiledVoters.contains(id);
  }

  /** Lets other faults strike these processes while they recover. */
  void release(List<String> ids) {
    ids.forEach(taken::remove);
  }

  /** Frees the processes of faults that are over. Bad disks stay bad until the episode ends. */
  void releaseAll() {
    taken.clear();
  }

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  <T> List<T> shuffled(List<T> items) {
    List<T> copy = new ArrayList<>(items);
    Collections.shuffle(copy, random);
    return copy;
  }

  /** A process that has ended by itself is left dead, so that no restart hides it. */
  private List<String> free(List<String> ids) {
    return ids.stream().filter(id -> !taken.contains(id) && rig.process(id).isAlive()).toList();
  }
}

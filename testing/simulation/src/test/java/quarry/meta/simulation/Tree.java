package quarry.meta.simulation;

import static quarry.meta.simulation.Story.node;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import quarry.meta.consensus.ReplicaStatus;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.load.Requests;
import quarry.meta.simulation.world.World;

/** The relay tree of a story's cluster, as its live nodes see it. */
final class Tree {
  private final Story story;

  Tree(Story story) {
    this.story = story;
  }

  static ReplicaStatus statusOf(Machine machine) {
    return node(machine).replica().status();
  }

  static int depthOf(Machine machine) {
    return statusOf(machine).self().getDepth();
  }

  static String parentIdOf(Machine machine) {
    return statusOf(machine).self().getParentId();
  }

  Machine parentOf(Machine listener) {
    return story.cluster.machine(parentIdOf(listener));
  }

  List<Machine> listeners() {
    return story.cluster.machines().stream().filter(m -> !m.isVoter() && m.node() != null).toList();
  }

  List<Machine> childrenOf(Machine parent) {
    return listeners().stream().filter(m -> parentIdOf(m).equals(parent.id())).toList();
  }

  /** A listener that feeds others. */
  Machine relay() {
    return listeners().stream().filter(m -> !childrenOf(m).isEmpty()).findFirst().orElseThrow();
  }

  int depth() {
    return listeners().stream().mapToInt(Tree::depthOf).max().orElse(0);
  }

  /** Returns how long it takes until each machine has answered a default read sent after now. */
  long timeUntilAllAnswer(List<Machine> machines) {
    long start = story.world.now();
    Set<Machine> silent = new LinkedHashSet<>(machines);
    story.await(
        () -> {
          for (Machine machine : List.copyOf(silent)) {
            node(machine)
                .handle(
                    Requests.list(),
                    reply -> {
                      if (reply.getError() == ErrorCode.OK) {
                        silent.remove(machine);
                      }
                    });
          }
          story.world.runFor(20 * World.MILLIS);
          return silent.isEmpty();
        });
    return story.world.now() - start;
  }
}

package quarry.meta.simulation.check;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.ReplicaStatus;
import quarry.meta.simulation.world.Violation;

/**
 * No node is ever fed, however indirectly, by itself. One node feeds another when both say so,
 * since a child may still name a parent whose process has ended.
 */
public final class NoRelayLoop {
  private NoRelayLoop() {}

  /**
   * Walks up from a node that has just heard from a parent.
   *
   * @param statusOf gives null for a node that is down
   */
  public static void check(String id, Function<String, @Nullable ReplicaStatus> statusOf) {
    Set<String> walked = new LinkedHashSet<>();
    ReplicaStatus child = statusOf.apply(id);
    while (child != null && !child.self().getParentId().isEmpty()) {
      if (!walked.add(child.self().getId())) {
        throw new Violation("Relay tree", "a loop through " + walked);
      }
      ReplicaStatus parent = statusOf.apply(child.self().getParentId());
      child = parent != null && parent.children().contains(child.self().getId()) ? parent : null;
    }
  }
}

package quarry.meta.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import quarry.meta.namespace.Audit;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.fault.Nemesis;
import quarry.meta.simulation.load.Requests;
import quarry.meta.simulation.world.Violation;
import quarry.meta.simulation.world.World;

/**
 * The checker for progress. Once the faults have stopped, a write must succeed, every voter must be
 * verified, and every node must answer a default read and pass its audit, all within a deadline.
 */
final class Progress {
  /** The deadline has passed in a run that left the assumptions, and so had only to be safe. */
  static final class Excused extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static final long DEADLINE_NANOS = 30 * World.SECONDS;
  private static final long STEP_NANOS = 50 * World.MILLIS;

  private final Cluster cluster;
  private final Nemesis nemesis;
  private final Runnable repair;
  private final long deadline;

  Progress(Cluster cluster, Nemesis nemesis) {
    this(cluster, nemesis, nemesis.operator()::repair);
  }

  private Progress(Cluster cluster, Nemesis nemesis, Runnable repair) {
    this.repair = repair;
    this.cluster = cluster;
    this.nemesis = nemesis;
    this.deadline = cluster.world().now() + DEADLINE_NANOS;
  }

  /** For progress while a fault lasts: no operator repairs anything. */
  static Progress unaided(Cluster cluster, Nemesis nemesis) {
    return new Progress(cluster, nemesis, () -> {});
  }

  /** Runs the world until the condition holds. */
  void await(String what, BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      if (cluster.world().now() >= deadline && nemesis.assumptions().wereLeft()) {
        throw new Excused();
      }
      Violation.unless(
          cluster.world().now() < deadline,
          "progress",
          () -> "never saw " + what + describeLevel() + cluster.describe());
      repair.run();
      cluster.world().runFor(STEP_NANOS);
    }
  }

  /** Makes a request again and again, until one attempt succeeds. */
  void awaitSuccess(String what, Consumer<Consumer<Reply>> attempt) {
    List<Reply> replies = new ArrayList<>();
    await(
        what,
        () -> {
          if (replies.stream().anyMatch(reply -> reply.getError() == ErrorCode.OK)) {
            return true;
          }
          attempt.accept(replies::add);
          return false;
        });
  }

  void awaitEveryNode() {
    await("the end of a membership change", () -> !nemesis.operator().isBusy());
    // A removal that nobody waits for may still commit, so the nodes are counted again each time.
    await(
        "every voter verified",
        () -> cluster.voters().stream().allMatch(voter -> holds(voter, Node::isVerified)));
    List<Machine> unread = new ArrayList<>(cluster.inService());
    await(
        "a read at every node",
        () -> {
          unread.retainAll(cluster.inService());
          List.copyOf(unread).forEach(machine -> read(machine, () -> unread.remove(machine)));
          return unread.isEmpty();
        });
    for (Machine machine : cluster.inService()) {
      Violation.unless(
          holds(
              machine,
              node ->
                  node.namespace().startAudit().step(Integer.MAX_VALUE) == Audit.Verdict.MATCHES),
          "P6 one history",
          () -> machine.id() + " fails its audit");
    }
  }

  /** Nobody is pressing on a budget any more, so each must be whole again. */
  void awaitBudgets() {
    await(
        "every budget given back",
        () ->
            cluster.machines().stream()
                .noneMatch(m -> holds(m, node -> !node.clients().isAllGivenBack())));
  }

  private String describeLevel() {
    return cluster.checkers().history().isAtSecondLevel() ? "" : " at format level 1";
  }

  private static void read(Machine machine, Runnable onAnswer) {
    Node node = machine.node();
    if (node != null) {
      node.handle(
          Requests.list(),
          reply -> {
            if (reply.getError() == ErrorCode.OK) {
              onAnswer.run();
            }
          });
    }
  }

  private static boolean holds(Machine machine, Predicate<Node> test) {
    Node node = machine.node();
    return node != null && test.test(node);
  }
}

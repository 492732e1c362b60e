package quarry.meta.simulation;

import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.requests.Forwarder;
import quarry.meta.simulation.check.NoFalseSteps;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Setup;
import quarry.meta.simulation.fault.LastingFault;
import quarry.meta.simulation.fault.Nemesis;
import quarry.meta.simulation.load.Crowd;
import quarry.meta.simulation.load.HttpWrites;
import quarry.meta.simulation.load.Mirrors;
import quarry.meta.simulation.load.Requests;
import quarry.meta.simulation.load.SimClient;
import quarry.meta.simulation.load.Workload;
import quarry.meta.simulation.world.Dice;
import quarry.meta.simulation.world.Violation;
import quarry.meta.simulation.world.World;

/** One run: a random cluster under load and faults for some seconds, then healed. */
public final class Simulation {
  /** How a run differs from the plain one of its seed. {@code moreLoad} begins with the rest. */
  record Variant(boolean changingVoters, UnaryOperator<Setup> setup, Consumer<Workload> moreLoad) {}

  private Simulation() {}

  /**
   * Runs a seed to its end, and returns its world.
   *
   * @param trace takes the story of the run, line by line
   * @throws AssertionError naming the seed, if a promise was broken or any code threw
   */
  public static World run(long seed, @Nullable Consumer<String> trace) {
    return run(seed, false, trace);
  }

  /** With {@code changingVoters}, the seed tells another story, in which voters come and go. */
  static World run(long seed, boolean changingVoters, @Nullable Consumer<String> trace) {
    return run(seed, new Variant(changingVoters, setup -> setup, _ -> {}), trace);
  }

  static World run(long seed, Variant variant, @Nullable Consumer<String> trace) {
    World world = new World(seed, trace);
    try {
      run(world, variant);
      return world;
    } catch (Progress.Excused stopped) {
      return world;
    } catch (Violation | RuntimeException e) {
      throw new AssertionError(
          "seed %d failed at %d ms: %s".formatted(seed, world.now() / World.MILLIS, e), e);
    }
  }

  private static void run(World world, Variant variant) {
    Setup setup = variant.setup.apply(Setup.random(world.dice()));
    world.trace(setup.toString());
    Cluster cluster =
        new Cluster(
            world,
            setup,
            world.dice().chance(0.2)
                ? world.dice().between(FormatLevel.FIRST, FormatLevel.THIRD)
                : FormatLevel.NEWEST,
            setup.listeners() > 1 && setup.syncNanos() % 3 == 0);
    if (world.dice().chance(0.3)) {
      cluster.makeConfigurationsReadOnly();
    }
    try {
      run(world, cluster, variant);
    } finally {
      cluster.close();
    }
  }

  private static void run(World world, Cluster cluster, Variant variant) {
    Dice dice = world.dice();
    Nemesis nemesis = new Nemesis(cluster);
    if (variant.changingVoters) {
      nemesis.favourChangesOfVoters();
    }
    SimClient client = dice.chance(0.4) ? new SimClient(cluster) : null;
    Requests requests = new Requests(dice);
    Workload workload = new Workload(cluster, requests, client);
    Mirrors mirrors = client != null && dice.chance(0.6) ? new Mirrors(cluster, client) : null;
    if (mirrors != null) {
      nemesis.offer(mirrors::disturb);
    }
    if (client != null) {
      client.setBreakChance(dice.chance(0.5) ? 0.1 : 0);
    }

    if (dice.chance(0.2)) {
      long timeoutNanos = dice.scale(1_300 * World.MILLIS, Forwarder.TIMEOUT.toNanos());
      workload.include(new HttpWrites(cluster, timeoutNanos, dice.chance(0.7) ? 0.1 : 0));
    }
    Crowd crowd = new Crowd(cluster, requests, workload);
    if (dice.chance(0.2)) {
      crowd.start();
    }
    workload.start();
    variant.moreLoad.accept(workload);
    if (cluster.routesByRange()) {
      workload.readSteadily(new SimClient(cluster));
      world.runFor(dice.around(2 * World.SECONDS));
    }
    world.runFor(dice.around(400 * World.MILLIS));
    if (cluster.requiredLevel() < FormatLevel.OLDEST_SERVED) {
      nemesis.operator().restartOnThisRelease();
    }
    nemesis.start();
    world.runFor(nemesis.runNanos());
    nemesis.heal();
    workload.stop();
    crowd.stop();

    Consumer<Consumer<Reply>> write =
        done ->
            cluster
                .leaders()
                .forEach(node -> workload.writeAt(node, workload.putOrCreateBucket(), done));
    Progress progress = new Progress(cluster, nemesis);
    progress.awaitSuccess("a write succeed", write);
    if (client != null) {
      client.setBreakChance(0);
      progress.awaitSuccess(
          "the client write",
          done -> workload.writeThrough(client, workload.putOrCreateBucket(), done));
    }
    progress.await("an answer to every caller", crowd::isAnswered);
    progress.await("every unheld part freed", cluster.checkers()::hasLeakedNoBlob);
    progress.awaitBudgets();
    progress.awaitEveryNode();
    cluster.leaders().forEach(node -> NoFalseSteps.check(world, node.namespace().settings()));
    if (mirrors != null) {
      mirrors.heal();
      long index = cluster.checkers().history().lastIndex();
      progress.await("the view catch up", () -> cluster.checkers().views().highestIndex() >= index);
      progress.await(
          "the meter catch up", () -> cluster.checkers().periods().highestIndex() >= index);
    }
    if (cluster.voters().size() >= 3 && dice.chance(0.25)) {
      LastingFault.strike(cluster);
      Progress.unaided(cluster, nemesis).awaitSuccess("a write beside a lasting fault", write);
    }
  }
}

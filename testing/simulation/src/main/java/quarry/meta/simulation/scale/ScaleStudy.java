package quarry.meta.simulation.scale;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import quarry.meta.simulation.world.World;

/** Runs one scenario on the model, and prints what it measured. */
public final class ScaleStudy {
  private static final String USAGE =
      "usage: ScaleStudy steady|failures|starved|crowd|relays-first|relays-last LISTENERS"
          + " VOTER_CHILDREN LISTENER_CHILDREN LINK_MBIT BYTES_PER_WRITE READS_PER_SECOND SEED"
          + " [PACE_MS [FIRST_CONTACT_MS]]";

  private static final long LIMIT_NANOS = 300 * World.SECONDS;

  /** Long enough for nodes that joined too deep to climb. */
  private static final long SETTLE_NANOS = 20 * World.SECONDS;

  /** Long enough under load for each paced listener to find its pace. */
  private static final long ADAPT_NANOS = 4 * World.SECONDS;

  private static final int RELAYS = 14;
  private static final int RELAY_CHILDREN = 24;

  private ScaleStudy() {}

  public static void main(String[] args) {
    if (args.length < 8 || args.length > 10) {
      throw new IllegalArgumentException(USAGE);
    }
    int[] n = Arrays.copyOf(Arrays.stream(args).skip(1).mapToInt(Integer::parseInt).toArray(), 9);
    Model model = new Model(n[0], n[1], n[2], n[3], n[4], n[5], n[7], n[8]);
    ModelCluster cluster = new ModelCluster(model, n[6]);
    System.out.println(model);
    switch (args[0]) {
      case "steady" -> steady(cluster);
      case "failures" -> failures(cluster);
      case "starved" -> starved(cluster);
      case "crowd" -> crowd(cluster);
      case "relays-first" -> relays(cluster, true);
      case "relays-last" -> relays(cluster, false);
      default -> throw new IllegalArgumentException(USAGE);
    }
  }

  /** Forms the tree, and puts it under load. */
  static void warmUp(ModelCluster cluster, long settleNanos) {
    cluster.startListeners();
    cluster.runUntilAllServe(LIMIT_NANOS);
    cluster.world().runFor(settleNanos);
    cluster.startWrites();
    cluster.startReads();
    cluster.world().runFor(300 * World.MILLIS);
  }

  /** Ends a tenth of the listeners, evenly over all depths, without closing their connections. */
  private static void killTenth(ModelCluster cluster) {
    List<ModelNode> byDepth = new ArrayList<>(cluster.listeners());
    byDepth.sort(Comparator.comparingInt(node -> node.replica().status().self().getDepth()));
    for (int i = 0; i < byDepth.size(); i += 10) {
      byDepth.get(i).kill(true);
    }
  }

  /** Returns how long a crowd of empty listeners takes to serve. */
  static long fillCrowd(ModelCluster cluster) {
    cluster.startListenersBehindTheLog(LIMIT_NANOS);
    return cluster.runUntilAllServe(LIMIT_NANOS);
  }

  /** Makes some listeners wide, starts them before or after the others, and returns them. */
  static List<ModelNode> addRelays(ModelCluster cluster, int count, boolean first) {
    if (!first) {
      cluster.startListenersExcept(count);
      settle(cluster);
    }
    List<ModelNode> relays = cluster.startListeners(count, RELAY_CHILDREN);
    settle(cluster);
    if (first) {
      cluster.startListeners();
      settle(cluster);
    }
    return relays;
  }

  private static void settle(ModelCluster cluster) {
    cluster.runUntilAllServe(LIMIT_NANOS);
    cluster.world().runFor(SETTLE_NANOS);
  }

  static Map<Integer, Long> countByDepth(List<ModelNode> nodes) {
    return nodes.stream()
        .map(node -> node.replica().status().self().getDepth())
        .collect(Collectors.groupingBy(depth -> depth, TreeMap::new, Collectors.counting()));
  }

  private static void relays(ModelCluster cluster, boolean first) {
    List<ModelNode> relays = addRelays(cluster, RELAYS, first);
    Runnable print =
        () ->
            System.out.printf(
                "by depth: relays %s, all %s%n",
                countByDepth(relays), countByDepth(cluster.listeners()));
    print.run();
    cluster.leader().kill(false);
    settle(cluster);
    System.out.print("after the leader is killed, ");
    print.run();
  }

  private static void steady(ModelCluster cluster) {
    warmUp(cluster, SETTLE_NANOS);
    cluster.world().runFor(ADAPT_NANOS);
    System.out.println(cluster.measure(3 * World.SECONDS));
  }

  /** Leaves each listener half a core, and returns how often they change parents in 30 s. */
  static long movesWhenStarved(ModelCluster cluster) {
    warmUp(cluster, SETTLE_NANOS);
    long before = parentChanges(cluster);
    cluster.listeners().forEach(ModelNode::shareCore);
    cluster.world().runFor(30 * World.SECONDS);
    return parentChanges(cluster) - before;
  }

  private static long parentChanges(ModelCluster cluster) {
    return cluster.listeners().stream()
        .mapToLong(node -> node.replica().status().counters().parentChanges())
        .sum();
  }

  private static void starved(ModelCluster cluster) {
    long moves = movesWhenStarved(cluster);
    System.out.printf("%d moves; by depth: %s%n", moves, countByDepth(cluster.listeners()));
    System.out.println(cluster.measure(5 * World.SECONDS));
  }

  private static void failures(ModelCluster cluster) {
    warmUp(cluster, SETTLE_NANOS);
    cluster.world().runFor(ADAPT_NANOS);
    report("a tenth of the listeners lose power", cluster, () -> killTenth(cluster));
    report("the leader is killed", cluster, () -> cluster.leader().kill(false));
    report("the next leader loses power", cluster, () -> cluster.leader().kill(true));
  }

  private static void report(String fault, ModelCluster cluster, Runnable inject) {
    inject.run();
    long nanos = cluster.runUntilAllAnswer(LIMIT_NANOS);
    System.out.printf("%s: all answer after %d ms%n", fault, nanos / World.MILLIS);
    System.out.println("  the next two seconds: " + cluster.measure(2 * World.SECONDS));
  }

  private static void crowd(ModelCluster cluster) {
    System.out.printf("all serve after %d ms%n", fillCrowd(cluster) / World.MILLIS);
    LongSummaryStatistics installs =
        cluster.listeners().stream()
            .mapToLong(node -> node.replica().status().counters().checkpointsInstalled())
            .summaryStatistics();
    System.out.printf(
        "checkpoints installed: %d, at most %d by one node%n",
        installs.getSum(), installs.getMax());
    System.out.printf(
        "connections: %d to the leader, at most %d to a listener, %d in all%n",
        cluster.leader().handshakes(),
        cluster.listeners().stream().mapToLong(ModelNode::handshakes).max().orElse(0),
        cluster.listeners().stream().mapToLong(ModelNode::handshakes).sum());
  }
}

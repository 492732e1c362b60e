package quarry.meta.simulation.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.ReplicaStatus;
import quarry.meta.consensus.raft.Memberships;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.simulation.check.AddressesMoveOn;
import quarry.meta.simulation.check.Checkers;
import quarry.meta.simulation.world.Network;
import quarry.meta.simulation.world.World;

/** The machines of one run, and the network between them. A node's first address is its id. */
public final class Cluster {
  public static final String ID = "simulated";

  /** Machines that wait to be added as voters. */
  private static final int SPARES = 2;

  /** Room on the network for the spares, clients and mirrors. */
  private static final int OTHER_HOSTS = 20;

  private final World world;
  private final Setup setup;
  private final boolean routesByRange;
  private final Network network;
  private final Checkers checkers;
  private final Map<String, Machine> byId = new HashMap<>();
  private final List<Machine> machines = new ArrayList<>();
  private double chunkCorruption;
  private int requiredLevel;
  private boolean readOnlyConfigurations;

  /** Formats and starts the voters {@code v1...} and the listeners {@code l1...}. */
  public Cluster(World world, Setup setup, int level) {
    this(world, setup, level, false);
  }

  /** With {@code routesByRange}, the leader logs maps of key ranges beside the callers' writes. */
  public Cluster(World world, Setup setup, int level, boolean routesByRange) {
    this.routesByRange = routesByRange;
    this.requiredLevel = level;
    this.world = world;
    this.setup = setup;
    network =
        new Network(world, setup.latencyNanos(), setup.voters() + setup.listeners() + OTHER_HOSTS);
    Membership.Builder founders = Membership.newBuilder();
    for (int i = 1; i <= setup.voters(); i++) {
      founders.addMembers(Member.newBuilder().setId("v" + i).setAddress("v" + i));
    }
    checkers = new Checkers(world, founders.build(), setup.maxLagNanos());
    checkers.watchCommits(new AddressesMoveOn()::onCommitted);
    for (int i = 1; i <= setup.voters(); i++) {
      add("v" + i, true);
    }
    for (int i = 1; i <= SPARES; i++) {
      add("v" + (setup.voters() + i), true).disk().wipe();
    }
    for (int i = 1; i <= setup.listeners(); i++) {
      add("l" + i, false);
    }
    inService().forEach(Machine::start);
  }

  public World world() {
    return world;
  }

  public Setup setup() {
    return setup;
  }

  public boolean routesByRange() {
    return routesByRange;
  }

  public Network network() {
    return network;
  }

  public Checkers checkers() {
    return checkers;
  }

  public List<Machine> machines() {
    return machines;
  }

  /** Finds a machine by its id, or by any address that it has had. */
  public Machine machine(String id) {
    return Objects.requireNonNull(byId.get(id), id);
  }

  /** The voters of the newest committed membership. */
  public List<Machine> voters() {
    return Memberships.voters(checkers.history().membership()).stream()
        .map(member -> machine(member.getId()))
        .toList();
  }

  /** The listeners, the voters, and any member that is joining. */
  public List<Machine> inService() {
    return machines.stream().filter(machine -> !machine.isVoter() || isMember(machine)).toList();
  }

  public boolean isMember(Machine machine) {
    return checkers.history().membership().getMembersList().stream()
        .anyMatch(member -> member.getId().equals(machine.id()));
  }

  /** The live nodes that believe that they lead. */
  public List<Node> leaders() {
    List<Node> leaders = new ArrayList<>();
    for (Machine machine : machines) {
      Node node = machine.node();
      if (node != null && node.isLeading()) {
        leaders.add(node);
      }
    }
    return leaders;
  }

  /** Gives back what the running nodes hold, when the simulation is over. */
  public void close() {
    for (Machine machine : machines) {
      Node node = machine.node();
      if (node != null) {
        node.state().abandonReads();
      }
      machine.freeMemory();
    }
  }

  /** A line on each live node, for a failure's message. */
  public String describe() {
    StringBuilder text = new StringBuilder();
    for (Machine machine : machines) {
      Node node = machine.node();
      if (node != null) {
        text.append("\n  ").append(node.describe());
        text.append(machine.isVoter() && !isMember(machine) ? " (no member)" : "");
      }
    }
    return text.toString();
  }

  public int requiredLevel() {
    return requiredLevel;
  }

  /**
   * Stops every node of a cluster below the oldest level that is served. Until now they stood in
   * for an old release, in that they logged its memberships and kept only its eras. Their next
   * leader raises the level.
   */
  public void stopForUpgrade() {
    machines.forEach(Machine::kill);
    requiredLevel = FormatLevel.OLDEST_SERVED;
  }

  /** Closes the cluster to older releases, which has its leader raise the log's level. */
  public void upgrade() {
    requiredLevel = FormatLevel.NEWEST;
  }

  /** From now on, no voter can rewrite its configuration. */
  public void makeConfigurationsReadOnly() {
    readOnlyConfigurations = true;
  }

  boolean hasReadOnlyConfigurations() {
    return readOnlyConfigurations;
  }

  void register(Machine machine) {
    byId.put(machine.peer().address(), machine);
  }

  /** Sets the chance that a chunk of a checkpoint is corrupted. */
  public void setChunkCorruption(double chance) {
    chunkCorruption = chance;
  }

  /** Null for a node that is down. */
  @Nullable ReplicaStatus statusOf(String id) {
    Node node = machine(id).node();
    return node == null ? null : node.replica().status();
  }

  boolean corruptsChunk() {
    return world.dice().chance(chunkCorruption);
  }

  private Machine add(String id, boolean voter) {
    Machine machine = new Machine(this, id, voter);
    machines.add(machine);
    register(machine);
    return machine;
  }
}

package quarry.meta.simulation.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.Watermark;
import quarry.meta.simulation.disk.Disk;
import quarry.meta.simulation.world.MachineClock;
import quarry.meta.simulation.world.Probe;

/** What outlives a node's process: its name, clock, disk and place on the network. */
public final class Machine {
  private final Cluster cluster;
  private final boolean voter;
  private final int host;
  private final MachineClock clock;
  private final Disk disk;
  private Peer peer;
  private int moves;
  private final List<Peer> otherSeeds = new ArrayList<>();
  private Configuration configuration;
  private @Nullable List<Peer> fixedSeeds;
  private @Nullable Long fixedHistory;
  private boolean knowsPings = true;
  private @Nullable Node node;
  private Set<Watermark> discarded = Set.of();
  private boolean powered = true;

  Machine(Cluster cluster, String id, boolean voter) {
    this.cluster = cluster;
    this.peer = new Peer(id, id);
    this.voter = voter;
    this.host = cluster.network().addHost();
    this.clock = new MachineClock(cluster.world());
    this.disk = new Disk(cluster.world(), id, cluster::hasReadOnlyConfigurations);
    this.configuration = Configuration.of(cluster.checkers().history().membership());
  }

  public String id() {
    return peer.id();
  }

  public Peer peer() {
    return peer;
  }

  /** Has it neither send nor answer pings, so that no leader hands over for being slow. */
  public void forgetPings() {
    knowsPings = false;
  }

  boolean knowsPings() {
    return knowsPings;
  }

  /** Whether it runs as a voter, whatever the membership says. */
  public boolean isVoter() {
    return voter;
  }

  public int host() {
    return host;
  }

  public MachineClock clock() {
    return clock;
  }

  public Disk disk() {
    return disk;
  }

  /** What its next start will read. */
  public Configuration configuration() {
    return configuration;
  }

  /** From its next start, a listener also has this node among its seeds. */
  public void alsoSeed(Peer seed) {
    otherSeeds.add(seed);
  }

  /** From its next start, a listener has only these seeds, and no operator corrects them. */
  public void fixSeeds(List<Peer> seeds) {
    fixedSeeds = List.copyOf(seeds);
  }

  List<Peer> seeds() {
    if (fixedSeeds != null) {
      return fixedSeeds;
    }
    return Stream.concat(configuration.voters().stream(), otherSeeds.stream()).toList();
  }

  /** From its next start, a listener names this history, or with 0 none. */
  public void nameHistory(long id) {
    fixedHistory = id;
  }

  /** Unless told otherwise, every second listener names the history once there is one. */
  long namedHistory() {
    if (fixedHistory != null) {
      return fixedHistory;
    }
    boolean names = !voter && id().hashCode() % 2 == 0;
    return names ? cluster.checkers().history().membership().getHistory().getId() : 0;
  }

  public void configure(Configuration next) {
    configuration = next;
  }

  /** From its next start, a voter is given {@code --discard-writes}. */
  public void discardWrites(Set<Watermark> names) {
    discarded = Set.copyOf(names);
  }

  Set<Watermark> discarded() {
    return discarded;
  }

  /** Gives it a new address, while it is down. Nothing answers at the old one. */
  public void changeAddress() {
    peer = new Peer(id(), id() + "@" + ++moves);
    cluster.register(this);
  }

  /** Null while it is down. */
  public @Nullable Node node() {
    return node;
  }

  /** A machine with power refuses connections to a dead process; one without is silent. */
  public boolean isPowered() {
    return powered;
  }

  /** Starts the node, unless it runs. */
  public void start() {
    start(false);
  }

  public void start(boolean trustDisk) {
    if (node == null) {
      cluster.world().trace(id() + " starts");
      powered = true;
      if (!voter) {
        // No listener rewrites its seeds, so the runbook has the operator do it.
        configuration = Configuration.of(cluster.checkers().history().membership());
      }
      node = new Node(cluster, this, trustDisk);
    }
  }

  /** Kills the process. Its connections close, and its start mark survives. */
  public void kill() {
    if (stop(Probe.PROCESS_CRASH)) {
      cluster.machines().forEach(this::closeConnectionTo);
    }
  }

  /** Cuts the power. Nobody is told, and the start mark is lost. */
  public void cutPower() {
    stop(Probe.POWER_LOSS);
    powered = false;
    disk.loseMark();
  }

  /** Tells the node on another machine that its connection to this one has closed. */
  public void closeConnectionTo(Machine other) {
    Node told = other.node;
    if (told != null && !other.equals(this)) {
      Peer closed = peer;
      Runnable notice = () -> told.process().run(() -> told.replica().onDisconnected(closed));
      cluster.network().carryOnce(host, other.host, 0, notice);
    }
  }

  /** Gives back the native memory that a running node holds, when the simulation is over. */
  public void freeMemory() {
    if (node != null) {
      node.namespace().close();
    }
  }

  private boolean stop(Probe probe) {
    if (node == null) {
      return false;
    }
    cluster.world().hit(probe, id());
    node.crash();
    node = null;
    return true;
  }
}

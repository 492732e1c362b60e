package quarry.meta.server.status;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaStatus;
import quarry.meta.consensus.replica.Replica;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.NodeAddress;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.requests.ranges.RangeOwnership;

/** Tells clients where the leader and the listeners are, from what this node already knows. */
public final class DiscoveryReplies {
  /** More than a client uses, and small enough to answer often. */
  private static final int MAX_LISTENERS = 128;

  /** At most one listener in this many is spared reads for the sake of those below it. */
  private static final int SPARE_ONE_IN = 8;

  /** A dead listener stays in the directory for longer than this. */
  private static final long LOOK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A node that has just joined has had the reports of the whole tree after this long. */
  private static final long FIRST_REPORTS_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final Reply NO_LEADER =
      Replies.error(ErrorCode.NOT_LEADER, "this node is not ready to take writes");

  private final Replica replica;
  private final Peer self;
  private final RangeOwnership ranges;
  private final MissingListeners listeners = new MissingListeners();
  private final VoterIps ips = new VoterIps();
  private long nextLookNanos = System.nanoTime();

  /** When it first knew a leader, and so was in touch with the cluster. */
  private @Nullable Long joinedNanos;

  private @Nullable Peer leader;
  private volatile Reply notLeader = NO_LEADER;
  private volatile int version;

  public DiscoveryReplies(Replica replica, Peer self, RangeOwnership ranges) {
    this.ranges = ranges;
    this.replica = replica;
    this.self = self;
  }

  /** Notes a change of leader, and of the listeners. Called on the core thread after each poll. */
  public void poll() {
    long now = System.nanoTime();
    if (now - nextLookNanos >= 0) {
      nextLookNanos = now + LOOK_NANOS;
      listeners.look(replica.directory(), now);
      ips.refresh(replica.status().voters());
      version = hashOfDirectory();
    }
    Peer latest = replica.leader();
    if (!Objects.equals(latest, leader)) {
      leader = latest;
      version = hashOfDirectory();
      joinedNanos = Objects.requireNonNullElse(joinedNanos, now);
      notLeader =
          latest == null || latest.equals(self)
              ? NO_LEADER
              : Replies.error(ErrorCode.NOT_LEADER, "the leader is " + latest.id()).toBuilder()
                  .setBody(addressOf(latest).toByteString())
                  .build();
    }
  }

  /** Changes within a second of the {@link #directory}. 0 until the first poll. Any thread. */
  public int version() {
    return version;
  }

  /** Leaves out what is drawn at random or differs between nodes, such as addresses of names. */
  private int hashOfDirectory() {
    ReplicaStatus status = replica.status();
    Set<String> nodes = new HashSet<>();
    status.voters().forEach(voter -> nodes.add(voter.id() + " votes at " + voter.address()));
    readNodes(replica.directory())
        .forEach(node -> nodes.add(node.getId() + " " + node.getAddress() + " " + node.getZone()));
    int hash =
        Objects.hash(
            nodes.stream().sorted().toList(),
            status.leader() == null ? "" : status.leader().id(),
            status.term(),
            replica.gate().historyId(),
            replica.appliedVotersAdded(),
            ranges.routedRanges() > 0);
    return hash == 0 ? 1 : hash;
  }

  /** Safe on any thread. */
  public Reply notLeader() {
    return notLeader;
  }

  /** Called on the core thread. */
  public List<NodeAddress> missingListeners() {
    listeners.look(replica.directory(), System.nanoTime());
    return listeners.missing();
  }

  /**
   * Says which listeners may be running unreported, and too old for a format level. It is empty if
   * none is suspected. Called on the core thread.
   */
  public String doubtAbout(int level) {
    long now = System.nanoTime();
    listeners.look(replica.directory(), now);
    List<String> awaited = listeners.mayReturnBelow(level);
    if (!awaited.isEmpty()) {
      return "waiting up to %d s for %s, which may still run an older release; upgrade or stop them, and ask again"
          .formatted(
              TimeUnit.NANOSECONDS.toSeconds(MissingListeners.RETURN_NANOS),
              String.join(", ", awaited));
    }
    boolean hasReports = joinedNanos != null && now - joinedNanos >= FIRST_REPORTS_NANOS;
    return hasReports ? "" : "waiting a few seconds for every listener to report";
  }

  /** Takes the {@link #knownListeners} of this node's last run. Called before it starts. */
  public void recall(List<String> addresses) {
    listeners.recall(addresses, System.nanoTime());
  }

  /** The addresses of the listeners that are there or may return. Called on the core thread. */
  public List<String> knownListeners() {
    return listeners.addresses();
  }

  /**
   * All that have a log, serving or not, and listeners that may be restarting. On the core thread.
   */
  public Directory everyNode() {
    Directory.Builder directory = Directory.newBuilder().addAllListeners(missingListeners());
    listeners.unseen().forEach(address -> directory.addListenersBuilder().setAddress(address));
    replica.status().voters().forEach(voter -> directory.addVoters(addressOf(voter)));
    replica.directory().stream()
        .filter(node -> node.getRole() == NodeInfo.Role.LISTENER)
        .forEach(node -> directory.addListeners(listenerAt(node)));
    return directory.build();
  }

  /** Called on the core thread. */
  public Directory directory() {
    ReplicaStatus status = replica.status();
    Directory.Builder directory =
        Directory.newBuilder()
            .setTerm(status.term())
            .setHistoryId(replica.gate().historyId())
            .setVotersAdded(replica.appliedVotersAdded());
    if (status.leader() != null) {
      directory.setLeader(addressOf(status.leader()));
    }
    for (Peer voter : status.voters()) {
      directory.addVoters(addressOf(voter).toBuilder().addAllIps(ips.of(voter.address())));
    }
    ranges.describe(directory, ThreadLocalRandom.current());
    List<NodeInfo> serving = readNodes(replica.directory());
    Collections.shuffle(serving);
    for (NodeInfo node : serving.subList(0, Math.min(serving.size(), MAX_LISTENERS))) {
      directory.addListeners(listenerAt(node));
    }
    return directory.build();
  }

  /**
   * The listeners to offer. Those that feed other relays answer soonest and so would draw the most
   * reads, yet every check below them waits for their time. They are left out while they are few.
   */
  public static List<NodeInfo> readNodes(List<NodeInfo> directory) {
    Set<String> parents = directory.stream().map(NodeInfo::getParentId).collect(toSet());
    Set<String> grandparents =
        directory.stream()
            .filter(node -> parents.contains(node.getId()))
            .map(NodeInfo::getParentId)
            .collect(toSet());
    List<NodeInfo> serving = new ArrayList<>(directory);
    serving.removeIf(node -> node.getRole() != NodeInfo.Role.LISTENER || !node.getServing());
    List<NodeInfo> lower = new ArrayList<>(serving);
    lower.removeIf(node -> grandparents.contains(node.getId()));
    return (serving.size() - lower.size()) * SPARE_ONE_IN <= serving.size() ? lower : serving;
  }

  static NodeAddress listenerAt(NodeInfo node) {
    return NodeAddress.newBuilder()
        .setId(node.getId())
        .setAddress(node.getAddress())
        .setZone(node.getZone())
        .build();
  }

  static NodeAddress addressOf(Peer peer) {
    return NodeAddress.newBuilder().setId(peer.id()).setAddress(peer.address()).build();
  }
}

package quarry.meta.consensus.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.consensus.wire.NodeList;
import quarry.meta.consensus.wire.RelayMessage;

/**
 * The list of all nodes. Each listener reports its subtree to its parent, the voters exchange
 * theirs, and the whole list is passed down again. The leader thus hears from the other voters
 * alone, however many listeners there are.
 */
final class Directory {
  /** Short lists travel often, and long ones seldom, which bounds the bytes a second. */
  private static final long NANOS_PER_NODE = MILLISECONDS.toNanos(2);

  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final long MAX_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long EXPIRY_NANOS = 3 * MAX_INTERVAL_NANOS;

  private record Report(List<NodeInfo> nodes, long nanos) {}

  private final TreeNode node;
  private final Children children;
  private final Supplier<NodeInfo> self;
  private final Map<String, Report> voterReports = new LinkedHashMap<>();
  private NodeList fromParent = NodeList.getDefaultInstance();
  private long nextReportNanos;
  private long nextBroadcastNanos;

  Directory(TreeNode node, Children children, Supplier<NodeInfo> self) {
    this.node = node;
    this.children = children;
    this.self = self;
    this.nextReportNanos = node.now();
    this.nextBroadcastNanos = nextReportNanos;
  }

  /** A node that has moved may be in two reports, and then the one further along is the newer. */
  List<NodeInfo> all() {
    Map<String, NodeInfo> nodes = new LinkedHashMap<>();
    Consumer<NodeInfo> add =
        info ->
            nodes.merge(
                info.getId(), info, (a, b) -> a.getAppliedIndex() > b.getAppliedIndex() ? a : b);
    fromParent.getNodesList().forEach(add);
    voterReports.values().forEach(report -> report.nodes().forEach(add));
    children.descendants().forEach(add);
    nodes.put(node.id(), self.get());
    return List.copyOf(nodes.values());
  }

  void onVoterReport(Peer voter, NodeList subtree) {
    voterReports.put(voter.id(), new Report(subtree.getNodesList(), node.now()));
  }

  /** Passes it on at a bounded rate, however often the parent sends it. */
  void onParentDirectory(NodeList directory) {
    fromParent = directory;
    if (node.now() >= nextBroadcastNanos) {
      nextBroadcastNanos = node.now() + MIN_INTERVAL_NANOS / 2;
      children.peers().forEach(this::sendTo);
    }
  }

  void forgetParent() {
    fromParent = NodeList.getDefaultInstance();
  }

  /** Gives a child its choice of next parents, and of sources for a checkpoint. */
  void sendTo(Peer child) {
    NodeList directory = node.progress().isVoter() ? listOf(all()) : fromParent;
    node.gossip(child, RelayMessage.newBuilder().setDirectory(directory));
  }

  /** Something has changed that others should not have to wait for. */
  void reportSoon() {
    nextReportNanos = node.now();
  }

  long poll(long now, @Nullable Peer parent) {
    boolean voter = node.progress().isVoter();
    if (now >= nextReportNanos) {
      List<NodeInfo> subtree =
          Stream.concat(Stream.of(self.get()), children.descendants()).toList();
      nextReportNanos = now + interval(subtree.size());
      voterReports.values().removeIf(report -> now - report.nanos() > EXPIRY_NANOS);
      RelayMessage.Builder report = RelayMessage.newBuilder().setSubtree(listOf(subtree));
      if (voter) {
        send(node.voters().peers(), report);
      } else if (parent != null) {
        node.gossip(parent, report);
      }
    }
    if (!voter || children.isEmpty()) {
      return nextReportNanos;
    }
    if (now >= nextBroadcastNanos) {
      List<NodeInfo> all = all();
      nextBroadcastNanos = now + interval(all.size());
      send(children.peers(), RelayMessage.newBuilder().setDirectory(listOf(all)));
    }
    return Math.min(nextReportNanos, nextBroadcastNanos);
  }

  private void send(List<Peer> readers, RelayMessage.Builder message) {
    readers.stream()
        .filter(reader -> !reader.id().equals(node.id()))
        .forEach(reader -> node.gossip(reader, message));
  }

  private static NodeList listOf(List<NodeInfo> nodes) {
    return NodeList.newBuilder().addAllNodes(nodes).build();
  }

  private static long interval(int nodes) {
    return Math.clamp(nodes * NANOS_PER_NODE, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
  }
}

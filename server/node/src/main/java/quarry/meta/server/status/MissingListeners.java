package quarry.meta.server.status;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.protocol.wire.NodeAddress;

/**
 * Remembers listeners that have dropped out of the relay tree. Nobody registers a listener, so one
 * that died cannot be told from one that was retired: each is reported for a while.
 */
final class MissingListeners {
  static final long REMEMBERED_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** A running listener that has lost its parent reports again well within this time. */
  static final long RETURN_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Several times the largest cluster that was tested. The longest gone is forgotten first. */
  private static final int MAX_REMEMBERED = 4096;

  private record Seen(NodeInfo listener, long nanos) {}

  /** By address, which a replacement takes over, and in order of when each was last seen. */
  private final LinkedHashMap<String, Seen> seen = new LinkedHashMap<>();

  private long lookedNanos;

  /** The addresses from this node's last run at which it has not seen a listener since. */
  private final Set<String> unseen = new HashSet<>();

  private long recalledNanos;

  void recall(List<String> addresses, long now) {
    unseen.addAll(addresses);
    recalledNanos = now;
  }

  List<String> unseen() {
    return List.copyOf(unseen);
  }

  /** Of every listener that is present, missing or {@link #unseen}. */
  List<String> addresses() {
    return Stream.concat(seen.keySet().stream(), unseen.stream())
        .limit(MAX_REMEMBERED)
        .sorted()
        .toList();
  }

  /** Takes the nodes that are in the tree now. While no listener is, none is forgotten. */
  void look(List<NodeInfo> directory, long now) {
    lookedNanos = now;
    List<NodeInfo> present =
        directory.stream().filter(node -> node.getRole() == NodeInfo.Role.LISTENER).toList();
    present.forEach(listener -> seen.putLast(listener.getAddress(), new Seen(listener, now)));
    present.forEach(listener -> unseen.remove(listener.getAddress()));
    if (now - recalledNanos > REMEMBERED_NANOS) {
      unseen.clear();
    }
    while (!present.isEmpty()
        && (seen.size() > MAX_REMEMBERED
            || now - seen.firstEntry().getValue().nanos() > REMEMBERED_NANOS)) {
      seen.pollFirstEntry();
    }
  }

  /** As of the last look. */
  List<NodeAddress> missing() {
    return absent()
        .map(Seen::listener)
        .map(node -> NodeAddress.newBuilder().setId(node.getId()).setAddress(node.getAddress()))
        .map(NodeAddress.Builder::build)
        .toList();
  }

  /**
   * The missing listeners that may only be between parents, and are not known to support a format
   * level. One from this node's last run goes by its address.
   */
  List<String> mayReturnBelow(int level) {
    Stream<String> recalled =
        lookedNanos - recalledNanos < RETURN_NANOS ? unseen.stream() : Stream.empty();
    Stream<String> lately =
        absent()
            .filter(each -> lookedNanos - each.nanos() < RETURN_NANOS)
            .map(Seen::listener)
            .filter(listener -> listener.getNewestLevel() < level)
            .map(NodeInfo::getId);
    return Stream.concat(lately, recalled).sorted().toList();
  }

  /** One that has come back at another address is not missing. */
  private Stream<Seen> absent() {
    Set<String> present =
        seen.values().stream()
            .filter(each -> each.nanos() == lookedNanos)
            .map(each -> each.listener().getId())
            .collect(Collectors.toSet());
    return seen.values().stream().filter(each -> !present.contains(each.listener().getId()));
  }
}

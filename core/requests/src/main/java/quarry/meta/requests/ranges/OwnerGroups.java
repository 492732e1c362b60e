package quarry.meta.requests.ranges;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.ranges.OwnerOrder;
import quarry.meta.protocol.wire.OwnerGroup;

/**
 * Divides listeners into the groups that own ranges, in the same way on every node. In a small
 * fleet each listener is a group. In a large fleet, the listeners with the lowest hashes found the
 * groups and the others join them, so that few listeners move when one comes or goes. Immutable.
 */
final class OwnerGroups {
  /** A client uses one, and the others tell it when its own has left a small group. */
  private static final int OFFERED_MEMBERS = 3;

  private final SortedMap<Long, List<NodeInfo>> bySeed = new TreeMap<>();

  OwnerGroups(List<NodeInfo> listeners) {
    // No group owns more than twice the mean. A tighter limit moves many more listeners.
    int maxSize = 2 * listeners.size() / Limits.OWNER_GROUPS;
    SortedMap<Long, NodeInfo> byHash = new TreeMap<>();
    listeners.forEach(
        node -> byHash.put(node.getId().chars().asLongStream().reduce(0, OwnerOrder::hash), node));
    byHash.forEach(
        (hash, node) -> {
          if (bySeed.size() < Limits.OWNER_GROUPS) {
            bySeed.put(hash, new ArrayList<>(List.of(node)));
          } else {
            bySeed.entrySet().stream()
                .filter(group -> group.getValue().size() < maxSize)
                .max(Comparator.comparingLong(group -> OwnerOrder.hash(group.getKey(), hash)))
                .orElseThrow()
                .getValue()
                .add(node);
          }
        });
  }

  /** Returns the groups without their members. */
  List<OwnerGroup> all() {
    return describe(_ -> List.of());
  }

  /** Returns the ids of each group's members, in the order of {@link #all}. */
  List<List<String>> memberIds() {
    return bySeed.values().stream()
        .map(members -> members.stream().map(NodeInfo::getId).toList())
        .toList();
  }

  /** Returns the seed of the group to which a listener belongs. */
  Optional<Long> seedOf(String nodeId) {
    return bySeed.entrySet().stream()
        .filter(group -> group.getValue().stream().anyMatch(node -> node.getId().equals(nodeId)))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** Returns the groups with a few members of each, for one client. */
  List<OwnerGroup> offer(RandomGenerator random) {
    return describe(
        members -> {
          int first = random.nextInt(members.size());
          return IntStream.range(first, first + Math.min(OFFERED_MEMBERS, members.size()))
              .mapToObj(i -> members.get(i % members.size()).getAddress())
              .filter(address -> !address.isEmpty())
              .toList();
        });
  }

  private List<OwnerGroup> describe(Function<List<NodeInfo>, List<String>> addresses) {
    Function<List<NodeInfo>, OwnerGroup.Builder> toGroup =
        members ->
            OwnerGroup.newBuilder()
                .setSize(members.size())
                .addAllAddresses(addresses.apply(members));
    List<OwnerGroup> groups = new ArrayList<>();
    bySeed.forEach(
        (seed, members) -> {
          OwnerGroup.Builder group = toGroup.apply(members).setSeed(seed);
          members.stream()
              .filter(node -> !node.getZone().isEmpty())
              .collect(Collectors.groupingBy(NodeInfo::getZone))
              .forEach((zone, near) -> group.putZones(zone, toGroup.apply(near).build()));
          groups.add(group.build());
        });
    return groups;
  }
}

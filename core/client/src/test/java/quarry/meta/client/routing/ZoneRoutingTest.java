package quarry.meta.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.routing.ScriptedCluster.Node;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.Zones;
import quarry.meta.protocol.ranges.OwnerOrder;
import quarry.meta.protocol.ranges.RangeMap;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.OwnerGroup;
import quarry.meta.protocol.wire.RangeOwners;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

/** Every third listener is in the client's zone. */
class ZoneRoutingTest {
  private static final Request STAT = Request.newBuilder().setStat(Stat.newBuilder()).build();

  private static ScriptedCluster cluster(int listeners, String zone, RangeOwners.Builder owners) {
    ScriptedCluster cluster =
        new ScriptedCluster(
            listeners, new RoutingOptions(List.of("v2"), List.of(), 24, 1, true, zone));
    Directory.Builder directory = cluster.directory().toBuilder().setOwners(owners);
    directory.getListenersBuilderList().forEach(node -> node.setZone(zoneOf(node.getAddress())));
    cluster.nodes.values().forEach(node -> node.staleDirectory = directory.build());
    return cluster;
  }

  private static String zoneOf(String name) {
    return !name.startsWith("l")
        ? ""
        : Integer.parseInt(name.substring(1)) % 3 == 0 ? "here" : "there";
  }

  private static void inZone(ScriptedCluster cluster, Consumer<Node> change) {
    cluster.nodes.values().stream()
        .filter(node -> zoneOf(node.name).equals("here"))
        .forEach(change);
  }

  private static void assertReadsGoTo(String zone, ScriptedCluster cluster) {
    assertThat(cluster.stream(STAT, 300, 5))
        .allMatch(result -> zoneOf(result.from).equals(zone) && result.tookMs < 400);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20, 120})
  void readsLeaveTheZoneOnlyWhileItIsDown(int listeners) {
    ScriptedCluster cluster = cluster(listeners, "here", RangeOwners.newBuilder());
    assertReadsGoTo("here", cluster);

    inZone(cluster, Node::kill);
    assertReadsGoTo("there", cluster);

    inZone(cluster, node -> node.dead = false);
    cluster.stream(STAT, 5000, 1);
    assertReadsGoTo("here", cluster);

    inZone(cluster, node -> node.paused = true);
    assertReadsGoTo("there", cluster);
  }

  @Test
  void aZoneWithoutListenersIsNoObstacle() {
    assertThat(cluster(6, "unknown", RangeOwners.newBuilder()).call(STAT).from).startsWith("l");
  }

  @Test
  void aRangeIsReadFromItsOwnerWithinTheZone() {
    RangeOwners.Builder owners =
        RangeOwners.newBuilder().setVersion(1).setRanges(1).setMemoryShare(0.125f);
    for (int i = 1; i <= 20; i++) {
      OwnerGroup one = OwnerGroup.newBuilder().setSize(1).addAddresses("l" + i).build();
      owners.addGroups(one.toBuilder().setSeed(i).putZones(zoneOf("l" + i), one));
    }
    ScriptedCluster cluster = cluster(20, "here", owners);
    RangeMap map = new RangeMap(1, List.of(new RangeMap.Range(7, new byte[0])));
    cluster
        .nodes
        .values()
        .forEach(
            node ->
                node.script = request -> Replies.ok(1).toBuilder().setBody(map.encode()).build());
    cluster.stream(STAT, 300, 5);
    List<OwnerGroup> near = Zones.within("here", owners.getGroupsList());

    assertThat(cluster.stream(STAT, 300, 5))
        .extracting(result -> result.from)
        .containsOnly(near.get(OwnerOrder.of(7, near)[0]).getAddresses(0));
    inZone(cluster, Node::kill);
    assertReadsGoTo("there", cluster);
  }
}

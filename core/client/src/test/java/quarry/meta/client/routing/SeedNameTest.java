package quarry.meta.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

/** The only seed is a name for all the nodes, and a connection to it reaches a listener. */
class SeedNameTest {
  private static final Request WRITE =
      Request.newBuilder().setWrite(Write.newBuilder().setDelete(Delete.newBuilder())).build();

  enum Harm {
    EMPTY,
    PAUSED,
    OF_AN_EARLIER_HISTORY
  }

  @ParameterizedTest
  @CsvSource({"EMPTY, 20", "PAUSED, 5", "OF_AN_EARLIER_HISTORY, 20"})
  void harmedListenersBehindTheNameBlockNoWrite(Harm harm, int count) {
    ScriptedCluster cluster = named(count);
    ScriptedCluster.Node old = cluster.addLeaderOf(7, "old", 50);
    old.kill();
    for (ScriptedCluster.Node listener : cluster.listeners()) {
      switch (harm) {
        case EMPTY -> listener.staleDirectory = Directory.getDefaultInstance();
        case PAUSED -> listener.paused = true;
        case OF_AN_EARLIER_HISTORY -> listener.staleDirectory = old.staleDirectory;
      }
    }

    assertThat(cluster.call(WRITE).from).isEqualTo("v1");
  }

  @ParameterizedTest
  @CsvSource({"false, 60", "true, 60", "false, 500", "true, 500"})
  void deadAddressesBehindTheNameBlockNoWrite(boolean silent, int count) {
    ScriptedCluster cluster = named(count);
    for (ScriptedCluster.Node listener : cluster.listeners()) {
      listener.listed = false;
      listener.paused = silent;
      listener.dead = !silent;
    }

    assertThat(cluster.call(WRITE).from).isEqualTo("v1");
  }

  @Test
  void nodesThatAreBusyWithHandshakesAreDialledOneAtATime() {
    ScriptedCluster cluster = named(100);
    cluster.nodes.values().forEach(node -> node.queues = true);
    cluster.nodes.values().forEach(node -> node.paused = true);

    cluster.start(WRITE);
    cluster.run(4000);

    assertThat(cluster.nodes.values().stream().mapToInt(node -> node.dials).sum()).isLessThan(10);
  }

  @Test
  void aLongElectionDialsNoMoreOfTheNamesAddresses() {
    ScriptedCluster cluster = named(20);
    cluster.listeners().forEach(listener -> listener.listed = false);
    cluster.call(WRITE);

    cluster.node("v1").kill();
    ScriptedCluster.Result write = cluster.start(WRITE);
    cluster.run(4000);
    cluster.elect("v2");

    assertThat(cluster.finish(write).from).isEqualTo("v2");
    assertThat(cluster.listeners()).filteredOn(listener -> listener.dials > 0).hasSize(1);
  }

  private static ScriptedCluster named(int listeners) {
    ScriptedCluster cluster = new ScriptedCluster(listeners, RoutingOptions.of(List.of("all")));
    cluster.historyId = 1;
    cluster.reached.put("all", "l1");
    cluster.nodes.keySet().forEach(name -> cluster.reached.put("all/" + name, name));
    return cluster;
  }
}

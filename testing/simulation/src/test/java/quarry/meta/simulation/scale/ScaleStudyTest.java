package quarry.meta.simulation.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.consensus.replica.VoterReplica;
import quarry.meta.simulation.world.World;

/** How cost grows with the cluster. All times are simulated. */
@Tag("slow")
class ScaleStudyTest {
  @Test
  void theLeadersTrafficDoesNotGrowOnceTheTopOfTheTreeIsFull() {
    Measurement few = steady(Model.of(32, 400_000));
    Measurement many = steady(Model.of(96, 400_000));

    assertThat(many.refusedReads()).isZero();
    assertThat(many.depth()).isGreaterThan(1);
    assertThat(many.leaderBytesPerSecond()).isLessThan(few.leaderBytesPerSecond() * 11 / 10);
  }

  @Test
  void listenersAskTheLeaderThemselvesOnlyWhileItHasTimeToSpare() {
    ModelCluster cluster = new ModelCluster(new Model(16, 4, 4, 1000, 150, 100_000, 0, 0), 1);
    ScaleStudy.warmUp(cluster, 10 * World.SECONDS);
    Measurement busy = withLeaderBusy(cluster, true);
    Measurement calm = withLeaderBusy(cluster, false);

    assertThat(busy.leaderBytesPerSecond()).isLessThan(calm.leaderBytesPerSecond());
    assertThat(calm.readMicros().getMean() + 1_000).isLessThan(busy.readMicros().getMean());
  }

  @Test
  void aPacedListenerGetsAFewHundredMessagesASecondWhenBusyAndIsQuickerWhenNot() {
    ModelCluster cluster = new ModelCluster(new Model(40, 4, 4, 1000, 150, 400_000, 10, 0), 1);
    ScaleStudy.warmUp(cluster, 10 * World.SECONDS);
    Measurement calm = cluster.measure(500 * World.MILLIS);
    for (int second = 0; second < 4; second++) {
      cluster.listeners().forEach(node -> node.replica().onLoad(1));
    }
    Measurement busy = cluster.measure(500 * World.MILLIS);

    assertThat(calm.refusedReads() + busy.refusedReads()).isZero();
    assertThat(busy.readMicros().getValueAtPercentile(99)).isLessThan(40_000);
    assertThat(calm.readMicros().getValueAtPercentile(99)).isLessThan(40_000);
    assertThat(busy.listenerMessagesPerSecond()).isLessThan(400);
    // The shortest pace is three tenths of the longest.
    assertThat(calm.listenerMessagesPerSecond()).isLessThan(400 * 10 / 3);
    assertThat(calm.readMicros().getMean() + 2_000).isLessThan(busy.readMicros().getMean());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void wideListenersEndUpAtTheTopWhetherTheyComeFirstOrLast(boolean first) {
    ModelCluster cluster = new ModelCluster(new Model(60, 1, 2, 1000, 150, 1, 10, 0), 1);
    List<ModelNode> relays = ScaleStudy.addRelays(cluster, 4, first);
    assertThat(ScaleStudy.countByDepth(relays)).containsOnlyKeys(1);
    assertThat(ScaleStudy.countByDepth(cluster.listeners())).containsOnlyKeys(1, 2);

    cluster.leader().kill(false);
    cluster.world().runFor(20 * World.SECONDS);
    assertThat(ScaleStudy.countByDepth(relays)).containsOnlyKeys(1);
  }

  @Test
  void anUnpacedListenerThatMovesUpTakesTheRoomOfTwoPacedOnes() {
    ModelCluster cluster = new ModelCluster(new Model(32, 2, 4, 1000, 150, 1, 10, 0), 1);
    cluster.startListenersExcept(16);
    cluster.world().runFor(20 * World.SECONDS);
    assertThat(ScaleStudy.countByDepth(cluster.listeners())).containsOnlyKeys(1);

    List<ModelNode> unpaced = cluster.startListeners(16, 6, 0);
    cluster.world().runFor(30 * World.SECONDS);

    assertThat(ScaleStudy.countByDepth(unpaced)).containsEntry(1, 8L);
    assertThat(ScaleStudy.countByDepth(cluster.listeners())).containsEntry(1, 8L);
  }

  /** A try for a better place must not displace another listener, which would displace a third. */
  @Test
  void starvedListenersInAFullTreeSeldomMove() {
    ModelCluster cluster = new ModelCluster(new Model(165, 1, 4, 1000, 105, 3000, 10, 5), 2);

    assertThat(ScaleStudy.movesWhenStarved(cluster)).isLessThan(165);
  }

  @Test
  void aFollowerTakesTwiceAsManyPacedListeners() {
    assertThat(steady(new Model(16, 2, 4, 1000, 150, 1_000, 10, 0)).depth()).isEqualTo(1);
    assertThat(steady(new Model(17, 2, 4, 1000, 150, 1_000, 10, 0)).depth()).isEqualTo(2);
  }

  @Test
  void aCrowdFillsAlthoughFirstContactsOutlastTheTimeToConnect() {
    ModelCluster cluster = new ModelCluster(new Model(20, 2, 4, 1000, 150, 1, 10, 1_500), 1);

    assertThat(ScaleStudy.fillCrowd(cluster)).isLessThan(60 * World.SECONDS);
  }

  @Test
  void aCrowdFillsInLessThanThreeTimesTheTimeOfOneListener() {
    long alone = ScaleStudy.fillCrowd(new ModelCluster(Model.of(1, 1), 1));
    long crowd = ScaleStudy.fillCrowd(new ModelCluster(Model.of(20, 1), 1));

    assertThat(crowd).isLessThan(3 * alone);
  }

  @Test
  @EnabledIfSystemProperty(named = "study", matches = ".+")
  void study() {
    ScaleStudy.main(System.getProperty("study").split(" ", -1));
  }

  private static Measurement withLeaderBusy(ModelCluster cluster, boolean busy) {
    ((VoterReplica) cluster.leader().replica()).setBusy(busy);
    cluster.measure(300 * World.MILLIS);
    return cluster.measure(300 * World.MILLIS);
  }

  private static Measurement steady(Model model) {
    ModelCluster cluster = new ModelCluster(model, 1);
    ScaleStudy.warmUp(cluster, 10 * World.SECONDS);
    return cluster.measure(500 * World.MILLIS);
  }
}

package quarry.meta.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;

/** A restored cluster has lower terms than the one before it had. */
class RestoredClusterTest {
  private static final Request WRITE =
      Request.newBuilder().setWrite(Write.newBuilder().setDelete(Delete.newBuilder())).build();

  private final ScriptedCluster cluster =
      new ScriptedCluster(1, RoutingOptions.of(List.of("l1", "v2")));

  RestoredClusterTest() {
    cluster.historyId = 1;
    for (int i = 0; i < 10; i++) {
      cluster.elect("v1");
    }
  }

  @Test
  void aFoundersOldImageAtTheLeadersAddressGetsNoCallFromAClientThatKnowsOfLaterVoters() {
    cluster.votersAdded = 2;
    cluster.call(WRITE);
    cluster.node("v1").kill();
    ScriptedCluster.Node image = cluster.addLeaderOf(1, "v1", 50);
    cluster.elect("v3");

    assertThat(cluster.stream(WRITE, 3000, 1)).allMatch(write -> write.from.equals("v3"));
    List.of("v2", "v3", "l1").forEach(name -> cluster.node(name).kill());
    cluster.call(WRITE);
    cluster.call(Request.newBuilder().setStat(Stat.getDefaultInstance()).build());

    assertThat(image.writes).isEmpty();
    assertThat(image.reads).isEmpty();
  }

  @Test
  void aVoterThatGreetedBeforeItCaughtUpIsUsedOnceItHas() {
    cluster.node("v2").staleDirectory = cluster.directory();
    cluster.votersAdded = 1;
    cluster.call(WRITE);
    cluster.node("v2").staleDirectory = null;
    cluster.elect("v2");

    assertThat(cluster.call(WRITE).from).isEqualTo("v2");
  }

  @Test
  void growthCostsNoConnection() {
    cluster.stream(WRITE, 10, 1);
    cluster.votersAdded = 1;

    assertThat(cluster.stream(WRITE, 5000, 1)).allMatch(write -> write.tookMs == 1);
    assertThat(cluster.node("v1").dials).isEqualTo(1);
  }

  @Test
  void votersOnOldDisksOutvoteTheTermThatAListenerOfTheLostBranchRepeats() {
    cluster.call(WRITE);
    cluster.node("l1").staleDirectory = cluster.directory();
    cluster.restore("v3");
    cluster.historyId = 1;
    cluster.node("v1").kill();

    assertThat(cluster.call(WRITE).from).isEqualTo("v3");
    assertThat(cluster.stream(WRITE, 20_000, 1)).allMatch(write -> write.tookMs == 1);
  }

  @Test
  void oneVoterOfALowerTermDrawsNoWrites() {
    cluster.elect("v3");
    Directory deposed = cluster.directory();
    cluster.elect("v1");
    cluster.call(WRITE);
    cluster.node("v3").staleDirectory = deposed;
    cluster.node("l1").staleDirectory = deposed;
    cluster.node("v1").kill();

    cluster.call(WRITE);
    assertThat(cluster.node("v3").writes).isEmpty();
  }

  @Test
  void aListenerThatIsLeftOverDoesNotHideTheNextLeader() {
    cluster.node("l1").staleDirectory = cluster.directory();
    cluster.restore("v1");
    assertThat(cluster.call(WRITE).from).isEqualTo("v1");

    cluster.node("v1").kill();
    cluster.elect("v3");

    assertThat(cluster.stream(WRITE, 3000, 1)).allMatch(write -> write.from.equals("v3"));
  }

  @Test
  void aLeftOverListenerWhoseVotersWereAtOtherAddressesStopsNoWrites() {
    ScriptedCluster.Node old = cluster.addLeaderOf(7, "old", 50);
    old.kill();
    cluster.node("l1").staleDirectory = old.staleDirectory;

    assertThat(cluster.call(WRITE).from).isEqualTo("v1");

    cluster.node("v1").kill();
    cluster.elect("v3");
    assertThat(cluster.stream(WRITE, 3000, 1)).allMatch(write -> write.from.equals("v3"));
  }

  @Test
  void aLiveLeaderOfAnotherHistoryDrawsNoWritesFromAClientThatHasItsOwn() {
    assertThat(cluster.call(WRITE).from).isEqualTo("v1");
    cluster.identity.learnHistory(1);
    ScriptedCluster.Node old = cluster.addLeaderOf(7, "old", 50);
    cluster.node("l1").staleDirectory = old.staleDirectory;

    cluster.node("v1").kill();
    assertThat(cluster.call(WRITE).code()).isNotEqualTo(ErrorCode.OK);
    cluster.elect("v3");

    assertThat(cluster.call(WRITE).from).isEqualTo("v3");
    assertThat(old.writes).isEmpty();
  }

  @Test
  void aClientIsToldOfARestoreAtOtherAddressesOnceAllItsSeedsLeadThere() {
    Request tied = WRITE.toBuilder().setHistoryId(1).build();
    assertThat(cluster.call(tied).code()).isEqualTo(ErrorCode.OK);
    cluster.identity.learnHistory(1);
    ScriptedCluster.Node restored = cluster.addLeaderOf(2, "restored", 1);
    restored.script = request -> Replies.error(ErrorCode.WRONG_CLUSTER, "restored");

    cluster.node("v1").kill();
    cluster.node("v3").kill();
    cluster.node("l1").staleDirectory = restored.staleDirectory;
    cluster.node("v2").staleDirectory = restored.staleDirectory;
    cluster.run(10);

    assertThat(cluster.call(tied).code()).isEqualTo(ErrorCode.WRONG_CLUSTER);
  }

  @Test
  void aWriterOfTheEarlierHistoryIsToldThoughItsLeaderIsGone() {
    Request tied = WRITE.toBuilder().setHistoryId(1).build();
    assertThat(cluster.call(tied).code()).isEqualTo(ErrorCode.OK);

    cluster.node("v1").kill();
    cluster.restore("v2");
    cluster.node("v2").script = request -> Replies.error(ErrorCode.WRONG_CLUSTER, "restored");
    cluster.run(10);

    assertThat(cluster.call(tied).code()).isEqualTo(ErrorCode.WRONG_CLUSTER);
  }

  @Test
  void oneVoterOfAnotherHistoryDrawsNoWritesDuringAnOutage() {
    assertThat(cluster.call(WRITE).from).isEqualTo("v1");
    Directory.Builder other = cluster.directory().toBuilder().setHistoryId(2).setTerm(1);
    cluster.node("v2").staleDirectory = other.setLeader(other.getVoters(1)).build();

    cluster.node("v1").kill();
    cluster.call(WRITE);

    assertThat(cluster.node("v2").writes).isEmpty();
  }
}

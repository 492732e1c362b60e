package quarry.meta.client.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.protocol.wire.ErrorCode.OK;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.routing.ScriptedCluster.Node;
import quarry.meta.client.routing.ScriptedCluster.Result;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;

class LateReplyTest {
  private static final Request STAT = Request.newBuilder().setStat(Stat.newBuilder()).build();
  private static final Request WRITE =
      Request.newBuilder().setWrite(Write.newBuilder().setDelete(Delete.newBuilder())).build();

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1000, 2000, 4500})
  void aDeadConnectionToTheLeaderFailsNoWriteHoweverLateItsLastReplyWas(int lateMs) {
    ScriptedCluster cluster = new ScriptedCluster(1, RoutingOptions.of(List.of("l1")));
    Node leader = cluster.node("v1");
    assertThat(cluster.call(WRITE).code()).isEqualTo(OK);
    cluster.run(3000);
    leader.holdsReads = true;
    Result late = cluster.start(WRITE);
    cluster.run(lateMs);
    leader.releaseReads();
    assertThat(cluster.finish(late).code()).isEqualTo(OK);

    leader.cut.addAll(leader.connections);

    assertThat(cluster.call(WRITE).code()).isEqualTo(OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1000, 2000, 4500})
  void aDeadConnectionToTheOnlyNodeFailsNoReadHoweverLateItsLastReplyWas(int lateMs) {
    ScriptedCluster cluster =
        new ScriptedCluster(1, new RoutingOptions(List.of("l1"), List.of("l1"), 8, 1, true, ""));
    Node only = cluster.node("l1");
    for (int i = 0; i < 10; i++) {
      only.holdsReads = true;
      Result late = cluster.start(STAT);
      cluster.run(lateMs);
      only.releaseReads();
      assertThat(cluster.finish(late).code()).isEqualTo(OK);
    }

    only.cut.addAll(only.connections);

    assertThat(cluster.call(STAT).code()).isEqualTo(OK);
  }
}

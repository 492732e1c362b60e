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
import quarry.meta.protocol.wire.Write;

class LateReplyTest {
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
}

package quarry.meta.client.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.protocol.wire.ErrorCode.OK;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;

/** A client's threads each have a dispatcher, and share one identity. */
class SecondThreadTest {
  private static final Request STAT = Request.newBuilder().setStat(Stat.newBuilder()).build();
  private static final Request WRITE =
      Request.newBuilder().setWrite(Write.newBuilder().setDelete(Delete.newBuilder())).build();

  @ParameterizedTest
  @CsvSource({"true, l1", "false, l1", "true, l1 v2 v3", "false, l1 v1 v2 v3"})
  void oneThatHasHadNoCallFindsTheNodesThatAnotherKnows(boolean writes, String dead) {
    RoutingOptions options = RoutingOptions.of(List.of("l1"));
    ScriptedCluster first = new ScriptedCluster(2, options, new ClusterIdentity("", false));
    assertThat(first.call(STAT).code()).isEqualTo(OK);

    ScriptedCluster second = new ScriptedCluster(2, options, first.identity);
    List.of(dead.split(" ")).forEach(name -> second.node(name).kill());

    assertThat(second.call(writes ? WRITE : STAT).code()).isEqualTo(OK);
  }
}

package quarry.meta.client.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.protocol.wire.ErrorCode.OK;
import static quarry.meta.protocol.wire.ErrorCode.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.routing.ScriptedCluster.Result;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;

/** A call is never sent once its time is up, or its caller has been given an outcome. */
class EndedCallsTest {
  private static final Request STAT = Request.newBuilder().setStat(Stat.newBuilder()).build();
  private static final Request WRITE =
      Request.newBuilder().setWrite(Write.newBuilder().setDelete(Delete.newBuilder())).build();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void onlyTheOthersReachANode(int seed) {
    Random random = new Random(seed);
    ScriptedCluster cluster = new ScriptedCluster(1, RoutingOptions.of(List.of("l1")));
    List.of(STAT, WRITE).forEach(cluster::call);
    List<Result> live = new ArrayList<>();
    List<Result> ended = new ArrayList<>();
    for (int round = 0; round < 50; round++) {
      boolean mustWait = random.nextBoolean();
      cluster.nodes.values().forEach(node -> node.full = mustWait);
      for (int n = random.nextInt(10); n > 0; n--) {
        Result call = cluster.new Result(random.nextBoolean() ? STAT : WRITE, null, true);
        call.isLateAtOnce = random.nextInt(3) == 0;
        cluster.dispatcher.submit(call);
        call.hasEnded = mustWait && random.nextBoolean();
        (call.isLateAtOnce || call.hasEnded ? ended : live).add(call);
      }
      cluster.nodes.values().forEach(node -> node.full = false);
      cluster.run(5);
    }

    assertThat(live).map(call -> cluster.finish(call).code()).containsOnly(OK);
    assertThat(ended).map(call -> cluster.finish(call).code()).containsOnly(UNAVAILABLE);
    assertThat(cluster.node("l1").reads.size() + cluster.node("v1").writes.size())
        .isEqualTo(live.size() + 2);
  }
}

package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.core.metrics.Counter;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.wire.NodeStatus;

class MonitoringTest extends JsonFixture {
  @Test
  void statusShowsNumbersAsNumbersAndAParentOnlyIfThereIsOne() {
    node.answer(NodeStatus.class, "id:'l1' role:'listener' applied_index:7 parent:'v2'");
    assertThat(body(send(to("/v1/status"))))
        .contains("'id':'l1'", "'role':'listener'", "'appliedIndex':7,", "'parent':'v2'");
    node.answer(NodeStatus.class, "id:'v1' role:'candidate'");
    assertThat(body(send(to("/v1/status")))).contains("'appliedIndex':0,").doesNotContain("parent");
  }

  @Test
  void aNodeThatRefusesReadsIsHealthyButNotReady() {
    node.answer(NodeStatus.class, "ready:false");
    assertThat(send(to("/healthz")).statusCode()).isEqualTo(200);
    assertError(send(to("/readyz")), 503, "Unavailable");
    node.answer(NodeStatus.class, "ready:true");
    assertThat(send(to("/readyz")).statusCode()).isEqualTo(200);
  }

  @Test
  void metricsJoinTheRegistryAndTheStatus() {
    Counter.builder().name("things").register(registry).inc(3);
    node.answer(NodeStatus.class, "role:'leader' staleness_ms:250 spare_voters:1");
    assertThat(send(to("/metrics")).body().lines())
        .contains(
            "things_total 3.0",
            "quarry_meta_staleness_seconds 0.25",
            "quarry_meta_spare_voters 1.0");
  }

  @Test
  void aVoterShowsItsOwnTimesAndWhetherItIsSlow() {
    node.answer(
        NodeStatus.class,
        "id:'b' role:'follower' voters {id:'a' sync_micros:1000}"
            + " voters {id:'b' sync_micros:80000 slow:'80 ms to sync its log (disk)'}");
    assertThat(send(to("/metrics")).body().lines())
        .contains("quarry_meta_voter_slow 1.0", "quarry_meta_voter_sync_seconds 0.08");
  }

  @Test
  void prometheusIsToldOfEveryNodesHttpPortIncludingMissingListeners() {
    node.answer(
        NodeStatus.class,
        "ready:true voters {id:'v' address:'a:7100'} listeners {id:'l' address:'[::1]:7200'}"
            + " missing_listeners {id:'m' address:'127.0.0.2:7300'}");
    String group =
        "{'targets':['%s'],'labels':{'__meta_quarry_id':'%s','__meta_quarry_role':'%s'}}";
    assertThat(body(send(to("/v1/targets"))))
        .isEqualTo(
            "[%s,%s,%s]",
            group.formatted("a:7101", "v", "voter"),
            group.formatted("[::1]:7201", "l", "listener"),
            group.formatted("127.0.0.2:7301", "m", "listener"));
  }

  @Test
  void aNodeThatIsNotReadyGivesNoShortListOfTargets() {
    node.answer(NodeStatus.class, "ready:false voters {id:'v' address:'a:7100'}");
    assertError(send(to("/v1/targets")), 503, "Unavailable");
  }

  @Test
  void onlyProbesAndThePageItselfNeedNoToken() {
    credentials.openOnLoopback = false;
    assertError(send(to("/v1/status")), 401, "Unauthorized");
    assertError(send(to("/v1/targets")), 401, "Unauthorized");
    assertError(send(to("/metrics")), 401, "Unauthorized");
    assertThat(send(to("/healthz")).statusCode()).isEqualTo(200);
    assertThat(send(to("/")).statusCode()).isEqualTo(200);
  }
}

package quarry.meta.client.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.protocol.wire.ErrorCode.OK;
import static quarry.meta.protocol.wire.ErrorCode.OUTCOME_UNKNOWN;
import static quarry.meta.protocol.wire.ErrorCode.UNAVAILABLE;
import static quarry.meta.protocol.wire.ErrorCode.WRONG_CLUSTER;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.meta.client.QuarryException;
import quarry.meta.client.routing.ScriptedCluster.Result;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

/** Another cluster takes addresses that a client's own cluster had. */
class ForeignNodesTest {
  private static final Request READ =
      Request.newBuilder().setReadChanges(ReadChanges.getDefaultInstance()).build();
  private static final Request WRITE =
      Request.newBuilder().setWrite(Write.newBuilder().setDelete(Delete.newBuilder())).build();

  private final ScriptedCluster cluster = new ScriptedCluster(1, RoutingOptions.of(List.of("l1")));

  @BeforeEach
  void meetTheCluster() {
    assertThat(cluster.call(WRITE).code()).isEqualTo(OK);
  }

  @Test
  void atEveryAddressItEndsCallsUntilTheRightOneReturns() {
    replaceWith("two", "l1", "v1", "v2", "v3");
    assertThat(cluster.call(READ).code()).isEqualTo(WRONG_CLUSTER);
    assertThat(cluster.call(WRITE).code()).isEqualTo(WRONG_CLUSTER);

    replaceWith("one", "v1", "v2");
    cluster.node("l1").dead = false;
    assertThat(cluster.call(WRITE).code()).isEqualTo(OK);
  }

  @Test
  void whileOneVoterIsSilentTheClusterMayOnlyBeDown() {
    replaceWith("two", "l1", "v1", "v2");

    Result read = cluster.call(READ);

    assertThat(read.code()).isEqualTo(UNAVAILABLE);
    assertThat(Objects.requireNonNull(read.reply).getMessage()).contains("two");
  }

  @Test
  void anotherAuthorityIsReportedOnlyIfItIsAtEveryAddressAndNeverAsAnotherCluster() {
    for (String name : List.of("l1", "v1", "v2", "v3")) {
      cluster.node(name).kill();
    }
    for (String name : List.of("l1", "v1", "v2", "v3")) {
      cluster.node(name).failure = Network.UNKNOWN_AUTHORITY;

      assertThat(QuarryException.of(Objects.requireNonNull(cluster.call(READ).reply)))
          .returns(UNAVAILABLE, QuarryException::code)
          .returns(name.equals("v3"), QuarryException::isUnknownAuthority);
    }
  }

  @Test
  void aWriteThatMayHaveHappenedStaysUnknown() {
    cluster.node("v1").script = request -> null;
    Result write = cluster.start(WRITE);
    cluster.run(10);

    replaceWith("two", "l1", "v1", "v2", "v3");

    assertThat(cluster.finish(write).code()).isEqualTo(OUTCOME_UNKNOWN);
  }

  @Test
  void aNewClientLooksForTheClusterThatItsFirstCallNames() {
    ScriptedCluster fresh = new ScriptedCluster(0, RoutingOptions.of(List.of("v1", "v2")));
    fresh.node("v1").clusterId = "two";
    fresh.node("v2").dead = true;
    Request resumed = READ.toBuilder().setClusterId("one").build();
    assertThat(fresh.call(resumed).code()).isEqualTo(UNAVAILABLE);
    fresh.run(1000);

    fresh.node("v2").dead = false;

    assertThat(fresh.call(resumed).code()).isEqualTo(OK);
    assertThat(fresh.node("v1").reads).isEmpty();
  }

  @Test
  void ifThatIsGoneItCanStartAgainInTheNewOne() {
    ScriptedCluster fresh = new ScriptedCluster(0, RoutingOptions.of(List.of("v1", "v2")));

    assertThat(fresh.call(READ.toBuilder().setClusterId("old").build()).code())
        .isEqualTo(WRONG_CLUSTER);
    assertThat(fresh.call(READ).code()).isEqualTo(OK);
  }

  /** Kills every node, and starts the named ones in a cluster. */
  private void replaceWith(String clusterId, String... names) {
    cluster.nodes.values().forEach(ScriptedCluster.Node::kill);
    cluster.run(10);
    for (String name : names) {
      cluster.node(name).clusterId = clusterId;
      cluster.node(name).dead = false;
    }
  }
}

package quarry.meta.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.raft.AdminResult;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.protocol.FormatLevel;

class ClusterLevelTest {
  private static final NodeInfo UPGRADED = node("upgraded", FormatLevel.THIRD);
  private static final NodeInfo OLD = node("old", FormatLevel.SECOND);

  /** As a parent lists a child that has yet to report to it. */
  private static final NodeInfo MOVED = NodeInfo.newBuilder().setId("moved").build();

  @Test
  void anUpgradeWaitsForAListenerThatHasJustMoved() {
    assertThat(ClusterLevel.objectionTo(FormatLevel.THIRD, List.of(UPGRADED, MOVED), ""))
        .isEqualTo(new AdminResult(AdminResult.Outcome.BUSY, "waiting for a report from moved"));
    assertThat(ClusterLevel.objectionTo(FormatLevel.THIRD, List.of(UPGRADED), "")).isNull();
  }

  @Test
  void aRefusalNamesOnlyTheOldNodes() {
    List<NodeInfo> nodes = List.of(UPGRADED, OLD);
    assertThat(ClusterLevel.objectionTo(FormatLevel.THIRD, nodes, ""))
        .isEqualTo(new AdminResult(AdminResult.Outcome.REFUSED, "upgrade these nodes first: old"));
  }

  @Test
  void aRefusalWaitsForAListenerThatHasJustMovedAndDoesNotCallItOld() {
    assertThat(ClusterLevel.objectionTo(FormatLevel.THIRD, List.of(UPGRADED, MOVED, OLD), ""))
        .isEqualTo(
            new AdminResult(
                AdminResult.Outcome.BUSY,
                "upgrade these nodes first: old; waiting for a report from moved"));
  }

  @Test
  void aRefusalWaitsForListenersThatAreNotListed() {
    assertThat(ClusterLevel.objectionTo(FormatLevel.THIRD, List.of(UPGRADED, OLD), "a doubt"))
        .isEqualTo(
            new AdminResult(AdminResult.Outcome.BUSY, "upgrade these nodes first: old; a doubt"));
  }

  private static NodeInfo node(String id, int newestLevel) {
    return NodeInfo.newBuilder().setId(id).setNewestLevel(newestLevel).build();
  }
}

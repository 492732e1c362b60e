package quarry.meta.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.wire.NodeInfo;

class DiscoveryTest {
  @Test
  void aListenerThatFeedsRelaysIsOfferedOnlyWhileTooFewOthersAre() {
    assertThat(offeredWithLeaves(5)).hasSize(7).contains("top", "relay");
    assertThat(offeredWithLeaves(6)).hasSize(7).contains("relay").doesNotContain("top");
  }

  @Test
  void aListenerIsOfferedWithItsZone() {
    NodeInfo node = listener("near", "voter").setZone("east").build();

    assertThat(DiscoveryReplies.listenerAt(node).getZone()).isEqualTo("east");
  }

  private static List<String> offeredWithLeaves(int leaves) {
    List<NodeInfo> nodes = new ArrayList<>();
    nodes.add(listener("voter", "").setRole(NodeInfo.Role.FOLLOWER).build());
    nodes.add(listener("filling", "voter").setServing(false).build());
    nodes.add(listener("top", "voter").build());
    nodes.add(listener("relay", "top").build());
    for (int n = 0; n < leaves; n++) {
      nodes.add(listener("leaf" + n, "relay").build());
    }
    return DiscoveryReplies.readNodes(nodes).stream().map(NodeInfo::getId).toList();
  }

  private static NodeInfo.Builder listener(String id, String parentId) {
    return NodeInfo.newBuilder().setId(id).setParentId(parentId).setServing(true);
  }
}

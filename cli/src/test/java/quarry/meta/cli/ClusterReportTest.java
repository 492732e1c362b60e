package quarry.meta.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.wire.NodeStatus;

class ClusterReportTest {
  @Test
  void aHigherTermOfAListenerOrOfAnotherHistoryIsNotBelieved() {
    NodeStatus leader = node("voter-1", "leader", "b").build();
    List<NodeStatus> answers =
        List.of(
            leader,
            node("voter-2", "follower", "b").build(),
            node("voter-3", "follower", "a").setTerm(9).build(),
            node("listener-1", "listener", "b").setTerm(9).build(),
            node("listener-2", "listener", "a").setTerm(9).build(),
            node("listener-3", "listener", "a").setTerm(9).build());

    assertThat(Survey.authorityOf(answers)).isEqualTo(leader);
  }

  @Test
  void onlyAVoterThatMostOthersContradictIsToldToEmptyItsFolder() {
    var sound = node("voter-1", "follower", "b");
    var mistaken = node("voter-3", "follower", "a");

    assertThat(adviceOn(sound, mistaken)).noneMatch(line -> line.contains("empty"));
    assertThat(adviceOn(sound, node("voter-2", "follower", "b"), mistaken))
        .filteredOn(line -> line.contains("empty"))
        .singleElement()
        .asString()
        .startsWith("voter-3");
  }

  @Test
  void aReadyListenerThatRefusesCallersIsNamed() {
    var leader = node("voter-1", "leader", "a");
    var cutOff = node("listener-1", "listener", "a").setForwardingProblem("Its writes fail.");
    var late = node("listener-2", "listener", "a").setClockMs(1_000_000 + 20 * 60_000);
    var old = node("listener-3", "listener", "a").clearClockMs();

    assertThat(adviceOn(leader, cutOff, late, old))
        .filteredOn(line -> line.startsWith("listener"))
        .satisfiesExactly(
            line -> assertThat(line).isEqualTo("listener-1: Its writes fail."),
            line -> assertThat(line).contains("listener-2", "clock", "1,200 s"));
  }

  private static List<String> adviceOn(NodeStatus.Builder... answers) {
    List<Survey.Node> nodes =
        Stream.of(answers)
            .map(NodeStatus.Builder::build)
            .map(each -> new Survey.Node(each.getId(), "", each.getVerified(), each, ""))
            .toList();
    return new ClusterReport(answers[0].build(), nodes).advice();
  }

  private static NodeStatus.Builder node(String id, String role, String history) {
    NodeStatus.Builder node =
        NodeStatus.newBuilder()
            .setId(id)
            .setRole(role)
            .setHistoryId(history)
            .setTerm(2)
            .setClockMs(1_000_000)
            .setReady(true)
            .setVerified(!role.equals("listener"));
    Stream.of("voter-1", "voter-2", "voter-3")
        .forEach(voter -> node.addVotersBuilder().setId(voter).setReachable(true));
    return node;
  }
}

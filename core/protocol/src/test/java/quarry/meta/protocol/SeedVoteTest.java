package quarry.meta.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.protocol.wire.NodeStatus;

class SeedVoteTest {
  static IntStream seeds() {
    return IntStream.range(0, 100);
  }

  /** The program is restarted at will, and any of its seeds may be down. */
  @ParameterizedTest
  @MethodSource("seeds")
  void halfOfTheSeedsNeverChooseTheHistory(int seed) {
    Random random = new Random(seed * 7919L);
    int count = 2 + random.nextInt(5);
    SeedVote vote = new SeedVote(count);
    for (int round = 0; round < 50; round++) {
      vote = random.nextBoolean() ? vote : new SeedVote(count);
      Map<String, NodeStatus> answers = new HashMap<>();
      for (int node = 0; node < count; node++) {
        if (random.nextBoolean()) {
          answers.put("n" + node, status(node < count / 2 ? "old" : "new", random.nextBoolean()));
        }
      }
      assertThat(count(vote, answers).map(NodeStatus::getHistoryId).orElse("new")).isEqualTo("new");
    }
  }

  @Test
  void aMinorityThatIsDownEmptyOrLeftOverHoldsNothingUp() {
    Map<String, NodeStatus> answers =
        Map.of(
            "a", status("new", true),
            "b", status("new", false),
            "c", status("new", false),
            "d", status("old", false));

    assertThat(count(new SeedVote(5), answers)).contains(status("new", true));
    assertThat(count(new SeedVote(6), answers)).isEmpty();
  }

  @Test
  void aMajorityThatServesNothingChoosesNothing() {
    Map<String, NodeStatus> answers =
        Map.of("a", status("old", false), "b", status("old", false), "c", status("new", true));

    assertThat(count(new SeedVote(3), answers)).isEmpty();
    assertThat(count(new SeedVote(1), Map.of("a", status("", true)))).isEmpty();
  }

  @Test
  void twoHistoriesThatHaveServedStayRefusedWhileEitherIsDown() {
    SeedVote vote = new SeedVote(3);
    NodeStatus old = status("old", true);

    assertThat(count(vote, Map.of("a", old, "b", old, "c", status("new", true)))).isEmpty();
    assertThat(count(vote, Map.of("a", old, "b", old))).isEmpty();
    assertThat(vote.problem()).contains("two histories", "c serves new");
  }

  @Test
  void theAddressesOfOneNameAreComparedToo() {
    SeedVote split = new SeedVote(1);
    NodeStatus old = status("old", true);
    NodeStatus waiting = status("new", false);

    assertThat(split.count(Map.of("all", List.of(old, old, status("new", true))))).isEmpty();
    assertThat(split.isSplit()).isTrue();
    assertThat(new SeedVote(1).count(Map.of("all", List.of(old, waiting)))).isEmpty();
    assertThat(new SeedVote(1).count(Map.of("all", List.of(old, status("", false))))).contains(old);
  }

  private static Optional<NodeStatus> count(SeedVote vote, Map<String, NodeStatus> answers) {
    Map<String, List<NodeStatus>> bySeed = new HashMap<>();
    answers.forEach((seed, status) -> bySeed.put(seed, List.of(status)));
    return vote.count(bySeed);
  }

  private static NodeStatus status(String history, boolean ready) {
    return NodeStatus.newBuilder().setHistoryId(history).setReady(ready).build();
  }
}

package quarry.meta.server.status;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.server.status.MissingListeners.REMEMBERED_NANOS;
import static quarry.meta.server.status.MissingListeners.RETURN_NANOS;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.protocol.wire.NodeAddress;

class MissingListenersTest {
  private final MissingListeners listeners = new MissingListeners();

  @Test
  void aListenerIsMissingUntilItReturnsOrHasLongBeenGone() {
    assertThat(missingAt(0, "a", "b", "c")).isEmpty();
    assertThat(missingAt(1, "a")).containsExactly("b", "c");
    assertThat(missingAt(2, "a", "b")).containsExactly("c");
    assertThat(missingAt(REMEMBERED_NANOS + 1, "a", "b")).isEmpty();
  }

  @Test
  void oneFromBeforeARestartIsKnownForAsLongAgain() {
    listeners.recall(List.of("a", "b"), 0);
    missingAt(REMEMBERED_NANOS, "a", "c");
    assertThat(listeners.unseen()).containsExactly("b");
    assertThat(listeners.addresses()).containsExactly("a", "b", "c");

    missingAt(REMEMBERED_NANOS + 1, "a", "c");
    assertThat(listeners.addresses()).containsExactly("a", "c");
  }

  @Test
  void whileAllAreGoneNoneIsForgotten() {
    missingAt(0, "a", "b");
    assertThat(missingAt(100 * REMEMBERED_NANOS)).containsExactly("a", "b");
  }

  @Test
  void aListenerThatReturnsAtAnotherAddressIsNotMissing() {
    missingAt(0, "a");
    listeners.look(List.of(NodeInfo.newBuilder().setId("a").setAddress("new").build()), 1);

    assertThat(listeners.missing()).isEmpty();
  }

  @Test
  void anUpgradeWaitsAWhileForAMissingListenerUnlessItWasNewEnough() {
    listeners.recall(List.of("recalled"), 0);
    listeners.look(List.of(atLevel("old", 2), atLevel("new", 3), atLevel("moved", 0)), 0);

    listeners.look(List.of(), RETURN_NANOS - 1);
    assertThat(listeners.mayReturnBelow(3)).containsExactly("moved", "old", "recalled");
    listeners.look(List.of(), RETURN_NANOS);
    assertThat(listeners.mayReturnBelow(3)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/upgrade-misses-a-listener-between-parents.md",
      withExceptions = AssertionError.class)
  void anUpgradeWaitsForAnOldListenerThatHasBeenAwayForAMinute() {
    listeners.look(List.of(atLevel("old", 2)), 0);
    listeners.look(List.of(), TimeUnit.MINUTES.toNanos(1));

    assertThat(listeners.mayReturnBelow(3)).containsExactly("old");
  }

  @Test
  void aListenerThatReturnsUpgradedIsNotAwaited() {
    listeners.look(List.of(atLevel("a", 2), atLevel("b", 2)), 0);
    listeners.look(
        List.of(atLevel("a", 3), atLevel("b", 3).toBuilder().setAddress("new").build()), 1);

    assertThat(listeners.mayReturnBelow(3)).isEmpty();
  }

  private static NodeInfo atLevel(String id, int level) {
    return NodeInfo.newBuilder().setId(id).setAddress(id).setNewestLevel(level).build();
  }

  private List<String> missingAt(long nanos, String... present) {
    listeners.look(
        Stream.of(present)
            .map(id -> NodeInfo.newBuilder().setId(id).setAddress(id).build())
            .toList(),
        nanos);
    return listeners.missing().stream().map(NodeAddress::getId).toList();
  }
}

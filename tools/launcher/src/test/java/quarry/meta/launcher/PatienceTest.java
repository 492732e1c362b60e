package quarry.meta.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.wire.CatchUpStatus;
import quarry.meta.protocol.wire.NodeStatus;

class PatienceTest {
  private final List<String> shown = new ArrayList<>();
  private Instant now = Instant.EPOCH;
  private final Patience patience = new Patience("voter-6", () -> now, shown::add);

  @Test
  void aCopyIsAwaitedForHoursAndOneThatStopsIsNot() {
    for (int minute = 1; minute <= 180; minute++) {
      afterAMinute(copied(minute), 0);
      assertThat(patience.hasRunOut()).isFalse();
    }
    assertThat(shown).hasSize(180).endsWith("voter-6 has copied 180 of 200 MiB");

    for (int minute = 1; minute <= 6; minute++) {
      afterAMinute(copied(180), 0);
      assertThat(patience.hasRunOut()).isEqualTo(minute == 6);
    }
  }

  @Test
  void applyingCountsOnlyWhileItGainsOnTheCluster() {
    for (int minute = 1; minute <= 20; minute++) {
      afterAMinute(applied(20L * minute), 500 + 10L * minute);
      assertThat(patience.hasRunOut()).isFalse();
    }
    assertThat(shown).endsWith("voter-6 has 300 entries to apply");

    for (int minute = 1; minute <= 6; minute++) {
      afterAMinute(applied(400 + 5L * minute), 700 + 10L * minute);
    }
    assertThat(patience.hasRunOut()).isTrue();
  }

  private void afterAMinute(NodeStatus status, long commitIndex) {
    now = now.plusSeconds(60);
    patience.onStatus(status, commitIndex);
  }

  private static NodeStatus copied(long mebibytes) {
    CatchUpStatus.Builder copy =
        CatchUpStatus.newBuilder().setCopiedBytes(mebibytes << 20).setTotalBytes(200 << 20);
    return NodeStatus.newBuilder().setCatchUp(copy).build();
  }

  private static NodeStatus applied(long index) {
    return NodeStatus.newBuilder().setAppliedIndex(index).build();
  }
}

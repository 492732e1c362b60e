package quarry.meta.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;

class ThreadPlacementTest {
  private static final String STAT = "71 (%s) S 1 2 3 0 -1 4194368 90 0 0 0 1234 56 0 0 26 %d 50 0";

  @Test
  void onlyLoopsWithALoweredPriorityCountTheirTimeOutsideTheKernel() {
    assertThat(ThreadPlacement.loweredLoopTicks(STAT.formatted("request-15-1", 6))).isEqualTo(1234);
    assertThat(ThreadPlacement.loweredLoopTicks(STAT.formatted("request-15-1", 0))).isZero();
    assertThat(ThreadPlacement.loweredLoopTicks(STAT.formatted("C2 CompilerThre", 6))).isZero();
  }

  @Test
  void aListenersPinnedLoopsGoAheadOfTheCollectorsConcurrentWorkButNotOfItsPauses() {
    ToIntFunction<String> niceness = name -> ThreadPlacement.nicenessOf(name, false, false, true);
    int loops = niceness.applyAsInt("request-15-1");

    assertThat(List.of("core-3-1", "apply", "log-writer", "GC Thread#0", "VM Thread"))
        .allMatch(name -> niceness.applyAsInt(name) < loops);
    assertThat(List.of("G1 Refine#0", "G1 Conc#0", "merge"))
        .allMatch(name -> niceness.applyAsInt(name) > loops);
  }

  @Test
  void aThreadThatHasEndedCountsForNothing() {
    assertThat(ThreadPlacement.loweredLoopTicks("")).isZero();
  }
}

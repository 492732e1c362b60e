package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import quarry.meta.simulation.world.World;

/**
 * Random runs. {@code -Dseeds=N} and {@code -Dseeds.first=F} choose which, and {@code -Dseed=S}
 * prints the story of one.
 */
class SeedsTest {
  private static final int DEFAULT_SEEDS = 500;

  /** The rarest paths come up a few times in this many. CI runs more. */
  private static final int SEEDS_TO_REACH_EVERY_PATH = 2000;

  @Test
  void everySeedKeepsEveryPromiseAndTogetherTheyReachEveryRarePath() {
    long seeds = Long.getLong("seeds", DEFAULT_SEEDS);
    Sweep sweep = new Sweep(Long.getLong("seeds.first", 0), seeds, false);
    System.out.print(sweep.report());

    assertThat(sweep.failures()).isEmpty();
    if (seeds >= SEEDS_TO_REACH_EVERY_PATH) {
      assertThat(sweep.unreached()).isEmpty();
    }
  }

  /** Each once failed. Any change of the product tells other stories with them. */
  @ParameterizedTest
  @CsvSource({"148320, false", "428946, false", "931853, true", "932631, true"})
  void aSeedThatOnceStoppedANodeOrTheClusterPasses(long seed, boolean changingVoters) {
    assertThat(Simulation.run(seed, changingVoters, null).probes()).isNotEmpty();
  }

  /** An unrelated change can steer a seed past the bug. {@link MissedChangesTest} shows a fix. */
  @ParameterizedTest
  @FieldSource("quarry.meta.simulation.Sweep#KNOWN_FAILURES")
  void aSeedThatIsExpectedToFailBreaksNoOtherPromise(Sweep.Seed seed) {
    try {
      assertThat(Simulation.run(seed.number(), seed.changingVoters(), null).probes()).isNotEmpty();
    } catch (AssertionError failure) {
      assertThat(failure)
          .hasMessageContainingAll(
              "never saw a write succeed at format level 1",
              "records a voter that this log does not know");
      abort("journal/bugs/node-that-missed-changes-waits.md");
    }
  }

  @Test
  void aSeedReplaysExactlyWhetherOrNotItIsTraced() {
    for (long seed = 0; seed < 12; seed++) {
      World quiet = Simulation.run(seed, null);
      assertThat(Simulation.run(seed, null).fingerprint()).isEqualTo(quiet.fingerprint());
    }
    List<String> first = new ArrayList<>();
    List<String> second = new ArrayList<>();
    World traced = Simulation.run(1, first::add);
    Simulation.run(1, second::add);

    assertThat(second).isNotEmpty().isEqualTo(first);
    assertThat(traced.fingerprint())
        .isEqualTo(Simulation.run(1, null).fingerprint())
        .isNotEqualTo(Simulation.run(2, null).fingerprint());
  }

  @Test
  @EnabledIfSystemProperty(named = "seed", matches = "\\d+")
  void replay() {
    assertThat(Simulation.run(Long.getLong("seed"), System.out::println).probes()).isNotEmpty();
  }
}

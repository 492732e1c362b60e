package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import quarry.meta.simulation.cluster.Setup;

/**
 * Random runs in which one key gains hundreds of versions, both short and long. {@code
 * -Dhistories=N} says how many runs.
 */
@Tag("slow")
class LongHistoriesTest {
  /** More rows than one step of a scan reads, and fewer than one page of a listing holds. */
  private static final int VERSIONS = 400;

  @Test
  void everySeedKeepsEveryPromise() {
    IntSummaryStatistics lengths =
        LongStream.range(0, Long.getLong("histories", 40))
            .parallel()
            .mapToInt(LongHistoriesTest::longestHistoryOf)
            .summaryStatistics();

    System.out.println("The longest history of each seed: " + lengths);
    assertThat(lengths.getMax()).isGreaterThanOrEqualTo(VERSIONS);
  }

  private static int longestHistoryOf(long seed) {
    List<IntSupplier> longest = new ArrayList<>();
    Simulation.run(
        seed,
        new Simulation.Variant(
            false,
            LongHistoriesTest::withFasterCopies,
            load -> longest.add(load.lengthenAHistory(VERSIONS))),
        null);
    return longest.getFirst().getAsInt();
  }

  /**
   * Other runs' slowest rates and smallest chunks could not move so large a store in the time for
   * healing.
   */
  private static Setup withFasterCopies(Setup setup) {
    return setup.withCatchUp(
        setup.retentionBytes(),
        Math.max(2_000, setup.batchBytes()),
        32 * setup.snapshotBytesPerSecond());
  }
}

package quarry.meta.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.routing.Fleet.Counts;

/** What many clients do to the nodes, and to each other. See journal/retry-budget.md. */
class FleetTest {
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3})
  void aZoneThatIsCutOffWithTheLeaderCostsReadsLittleMoreThanTheElection(int seed) {
    Fleet fleet = new Fleet(seed, 20, 60);
    fleet.addClients(2, 50_000, 100);
    fleet.run(2000);

    fleet.cutZone();

    Counts after = fleet.finish(fleet.run(2000));
    assertThat(after.failed).isZero();
    assertThat(after.slowestMs).isLessThan(600);
  }
}

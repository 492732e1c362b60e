package quarry.meta.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.routing.Fleet.Counts;

/** What many clients do to the nodes, and to each other. See journal/retry-budget.md. */
@Tag("slow")
class FleetTest {
  private static final long CLIENTS = 300;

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

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3})
  void aCrowdAddsLittleToAnOverloadAndRecoversWithIt(int seed) {
    Fleet fleet = crowd(seed);
    fleet.listeners.forEach(node -> node.otherLoad = 0.9);
    Counts onset = fleet.run(4000);
    Counts overload = fleet.run(8000);
    fleet.listeners.forEach(node -> node.otherLoad = 0.5);
    fleet.run(8000);
    Counts after = fleet.finish(fleet.run(2000));

    assertThat(onset.exchangesPerRead()).as("%s", onset).isLessThan(1.3);
    assertThat(overload.slowestMs).isGreaterThan(1000);
    assertThat(overload.exchangesPerRead()).as("%s", overload).isLessThan(1.3);
    assertThat(after.slowestMs).isLessThan(500);
    assertThat(onset.failed + overload.failed + after.failed).isZero();
  }

  /** A client also asks while one of its listeners is silent. */
  @Test
  void aCrowdSeldomAsksForTheDirectoryUntilItChanges() {
    Fleet fleet = crowd(1);
    assertThat(fleet.run(5000).directories).isLessThan(CLIENTS / 10);

    fleet.elect("v2");

    assertThat(fleet.run(5000).directories).isBetween(CLIENTS, 2 * CLIENTS);
    assertThat(fleet.run(5000).directories).isLessThan(CLIENTS / 10);
  }

  @Test
  void clientsWithoutCallsWakeOnceInTenSeconds() {
    Fleet fleet = crowd(1);
    fleet.stopReading();
    fleet.run(1000);
    assertThat(fleet.run(60_000).polls).isLessThanOrEqualTo(6 * CLIENTS);
  }

  /** Clients that each read once a second, and take 15% of the listeners' time. */
  private static Fleet crowd(int seed) {
    Fleet fleet = new Fleet(seed, 8, 4000);
    fleet.addClients((int) CLIENTS, 1, 15_000);
    fleet.run(20_000);
    return fleet;
  }
}

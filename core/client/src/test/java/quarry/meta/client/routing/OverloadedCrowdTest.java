package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.routing.Fleet.Counts;

/**
 * Eight listeners answer 1,000 reads a second in all, and four followers 500. Nodes refuse what
 * would wait 250 ms, at a tenth of the cost of an answer. See journal/reads-under-overload.md.
 */
@Tag("slow")
class OverloadedCrowdTest {
  private static final int PEAK = 1500;
  private static final int CALM = 600;

  @ParameterizedTest(name = "{0} clients")
  @ValueSource(ints = {3, 60, 300})
  void threeTimesThePeakKeepsTheGoodputAndEndsWithinOneTimeout(int clients) {
    Fleet fleet = calmFleet(clients);

    fleet.multiplyReads(3 * PEAK / CALM + 1);
    fleet.run(12_000);
    Counts surge = fleet.run(4000);
    fleet.multiplyReads(1);
    fleet.run(10_000);
    Counts after = fleet.finish(fleet.run(3000));

    assertThat(surge.answers).isGreaterThan(4 * PEAK * 8 / 10);
    assertThat(after.failed).isZero();
    assertThat(after.slowestMs).isLessThan(500);
  }

  @ParameterizedTest(name = "{0} clients")
  @ValueSource(ints = {3, 60, 300})
  void followersTakeWhatSlowListenersCannot(int clients) {
    Fleet fleet = calmFleet(clients);

    fleet.listeners.forEach(node -> node.readNanos = read -> MILLISECONDS.toNanos(24));
    Counts onset = fleet.run(8000);
    Counts slow = fleet.finish(fleet.run(4000));

    assertThat(onset.failed + slow.failed).isZero();
    assertThat(slow.atLeader).isZero();
    assertThat(slow.slowestMs).isLessThan(500);
  }

  private static Fleet calmFleet(int clients) {
    Fleet fleet = new Fleet(clients, 8, 800);
    fleet.listeners.forEach(node -> node.readNanos = read -> MILLISECONDS.toNanos(7));
    fleet.voters().forEach(node -> node.readNanos = read -> MILLISECONDS.toNanos(4 * 7));
    Stream.concat(fleet.listeners.stream(), fleet.voters().stream())
        .forEach(node -> node.maxWaitNanos = MILLISECONDS.toNanos(250));
    fleet.addClients(clients, CALM / clients, 15_000);
    fleet.run(20_000);
    return fleet;
  }
}

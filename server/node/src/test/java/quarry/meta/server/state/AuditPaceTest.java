package quarry.meta.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditPaceTest {
  @ParameterizedTest
  @CsvSource({
    "VOTER, 2000000000, 500, 100, 120",
    "VOTER, 2000000000, 1500, 100, 120",
    "LISTENER, 2000000000, 1000, 230, 241",
    "LISTENER, 50000000, 1000, 16, 17",
  })
  void anAuditEndsInTimeAndNoSoonerThanItMust(
      AuditPace pace, long objects, long nanosPerRow, int leastMinutes, int mostMinutes) {
    long elapsed = 0;
    for (long rows = pace.rowsPerStep; rows <= objects; rows += pace.rowsPerStep) {
      long step = pace.rowsPerStep * nanosPerRow;
      elapsed += step;
      elapsed += pace.restNanos(step, elapsed, rows, (double) rows / objects);
    }

    assertThat(Duration.ofNanos(elapsed))
        .isBetween(Duration.ofMinutes(leastMinutes), Duration.ofMinutes(mostMinutes));
  }
}

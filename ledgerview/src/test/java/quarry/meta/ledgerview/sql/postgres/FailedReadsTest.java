package quarry.meta.ledgerview.sql.postgres;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

class FailedReadsTest {
  @Test
  void onlyABlockThatStaysUnreadableCountsAsCorrupt() {
    assertThat(verdicts("mdread", 0, 1, 2, 5)).containsExactly(false, false, false, true);
    assertThat(verdicts("mdread", 0, 60)).doesNotContain(true);
    assertThat(verdicts("mdread", 0, 1000, 2000)).doesNotContain(true);
    assertThat(verdicts("mdwrite", 0, 5, 10)).doesNotContain(true);
  }

  private static List<Boolean> verdicts(String routine, int... seconds) {
    FailedReads reads = new FailedReads();
    PSQLException failure =
        new PSQLException(
            new ServerErrorMessage("SERROR\0C58030\0Mblock 0 of base/5/9\0R" + routine + "\0"));
    return IntStream.of(seconds)
        .mapToObj(second -> reads.persists(failure, SECONDS.toNanos(second)))
        .toList();
  }
}

package quarry.meta.client.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

class RevocationSurveyTest {
  private final List<String> asked = new ArrayList<>();

  @RepeatedTest(20)
  void everyAddressIsAskedAgainAndASilentOneSooner(RepetitionInfo run) {
    RevocationSurvey survey =
        new RevocationSurvey(
            List.of("silent", "hung", "name"),
            seed -> seed.equals("name") ? List.of("name/1", "name/2") : List.of(),
            this::ask,
            new SplittableRandom(run.getCurrentRepetition()));

    for (int second = 0; second < 360; second++) {
      survey.poll(SECONDS.toNanos(second));
    }

    assertThat(Collections.frequency(asked, "silent")).isGreaterThanOrEqualTo(60);
    assertThat(Collections.frequency(asked, "hung")).isOne();
    assertThat(Collections.frequency(asked, "name/1")).isBetween(10, 24);
    assertThat(Collections.frequency(asked, "name/2")).isBetween(10, 24);
  }

  private CompletableFuture<Boolean> ask(String address) {
    asked.add(address);
    return address.equals("hung")
        ? new CompletableFuture<>()
        : CompletableFuture.completedFuture(!address.equals("silent"));
  }
}

package quarry.meta.protocol.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

class CredentialShareTest {
  private static final int MIB = 1 << 20;

  private final Pool pool = new Pool(64 * MIB);

  @RepeatedTest(20)
  void noNumberOfOneCredentialsConnectionsTakesTheRoomOfAnother(RepetitionInfo run) {
    Random random = new Random(run.getCurrentRepetition());
    List<Runnable> endings = fill("hog", random);
    assertThat(new Account(pool, () -> "modest").take(3 * MIB)).isTrue();

    endings.forEach(Runnable::run);

    fill("another", random);
    assertThat(new Account(pool, () -> "hog").take(3 * MIB)).isTrue();
  }

  private List<Runnable> fill(String credential, Random random) {
    List<Runnable> endings = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      Account connection = new Account(pool, () -> credential);
      long bytes = random.nextInt(1 << random.nextInt(16, 24));
      if (connection.take(bytes)) {
        endings.add(() -> connection.give(bytes));
      }
    }
    return endings;
  }
}

package quarry.meta.protocol.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

class CredentialShareTest {
  private static final int MIB = 1 << 20;

  private final Pool pool = new Pool(64 * MIB);
  private final Queue<Waiter> woken = new ArrayDeque<>();
  private final List<String> granted = new ArrayList<>();

  @RepeatedTest(20)
  void noNumberOfOneCredentialsConnectionsTakesTheRoomOfAnother(RepetitionInfo run) {
    Random random = new Random(run.getCurrentRepetition());
    List<Runnable> endings = fill("hog", random);
    assertThat(new Account(pool, () -> "modest").take(3 * MIB)).isTrue();

    endings.forEach(Runnable::run);

    fill("another", random);
    assertThat(new Account(pool, () -> "hog").take(3 * MIB)).isTrue();
  }

  @RepeatedTest(20)
  void credentialsTakeTurnsAtRoomForLongRepliesHoweverManyConnectionsWait(RepetitionInfo run) {
    Random random = new Random(run.getCurrentRepetition());
    assertThat(pool.take(pool.ceiling(Pool.Priority.LARGE), Pool.Priority.LARGE)).isTrue();
    List<String> arrivals = new ArrayList<>(Collections.nCopies(20 + random.nextInt(20), "hog"));
    for (String modest : List.of("a", "b", "a", "b")) {
      arrivals.add(random.nextInt(arrivals.size() + 1), modest);
    }
    new Waiter("gone").reservations.refuseAll();
    arrivals.stream().map(Waiter::new).forEach(waiter -> waiter.credential = "changed");

    for (int turn = 0; turn < arrivals.size(); turn++) {
      pool.give(MIB);
      while (!woken.isEmpty()) {
        woken.remove().reservations.grant();
      }
    }

    assertThat(granted.subList(0, 3)).containsExactlyInAnyOrder("hog", "a", "b");
    assertThat(granted.subList(3, 6)).containsExactlyInAnyOrder("hog", "a", "b");
    assertThat(granted).containsExactlyInAnyOrderElementsOf(arrivals);
  }

  /** A connection that waits for room for one reply. */
  private final class Waiter {
    final Reservations reservations;
    String credential;

    Waiter(String name) {
      credential = name;
      Account unsent = new Account(pool, () -> credential);
      reservations = new Reservations(pool, unsent, () -> credential, () -> woken.add(this));
      reservations.add(MIB, () -> granted.add(name), () -> {});
    }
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

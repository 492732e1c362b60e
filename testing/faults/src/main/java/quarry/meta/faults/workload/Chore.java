package quarry.meta.faults.workload;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;

/** Something that an operator does over and over with the command line, among faults. */
interface Chore extends Actor {
  /** Each turn starts a JVM or more. */
  Duration PERIOD = Duration.ofSeconds(10);

  /**
   * Takes a turn.
   *
   * @param isLast whether the cluster is well and idle, so that nothing may be refused
   */
  void turn(boolean isLast) throws IOException, InterruptedException;

  @Override
  default void step() throws InterruptedException {
    try {
      turn(false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  default void finish() throws IOException, InterruptedException {
    turn(true);
  }
}

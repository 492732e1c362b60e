package quarry.meta.faults.workload;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Runs one command over and over, and can kill it at about the time that it does its work. */
final class Interrupter {
  private final RandomGenerator random;
  private Duration usual = Duration.ofSeconds(2);

  Interrupter(RandomGenerator random) {
    this.random = random;
  }

  /** How long it took when it last succeeded. */
  Duration usual() {
    return usual;
  }

  Output run(List<String> arguments) {
    long startNanos = System.nanoTime();
    Output output = Output.of(arguments);
    if (output.code() == 0) {
      usual = Duration.ofNanos(System.nanoTime() - startNanos);
    }
    return output;
  }

  /** The first half of a command's time is the JVM's start. */
  Output runAndKill(List<String> arguments) {
    return Output.of(arguments, usual.multipliedBy(random.nextInt(50, 100)).dividedBy(100));
  }
}

package quarry.meta.faults;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** How long and how hard the clients work. */
final class TrafficOptions {
  @Option(names = "--seconds", description = "How long to run. Default: 60.")
  private int seconds = 60;

  @Option(names = "--rate", description = "Operations a second to aim for. Default: 5000.")
  int rate = 5000;

  @Option(names = "--seed", description = "Fixes the random choices. Default: a new one.")
  long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Option(names = "--large", description = "Add 160,000 objects, bulk batches and mass deletes.")
  boolean large;

  Duration duration() {
    return Duration.ofSeconds(seconds);
  }

  void validate(CommandLine command) {
    if (seconds < 0 || rate < 1 || rate > 1_000_000) {
      throw new ParameterException(
          command, "--seconds cannot be negative, and --rate must be from 1 to 1000000");
    }
  }
}

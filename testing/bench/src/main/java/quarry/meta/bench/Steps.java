package quarry.meta.bench;

import java.io.BufferedReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import quarry.meta.bench.load.Plan;

/** The runs that a script asks of one warm generator, each on a line of its own. */
public record Steps(BufferedReader input, Plan common) {
  /** Waits for the next line. Returns null at the end of the input. */
  public @Nullable Plan next() throws IOException {
    String line = input.readLine();
    if (line == null) {
      return null;
    } else if (!line.matches("\\d{1,8} \\d{1,3} [1-9]\\d{0,3}")) {
      throw new IllegalArgumentException(
          "a step is 'READS WARM-UP SECONDS', such as '50000 2 30', and not '" + line + "'");
    }
    String[] numbers = line.split(" ", -1);
    return common.with(
        Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]), Integer.parseInt(numbers[2]));
  }
}

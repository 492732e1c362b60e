package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Watches a mirror through {@code ledgerview status}. */
final class MirrorWatch {
  /** Far longer than a healthy mirror needs on a busy machine. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private MirrorWatch() {}

  static Object[] command(Object... arguments) {
    return Stream.concat(Stream.of("ledgerview"), Stream.of(arguments)).toArray();
  }

  /**
   * Waits until this many views and {@code usage_periods} are built, have reached the index, and
   * are not being rebuilt.
   */
  static void awaitViews(Cli cli, int count, long index, Object... options)
      throws InterruptedException {
    Object[] status = Stream.concat(Stream.of("status", "--json"), Stream.of(options)).toArray();
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      Cli.Run run = cli.run(command(status));
      List<JsonNode> views = run.json().path("views").valueStream().toList();
      if (views.size() == count + 1 && views.stream().allMatch(view -> hasReached(view, index))) {
        return;
      }
      if (System.nanoTime() > deadline) {
        fail("the views did not reach index " + index + ": " + run.out());
      }
      Thread.sleep(50);
    }
  }

  private static boolean hasReached(JsonNode view, long index) {
    return view.get("build").isNull() && view.get("index").asLong() >= index;
  }
}

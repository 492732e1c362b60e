package quarry.meta.faults.inject;

import java.util.ArrayList;
import java.util.List;

/** JVM flags that put some listeners in states that a small test on a large machine would miss. */
final class Handicaps {
  /** Such a listener paces its checks and its entries. */
  private static final List<String> ONE_CORE = List.of("-XX:ActiveProcessorCount=1");

  /**
   * Compiled, a small merge ends before anything can happen to it. Interpreted, it takes seconds,
   * so that reads, pins and faults meet one that is under way.
   */
  private static final List<String> SLOW_MERGES =
      List.of(
          "-XX:CompileCommand=quiet", "-XX:CompileCommand=exclude,quarry.meta.listenerstore.*::*");

  /**
   * By these the listeners divide their buffers and runs. With a large workload the stores then
   * have from one level to three. Four choices meet the three sorts of memory in every pairing.
   */
  private static final List<Integer> STORE_DIVISORS = List.of(1, 256, 32, 128);

  private static final String LOG_MERGES =
      "-Dorg.slf4j.simpleLogger.log.quarry.meta.listenerstore=debug";

  private Handicaps() {}

  static List<String> jvmFlags(String id, boolean slowMerges) {
    if (!id.startsWith("listener-")) {
      return List.of();
    }
    List<String> flags = new ArrayList<>(slowness(id, slowMerges));
    flags.add("-Dquarry.storeDivisor=" + Memory.inTurn(STORE_DIVISORS, id));
    flags.add(LOG_MERGES);
    return flags;
  }

  private static List<String> slowness(String id, boolean slowMerges) {
    return switch (id) {
      case "listener-1" -> slowMerges ? SLOW_MERGES : List.of();
      case "listener-4", "listener-6" -> ONE_CORE;
      default -> List.of();
    };
  }
}

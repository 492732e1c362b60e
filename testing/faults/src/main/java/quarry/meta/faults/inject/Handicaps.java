package quarry.meta.faults.inject;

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

  private Handicaps() {}

  static List<String> jvmFlags(String id, boolean large) {
    return switch (id) {
      case "listener-1" -> large ? SLOW_MERGES : List.of();
      case "listener-4", "listener-6" -> ONE_CORE;
      default -> List.of();
    };
  }
}

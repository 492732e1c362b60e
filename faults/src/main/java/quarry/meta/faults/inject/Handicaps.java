package quarry.meta.faults.inject;

import java.util.List;

/** JVM flags that put some listeners in states that a small test on a large machine would miss. */
final class Handicaps {
  /** Such a listener paces its checks and its entries. */
  private static final List<String> ONE_CORE = List.of("-XX:ActiveProcessorCount=1");

  /**
   * Compiled, the fill of a small copy ends before the listener answers anything. Interpreted, it
   * takes seconds, so that reads and writes meet a copy that is partly there.
   */
  private static final List<String> SLOW_FILL =
      List.of(
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=exclude,quarry.meta.namespace.resident.*::*",
          "-XX:CompileCommand=exclude,quarry.meta.storage.rocks.*::*");

  private Handicaps() {}

  /** In a large run the first listener has {@link Memory#AMPLE}, and so a copy to fill. */
  static List<String> jvmFlags(String id, boolean large) {
    return switch (id) {
      case "listener-1" -> large ? SLOW_FILL : List.of();
      case "listener-4", "listener-6" -> ONE_CORE;
      default -> List.of();
    };
  }
}

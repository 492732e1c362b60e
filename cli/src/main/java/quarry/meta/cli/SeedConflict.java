package quarry.meta.cli;

import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;
import quarry.meta.client.QuarryException;

/**
 * Holds a new mirror or archiver whose seeds conflict. If it exited, a supervisor would restart it
 * until one side was down, and it would keep to the other for good.
 */
final class SeedConflict {
  private static final long LOOK_MS = 1000;
  private static final int LOOKS_PER_REPORT = 60;

  private SeedConflict() {}

  static void holdUntil(BooleanSupplier isOver, QuarryException refusal)
      throws InterruptedException {
    for (long looks = 0; !isOver.getAsBoolean(); looks++) {
      if (looks % LOOKS_PER_REPORT == 0) {
        LoggerFactory.getLogger(SeedConflict.class)
            .error("{}. This process follows nothing until you restart it", refusal.getMessage());
      }
      Thread.sleep(LOOK_MS);
    }
  }
}

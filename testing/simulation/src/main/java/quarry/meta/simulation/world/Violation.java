package quarry.meta.simulation.world;

import java.util.function.Supplier;

/** A checker has seen a promise broken. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  public Violation(String checker, String what) {
    super(checker + ": " + what);
  }

  public static void unless(boolean holds, String checker, Supplier<String> what) {
    if (!holds) {
      throw new Violation(checker, what.get());
    }
  }
}

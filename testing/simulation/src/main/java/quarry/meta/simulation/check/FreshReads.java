package quarry.meta.simulation.check;

/**
 * P2: a default read reflects everything committed before it arrived. That is more than every
 * acknowledged write, and also keeps a later read from missing what an earlier one saw.
 */
final class FreshReads {
  private FreshReads() {}

  static void check(ServedRead read) {
    if (!read.request().hasMaxStalenessMs()) {
      read.requireIndex(read.committedAtArrival(), "P2 fresh reads");
    }
  }
}

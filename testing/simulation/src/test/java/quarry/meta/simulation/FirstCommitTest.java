package quarry.meta.simulation;

import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A new cluster's leader loses its log when only it knows of the first commit. */
class FirstCommitTest {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/first-entry-passes-for-a-backup.md",
      withExceptions = AssertionError.class)
  void aStoreWithOnlyTheFirstEntryIsNotTakenForABackup() {
    Simulation.run(7_007_926, true, null);

    Assumptions.abort("This seed no longer shows the bug");
  }
}

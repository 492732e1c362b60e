package quarry.meta.listenerstore;

import java.io.IOException;
import java.util.function.BooleanSupplier;

/**
 * A flush, a merge, or a copy of a write buffer for pins. One thread at a time takes its steps.
 *
 * @param freesHeap whether it is a flush or a copy
 * @param isBetweenRuns whether it holds no unfinished run, and so takes little heap
 * @param close ends it, finished or not
 */
record Job(
    boolean freesHeap, Step step, BooleanSupplier isBetweenRuns, Commit commit, Runnable close) {
  interface Step {
    /** Returns false once every run is written. */
    boolean take() throws IOException;
  }

  /** Makes use of a job's runs. */
  interface Commit {
    void run() throws IOException;
  }
}

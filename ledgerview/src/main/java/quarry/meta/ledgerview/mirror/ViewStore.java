package quarry.meta.ledgerview.mirror;

import java.util.List;

/**
 * One view's rows and progress. Each call is one transaction, and may block. One that throws may or
 * may not have taken effect. Other mirrors may use the same data between any two calls.
 */
public interface ViewStore {
  /**
   * Reads the view's state, creating what is missing.
   *
   * @throws WrongDatabaseException if the data is another cluster's, or in an unknown format
   */
  ViewState load(String clusterId);

  /** Starts an empty generation, and retires the one that was being built, if any. */
  void startBuild(String definition);

  /** Whether a generation had this definition when a later one was started. */
  boolean hasHad(String definition);

  /** The newest definition that the view had, if that has outlived the catalog, or else empty. */
  default String copiedDefinition() {
    return "";
  }

  /** A column's highest number in the newest rows, which may have outlived the catalog, or 0. */
  default long highest(String column) {
    return 0;
  }

  /** Records why a generation does not advance, until its next commit. */
  void setProblem(Generation generation, String problem);

  /**
   * Applies the changes and moves the generation from {@code expected} to {@code next}. If that
   * publishes it, the generation that was published is retired.
   *
   * @return false, with nothing changed, if the generation does not {@linkplain
   *     Generation#standsWith stand with} {@code expected}, or would replace one at a higher index.
   *     Also false if its rows turn out to be damaged, as the next load tells
   */
  boolean commit(Generation expected, Generation next, List<ViewRow> changes);

  /** Deletes some rows of retired generations, and returns whether more may remain. */
  boolean deleteRetired();
}

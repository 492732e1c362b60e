package quarry.meta.namespace.state;

import quarry.meta.namespace.codec.Outcome;

/** A write's outcome, and the index of the entry that holds it. */
public final class LoggedOutcome {
  private final long sequence;
  private final Outcome outcome;
  private long index;

  /**
   * The leader passes an index of 0, and calls {@link #committedAt} when it learns the real one.
   */
  public LoggedOutcome(long sequence, Outcome outcome, long index) {
    this.sequence = sequence;
    this.outcome = outcome;
    this.index = index;
  }

  public long sequence() {
    return sequence;
  }

  public Outcome outcome() {
    return outcome;
  }

  public long index() {
    return index;
  }

  public void committedAt(long committedIndex) {
    if (index == 0) {
      index = committedIndex;
    }
  }
}

package quarry.meta.ledgerview.billing;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.LogPosition;

/**
 * The gaps that may still be filled. Each call is one transaction, as in {@link PeriodStore}, and
 * any mirror may make it. A call for a gap that is no longer stored does nothing.
 *
 * <p>A gap is forgotten if the log's time was reset in it, since its entries may then be misdated.
 */
public interface GapStore {
  /** The oldest is forgotten when there are more. */
  int MAX_GAPS = 16;

  /** A period's number and time. One that is open ends at {@link Long#MAX_VALUE}. */
  record Span(long number, long startMs, long endMs, boolean awaitsClock) {
    public Span(long number, long startMs, long endMs) {
      this(number, startMs, endMs, false);
    }
  }

  /** How {@link #takeOver} ended. */
  enum TakeOver {
    DONE,
    /** Nothing was changed, since the stored meter is at another index. */
    NOT_NOW,
    /** The stored meter stays. */
    REFUSED
  }

  /** Each gap's last index, in order. */
  List<Long> lastIndexes();

  @Nullable Gap load(long lastIndex);

  /** The period with this number, or if that has been pruned the first one after it. */
  Span spanFrom(long number);

  /**
   * Puts a period in the place of the incomplete one with its number and span, unless that has been
   * pruned. Returns whether to go on. Forgets the gap if the span differs, or if it is the last.
   */
  boolean fill(Gap gap, PeriodUsage usage, boolean isLast);

  /** Puts a meter that missed less in the place of the stored one, and forgets the gap. */
  TakeOver takeOver(Gap gap, PeriodStore.Stored meter);

  /**
   * Replaces a gap with its later part, which can be replayed, and with what is still missing
   * before that.
   */
  void split(Gap later, @Nullable Gap earlier);

  /**
   * A gap is recorded as a jump of the log's time. This takes off the time that a replay has found
   * to have passed, if the jump's end is the given one.
   */
  default void shortenJump(long endMs, long passedMs) {}

  /**
   * The newest incomplete period that the present log could complete, though no stored gap covers
   * it.
   */
  default @Nullable ClosedPeriod lastUncovered() {
    return null;
  }

  /** Stores a gap that reaches from the oldest such period up to the meter. */
  default void cover() {}

  /** Calls {@link Gap#closedBy} for each gap. */
  default void noteClosing(LogPosition entry) {}

  /** For a gap whose entries are of no use. */
  void forget(Gap gap);

  /** Notes that the gap's first entries have been measured. */
  void narrow(Gap rest);

  /**
   * Forgets a gap whose replay has met a reset. Unless the meter met that too, it marks the gap's
   * periods before this one as closed early.
   */
  void distrust(Gap gap, long openNumber, long resetToMs);
}

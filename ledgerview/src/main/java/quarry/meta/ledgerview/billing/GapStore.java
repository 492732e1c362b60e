package quarry.meta.ledgerview.billing;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The gaps that may still be filled. Each call is one transaction, as in {@link PeriodStore}, and
 * any mirror may make it. A call for a gap that is no longer stored does nothing.
 *
 * <p>A gap is forgotten once the log's time has been reset, since its entries may then be misdated.
 */
public interface GapStore {
  /** The oldest is forgotten when there are more. */
  int MAX_GAPS = 16;

  /** Each gap's last index, in order. */
  List<Long> lastIndexes();

  @Nullable Gap load(long lastIndex);

  /** The end of the period that was closed under this number, or else {@link Long#MAX_VALUE}. */
  long endMs(long number);

  /**
   * Puts a complete period in the place of the incomplete one with its number and span. Returns
   * whether the gap and such a period were there. If not, or if it is the last, forgets the gap.
   */
  boolean fill(Gap gap, PeriodUsage usage, boolean isLast);

  /**
   * Puts a meter that missed nothing in the place of the stored one, and forgets the gap. Returns
   * false, with nothing changed, if the stored one is at another index.
   */
  boolean takeOver(Gap gap, PeriodStore.Stored meter);

  /** Notes that the gap's first entries have been measured. */
  void narrow(Gap rest);

  /** Forgets a gap that held a reset, and marks its periods before this one as closed early. */
  void distrust(Gap gap, long openNumber);
}

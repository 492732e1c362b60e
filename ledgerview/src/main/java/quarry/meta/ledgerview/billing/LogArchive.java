package quarry.meta.ledgerview.billing;

import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.History;
import quarry.meta.protocol.wire.ChangePage;

/** Where the meter finds entries that have left the log. Calls block, and throw if it is unfit. */
public interface LogArchive {
  /** The next entries after a place in the log, or null if it does not hold them. */
  @Nullable ChangePage pageAfter(long index, History history);

  /**
   * If it will never hold the entries after this place, the totals at the first later index from
   * which it goes on. Otherwise null.
   */
  @Nullable UsageAtIndex usageAfterGap(long index, History history);
}

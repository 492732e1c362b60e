package quarry.meta.ledgerview.billing;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quarry.meta.follow.History;
import quarry.meta.follow.WitnessedTime;
import quarry.meta.protocol.wire.ChangePage;

/** Where the meter finds entries that have left the log. Calls block, and throw if it is unfit. */
public interface LogArchive {
  /** The next entries after a place in the log, or null if it does not hold them. */
  @Nullable ChangePage pageAfter(long index, History history);

  /**
   * For when it lacks the entries after an index: the totals at the first later one from which it
   * goes on, or null if there is none.
   */
  @Nullable UsageAtIndex usageAfterGap(long index);

  /** The index of its last entry. */
  long endIndex();

  /** The spans in which the archiver's clock disputed the log's time. This call never blocks. */
  CompletableFuture<List<WitnessedTime.Dispute>> disputes();
}

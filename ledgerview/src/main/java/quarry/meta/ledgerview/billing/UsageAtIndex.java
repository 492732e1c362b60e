package quarry.meta.ledgerview.billing;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.follow.History;
import quarry.meta.ledgerview.mirror.ViewRow;

/**
 * The rows of {@code bucket_usage} at one index, from which a meter can start.
 *
 * @param owners of the buckets that had one. Null until an {@link OwnerSearch} has found them
 */
public record UsageAtIndex(
    long index, History history, List<ViewRow> rows, @Nullable Map<String, String> owners) {
  public UsageAtIndex(long index, History history, List<ViewRow> rows) {
    this(index, history, rows, null);
  }

  /** What a stored meter's pages hold. */
  static UsageAtIndex inPages(long index, History history, Map<Integer, ByteString> pages) {
    Accounts accounts = new Accounts(pages);
    return new UsageAtIndex(
        index, history, accounts.holdings(), new OwnerAccounts(accounts, pages).owners());
  }
}

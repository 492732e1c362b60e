package quarry.meta.ledgerview.mirror;

import java.util.List;
import quarry.meta.ledgerview.view.View;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ScanPage;

/** What a generation's next transaction will hold. For one thread. */
final class PendingBatch {
  /** The rows to commit, and where the generation stands before and after. */
  record Batch(
      Generation before, Generation next, List<ViewRow> rows, long oldestEntryMs, int changes) {}

  private final RowChanges rows;
  private final BatchLimit limit;
  private long oldestEntryMs;
  private int changes;

  PendingBatch(View view, BatchLimit limit) {
    this.rows = new RowChanges(view);
    this.limit = limit;
  }

  void add(ScanPage page) {
    rows.add(page);
  }

  void apply(Change change, long writtenAtMs) {
    oldestEntryMs = changes++ == 0 ? writtenAtMs : oldestEntryMs;
    rows.apply(change);
  }

  boolean isFull() {
    return size() >= limit.rows();
  }

  int size() {
    return rows.size();
  }

  Batch take(Generation before, Generation next) {
    Batch batch = new Batch(before, next, rows.drain(), oldestEntryMs, changes);
    changes = 0;
    return batch;
  }
}

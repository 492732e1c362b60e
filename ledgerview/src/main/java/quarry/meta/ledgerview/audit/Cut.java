package quarry.meta.ledgerview.audit;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.Row;
import quarry.meta.ledgerview.mirror.RowChanges;
import quarry.meta.ledgerview.mirror.RowCursor;
import quarry.meta.ledgerview.mirror.SourceReader;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.ledgerview.view.View;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;

/**
 * Several views at one and the same index. Views move independently, so each is read where it
 * stands, and the entries that it lacks are applied in memory. The mirror is never held up.
 */
public final class Cut {
  /** Bounds the heap. A view that is further behind must catch up first. */
  private static final int MAX_CHANGED_ROWS = 500_000;

  private final DatabaseSnapshot snapshot;
  private final long index;
  private final Map<String, List<Row>> missing = new HashMap<>();

  /**
   * Blocks while it reads the log.
   *
   * @param minIndex the cut is at this index or at the foremost view's, whichever is higher
   */
  public Cut(DatabaseSnapshot snapshot, List<View> views, SourceReader source, long minIndex) {
    snapshot.checkCluster(source.clusterId());
    this.snapshot = snapshot;
    this.index = Math.max(minIndex, highestIndex(snapshot, views));
    for (View view : views) {
      missing.put(view.table().name(), readMissing(view, source));
    }
  }

  private static long highestIndex(DatabaseSnapshot snapshot, List<View> views) {
    return views.stream()
        .mapToLong(view -> snapshot.published(view.table().name()).index())
        .max()
        .orElse(0);
  }

  public long index() {
    return index;
  }

  public String clusterId() {
    return snapshot.clusterId();
  }

  /** The rows of one of the cut's views. The snapshot must still be open. */
  public RowCursor rows(Table table) {
    List<Row> changes = missing.get(table.name());
    if (changes == null) {
      throw new IllegalArgumentException(table.name() + " is not in this cut");
    }
    Iterator<Row> iterator = changes.iterator();
    RowPairs pairs =
        new RowPairs(snapshot.rows(table), () -> iterator.hasNext() ? iterator.next() : null);
    return () -> {
      for (RowPairs.Pair pair = pairs.next(); pair != null; pair = pairs.next()) {
        Row row = merge(table, pair.left(), pair.right());
        if (row != null) {
          return row;
        }
      }
      return null;
    };
  }

  private static @Nullable Row merge(Table table, @Nullable Row stored, @Nullable Row change) {
    boolean damagedTotal =
        stored != null
            && table.kind() == Table.Kind.TOTALS
            && stored.values().stream().anyMatch(String.class::isInstance);
    return change == null || damagedTotal ? stored : change.appliedTo(stored, table);
  }

  private List<Row> readMissing(View view, SourceReader source) {
    String name = view.table().name();
    String stored = snapshot.published(name).definition();
    if (!stored.equals(view.definition())) {
      throw new IllegalStateException(
          "%s is stored as '%s', not '%s'".formatted(name, stored, view.definition()));
    }
    RowChanges changes = new RowChanges(view);
    long reached = snapshot.published(name).index();
    while (reached < index) {
      ChangePage page = source.changes(reached).get().body();
      for (ChangeEntry entry : page.getEntriesList()) {
        if (entry.getIndex() > reached && entry.getIndex() <= index) {
          entry.getChangesList().forEach(changes::apply);
        }
      }
      reached = page.getLastIndex();
      if (changes.size() > MAX_CHANGED_ROWS) {
        throw new IllegalStateException(name + " is too far behind; is `ledgerview run` running?");
      }
    }
    return changes.drain();
  }
}

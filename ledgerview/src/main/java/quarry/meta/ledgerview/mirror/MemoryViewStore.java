package quarry.meta.ledgerview.mirror;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.view.Table;

/** The plainest store that keeps the contract. Seeded tests run mirrors on it. For one thread. */
public final class MemoryViewStore implements ViewStore {
  private final Table table;
  private @Nullable String clusterId;
  private @Nullable Generation published;
  private @Nullable Generation building;
  private NavigableMap<List<Object>, Row> publishedRows = new TreeMap<>(Row::compareKeys);
  private NavigableMap<List<Object>, Row> buildingRows = new TreeMap<>(Row::compareKeys);
  private long generations;

  public MemoryViewStore(Table table) {
    this.table = table;
  }

  /** Null until the first build ends. */
  public @Nullable Generation published() {
    return published;
  }

  /** What an SQL reader would see, in key order. */
  public List<Row> publishedRows() {
    return List.copyOf(publishedRows.values());
  }

  @Override
  public ViewState load(String offered) {
    clusterId = clusterId == null ? offered : clusterId;
    WrongDatabaseException.checkCluster("memory", clusterId, offered);
    return new ViewState(published, building, false);
  }

  @Override
  public void startBuild(String definition) {
    building = Generation.empty(++generations, definition);
    buildingRows = new TreeMap<>(Row::compareKeys);
  }

  @Override
  public boolean commit(Generation expected, Generation next, List<Row> changes) {
    if (!expected.standsWith(expected.published() ? published : building)
        || (next.published() && published != null && published.index() > next.index())) {
      return false;
    }
    NavigableMap<List<Object>, Row> rows = expected.published() ? publishedRows : buildingRows;
    for (Row change : changes) {
      rows.compute(change.key(), (_, stored) -> change.appliedTo(stored, table));
    }
    if (!expected.published()) {
      building = next.published() ? null : next;
    }
    if (next.published()) {
      published = next;
      publishedRows = rows;
    }
    return true;
  }

  @Override
  public boolean deleteRetired() {
    return false;
  }
}

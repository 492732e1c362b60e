package quarry.meta.ledgerview.sql;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.Row;
import quarry.meta.ledgerview.mirror.RowCursor;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.mirror.WrongDatabaseException;
import quarry.meta.ledgerview.view.Table;

/**
 * Each view as it was at one moment, read as any SQL reader would. An inventory that is kept apart
 * has a moment of its own. For one thread.
 */
public final class DatabaseSnapshot implements AutoCloseable {
  private static final int FETCH_ROWS = 10_000;

  private final List<Sql> connections = new ArrayList<>();
  private final Map<String, ViewState> states = new TreeMap<>();
  private final Map<String, Sql> homes = new HashMap<>();
  private String clusterId = "";

  private DatabaseSnapshot() {}

  public static DatabaseSnapshot open(Dialect dialect) {
    DatabaseSnapshot snapshot = new DatabaseSnapshot();
    try {
      snapshot.add(dialect);
      Dialect inventory = dialect.inventory();
      if (inventory != null && inventory.mayExist()) {
        snapshot.add(inventory);
      }
      return snapshot;
    } catch (RuntimeException e) {
      snapshot.close();
      throw e;
    }
  }

  private void add(Dialect dialect) {
    try {
      Sql sql = new Sql(dialect.connectReader(), dialect);
      connections.add(sql);
      sql.connection().setAutoCommit(false);
      Catalog catalog = new Catalog(sql);
      if (connections.size() == 1) {
        clusterId = catalog.clusterId();
      } else if (catalog.exists()) {
        catalog.checkCluster(clusterId);
      } else {
        return; // A mirror is just creating it.
      }
      Map<String, ViewState> found = catalog.states();
      states.putAll(found);
      found.keySet().forEach(view -> homes.put(view, sql));
    } catch (SQLException e) {
      throw new DatabaseException(dialect, e);
    }
  }

  public String clusterId() {
    return clusterId;
  }

  /** Throws a {@link WrongDatabaseException} if the views are those of another cluster. */
  public void checkCluster(String offered) {
    WrongDatabaseException.checkCluster(
        connections.getFirst().dialect().toString(), clusterId, offered);
  }

  /** Every view's state, in order of name. */
  public Map<String, ViewState> states() {
    return states;
  }

  public boolean isPublished(String view) {
    ViewState state = states.get(view);
    return state != null && state.published() != null;
  }

  /**
   * The generation that readers see.
   *
   * @throws IllegalStateException if the view has not been built
   */
  public Generation published(String view) {
    ViewState state = states.get(view);
    if (state == null || state.published() == null) {
      throw new IllegalStateException(view + " has not been built; see `ledgerview status`");
    }
    return state.published();
  }

  /** Streams a view's published rows. The cursor lasts until the snapshot is closed. */
  public RowCursor rows(Table table) {
    Sql sql = homes.getOrDefault(table.name(), connections.getFirst());
    try {
      Statement statement = sql.connection().createStatement();
      statement.setFetchSize(FETCH_ROWS);
      return cursor(sql, table, statement.executeQuery(RowTable.selectPublished(table)));
    } catch (SQLException e) {
      throw new DatabaseException(sql.dialect(), e);
    }
  }

  private static RowCursor cursor(Sql sql, Table table, ResultSet results) {
    Cells cells = new Cells(sql.dialect());
    return () -> {
      try {
        return results.next()
            ? new Row(
                cells.read(results, 1, table.key()),
                cells.read(results, 1 + table.key().size(), table.values()))
            : null;
      } catch (SQLException e) {
        throw new DatabaseException(sql.dialect(), e);
      }
    };
  }

  @Override
  public void close() {
    for (Sql sql : connections) {
      try {
        sql.connection().close();
      } catch (SQLException e) {
        throw new DatabaseException(sql.dialect(), e);
      }
    }
  }
}

package quarry.meta.ledgerview.sql;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.Row;
import quarry.meta.ledgerview.mirror.RowCursor;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.view.Table;

/** The database as it was at one moment, read as any SQL reader would. For one thread. */
public final class DatabaseSnapshot implements AutoCloseable {
  private static final int FETCH_ROWS = 10_000;

  private final Sql sql;
  private final String clusterId;
  private final Map<String, ViewState> states;

  private DatabaseSnapshot(Sql sql) throws SQLException {
    this.sql = sql;
    sql.connection().setAutoCommit(false);
    Catalog catalog = new Catalog(sql);
    this.clusterId = catalog.clusterId();
    this.states = catalog.states();
  }

  public static DatabaseSnapshot open(Dialect dialect) {
    try {
      Connection connection = dialect.connectReader();
      try {
        return new DatabaseSnapshot(new Sql(connection, dialect));
      } catch (SQLException | RuntimeException e) {
        connection.close();
        throw e;
      }
    } catch (SQLException e) {
      throw new DatabaseException(dialect, e);
    }
  }

  public String clusterId() {
    return clusterId;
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
    try {
      Statement statement = sql.connection().createStatement();
      statement.setFetchSize(FETCH_ROWS);
      return cursor(table, statement.executeQuery(RowTable.selectPublished(table)));
    } catch (SQLException e) {
      throw new DatabaseException(sql.dialect(), e);
    }
  }

  private RowCursor cursor(Table table, ResultSet results) {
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
    try {
      sql.connection().close();
    } catch (SQLException e) {
      throw new DatabaseException(sql.dialect(), e);
    }
  }
}

package quarry.meta.ledgerview;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A billing job: reads the documented tables with plain SQL, and checks them against a replay. */
final class SqlReader implements AutoCloseable {
  private final Connection connection;
  private final FakeCluster cluster;
  private final Map<String, Long> highest = new HashMap<>();
  @Nullable PeriodChecker periods;

  SqlReader(String url, FakeCluster cluster) throws SQLException {
    this.cluster = cluster;
    periods = new PeriodChecker(cluster);
    connection = DriverManager.getConnection(url);
    if (url.startsWith("jdbc:postgresql")) {
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    } else {
      attachInventory(url);
    }
    connection.setAutoCommit(false);
  }

  /** Makes SQLite's two files look like one database. */
  private void attachInventory(String url) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      String file = Engine.inventoryOf(url).substring("jdbc:sqlite:".length());
      statement.execute("ATTACH '" + file + "' AS inventory");
      for (String name : List.of("view_progress", "ledgerview_generations")) {
        statement.execute(
            "CREATE TEMP VIEW %1$s AS SELECT * FROM main.%1$s UNION ALL SELECT * FROM inventory.%1$s"
                .formatted(name));
      }
    }
  }

  /** Checks every view in one transaction, and returns their indexes. */
  Map<String, Long> check() throws SQLException {
    return check(true);
  }

  private Map<String, Long> check(boolean mayGoBack) throws SQLException {
    Map<String, Long> indexes = new HashMap<>();
    for (String line : query("SELECT view_name, applied_index, definition FROM view_progress")) {
      List<String> cells = List.of(line.split("\\|", -1));
      String view = cells.getFirst();
      long index = Long.parseLong(cells.get(1));
      if (!view.equals("usage_periods")) {
        assertThat(query("SELECT * FROM " + view))
            .as("%s at index %d", view, index)
            .isEqualTo(Replay.rows(view, cells.get(2), cluster.objectsAt(index).values()));
      } else if (periods != null) {
        long lengthMs = Long.parseLong(cells.get(2).replace("period_ms=", ""));
        periods.check(this, index, lengthMs, mayGoBack);
      }
      indexes.put(view, index);
    }
    endTransaction();
    return indexes;
  }

  void endTransaction() throws SQLException {
    connection.commit();
  }

  /** Also checks that no view has vanished or gone back since the last call. */
  Map<String, Long> checkAdvancing() throws SQLException {
    Map<String, Long> indexes = check(false);
    highest.forEach((view, index) -> assertThat(indexes.get(view)).isGreaterThanOrEqualTo(index));
    highest.putAll(indexes);
    return indexes;
  }

  /** One line per row, sorted. Leaves the transaction open. */
  List<String> query(String sql) throws SQLException {
    List<String> lines = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        Object[] cells = new Object[rows.getMetaData().getColumnCount()];
        for (int i = 0; i < cells.length; i++) {
          Object cell = rows.getObject(i + 1);
          cells[i] = cell instanceof byte[] bytes ? new String(bytes, UTF_8) : cell;
        }
        lines.add(Replay.line(cells));
      }
    }
    return lines.stream().sorted().toList();
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}

package quarry.meta.faults.workload;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Recorder;
import quarry.meta.faults.history.Usage;
import quarry.meta.files.LocalPaths;
import quarry.meta.protocol.wire.ErrorCode;

/** Reads Ledgerview's tables while they change, as any SQL user would. Thread-safe. */
final class ViewReader implements Actor, AutoCloseable {
  /**
   * A view, and how to read it.
   *
   * @param columns what tells its rows apart, and their objects and bytes
   * @param inFolder keeps to the rows of the folder {@code q.folder}; empty if rows are not by
   *     folder
   */
  private record Table(Connection connection, String view, String columns, String inFolder) {
    boolean byFolder() {
      return !inFolder.isEmpty();
    }
  }

  private static final String BY_CLASS = "t.storage_class, t.objects, t.bytes";

  private final List<Table> tables = new ArrayList<>();
  private final List<Keyspace> keyspaces;
  private final Recorder recorder;
  private final RandomGenerator random;

  ViewReader(
      String database,
      @Nullable String inventory,
      List<Keyspace> keyspaces,
      Recorder recorder,
      RandomGenerator random)
      throws SQLException {
    // PostgreSQL keeps keys and prefixes as bytes.
    boolean postgres = database.startsWith("jdbc:postgresql:");
    String text = postgres ? "ledgerview_text(%s)" : "%s";
    String bytes = postgres ? "convert_to(%s, 'UTF8')" : "%s";
    Connection totals = connect(database);
    tables.add(new Table(totals, "bucket_usage", BY_CLASS, ""));
    tables.add(new Table(totals, "size_histogram", "t.min_size, t.objects, t.bytes", ""));
    tables.add(
        new Table(
            totals, "prefix_usage", BY_CLASS, "AND t.prefix = " + bytes.formatted("q.folder")));
    if (inventory != null) {
      tables.add(
          new Table(
              connect(inventory),
              "objects",
              text.formatted("t.key") + " || ' ' || t.etag || ' ' || t.version, 1, t.size",
              "AND t.key >= %s AND t.key < %s"
                  .formatted(bytes.formatted("q.folder"), bytes.formatted("q.folder || '~'"))));
    }
    this.keyspaces = keyspaces;
    this.recorder = recorder;
    this.random = random;
  }

  @Override
  public synchronized void step() {
    sample(Keyspace.any(tables, random), Keyspace.any(keyspaces, random).folder(random));
  }

  /** Samples every view of every bucket, and returns each view's lowest index by its name. */
  synchronized Map<String, Long> sampleAll() {
    Map<String, Long> lowest = new TreeMap<>();
    for (Keyspace keyspace : keyspaces) {
      for (Keyspace.Folder folder :
          keyspace.folders.stream().limit(keyspace.buckets.size()).toList()) {
        tables.forEach(table -> lowest.merge(table.view, sample(table, folder), Math::min));
      }
    }
    return lowest;
  }

  @Override
  public synchronized void close() throws SQLException {
    for (Table table : tables) {
      table.connection.close();
    }
  }

  static Connection connect(String database) throws SQLException {
    return DriverManager.getConnection(
        database.startsWith("jdbc:") ? database : "jdbc:sqlite:" + LocalPaths.parse(database));
  }

  /** A view that is missing is at index 0, so one that vanishes has gone back. */
  private long sample(Table table, Keyspace.Folder folder) {
    String sql =
        """
        SELECT p.applied_index, %s FROM view_progress p
        CROSS JOIN (SELECT CAST(? AS text) AS bucket, CAST(? AS text) AS folder) q
        LEFT JOIN %s t ON t.bucket = q.bucket %s WHERE p.view_name = '%2$s'
        """
            .formatted(table.columns, table.view, table.inFolder);
    long startUs = recorder.nowUs();
    long index = 0;
    ErrorCode outcome = ErrorCode.OK;
    Map<String, Usage> rows = new TreeMap<>();
    try (PreparedStatement query = table.connection.prepareStatement(sql)) {
      query.setString(1, folder.bucket());
      query.setString(2, folder.name());
      try (ResultSet found = query.executeQuery()) {
        while (found.next()) {
          index = found.getLong(1);
          if (found.getString(2) != null) {
            rows.merge(
                found.getString(2), new Usage(found.getLong(3), found.getLong(4)), Usage::plus);
          }
        }
      }
    } catch (SQLException e) {
      outcome = ErrorCode.UNAVAILABLE;
      index = 0;
    }
    Call call = new Call("sql", "", startUs, recorder.nowUs(), outcome, index);
    String prefix = table.byFolder() ? folder.name() : "";
    recorder.record(new Event.View(call, table.view, folder.bucket(), prefix, rows));
    return index;
  }
}

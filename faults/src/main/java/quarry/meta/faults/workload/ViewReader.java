package quarry.meta.faults.workload;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Recorder;
import quarry.meta.faults.history.Usage;
import quarry.meta.protocol.wire.ErrorCode;

/** Reads Ledgerview's tables while they change, as any SQL user would. Thread-safe. */
final class ViewReader implements Actor, AutoCloseable {
  /** A view, what tells its rows apart, and whether they are by folder. */
  private record Table(String view, String label, boolean byFolder) {}

  private static final List<Table> TABLES =
      List.of(
          new Table("bucket_usage", "storage_class", false),
          new Table("size_histogram", "min_size", false),
          new Table("prefix_usage", "storage_class", true));

  private final Connection connection;
  private final List<Keyspace> keyspaces;
  private final Recorder recorder;
  private final RandomGenerator random;

  ViewReader(String database, List<Keyspace> keyspaces, Recorder recorder, RandomGenerator random)
      throws SQLException {
    connection =
        DriverManager.getConnection(
            database.startsWith("jdbc:") ? database : "jdbc:sqlite:" + database);
    this.keyspaces = keyspaces;
    this.recorder = recorder;
    this.random = random;
  }

  @Override
  public synchronized void step() {
    sample(Keyspace.any(TABLES, random), Keyspace.any(keyspaces, random).folder(random));
  }

  /** Samples every view of every bucket, and returns the lowest index. */
  synchronized long sampleAll() {
    return keyspaces.stream()
        .flatMap(keyspace -> keyspace.folders.stream().limit(keyspace.buckets.size()))
        .flatMapToLong(folder -> TABLES.stream().mapToLong(table -> sample(table, folder)))
        .min()
        .orElseThrow();
  }

  @Override
  public synchronized void close() throws SQLException {
    connection.close();
  }

  /** A view that is missing is at index 0, so one that vanishes has gone back. */
  private long sample(Table table, Keyspace.Folder folder) {
    String sql =
        """
        SELECT p.applied_index, t.%s, t.objects, t.bytes FROM view_progress p
        LEFT JOIN %s t ON t.bucket = ? %s WHERE p.view_name = '%2$s'
        """
            .formatted(table.label, table.view, table.byFolder ? "AND t.prefix = ?" : "");
    long startUs = recorder.nowUs();
    long index = 0;
    ErrorCode outcome = ErrorCode.OK;
    Map<String, Usage> rows = new TreeMap<>();
    try (PreparedStatement query = connection.prepareStatement(sql)) {
      query.setString(1, folder.bucket());
      if (table.byFolder) {
        query.setString(2, folder.name());
      }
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
    String prefix = table.byFolder ? folder.name() : "";
    recorder.record(new Event.View(call, table.view, folder.bucket(), prefix, rows));
    return index;
  }
}

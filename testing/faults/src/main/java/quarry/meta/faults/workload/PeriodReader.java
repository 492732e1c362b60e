package quarry.meta.faults.workload;

import java.math.BigInteger;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Period;
import quarry.meta.faults.history.Recorder;
import quarry.meta.protocol.wire.ErrorCode;

/** Reads billing periods as they close, as any SQL user would. Thread-safe. */
final class PeriodReader implements Actor, AutoCloseable {
  /** One statement, so that the periods and the index are of one moment. */
  private static final String QUERY =
      """
      SELECT v.applied_index, p.start_ms, p.end_ms, p.first_index, p.last_index, p.complete,
        u.bucket, u.storage_class, u.byte_ms
      FROM view_progress v
      LEFT JOIN billing_periods p ON p.last_index >= ? AND p.end_ms > ? AND p.repeated = 0
      LEFT JOIN usage_periods u ON u.period = p.period
      WHERE v.view_name = 'usage_periods' ORDER BY p.start_ms
      """;

  private final Connection connection;
  private final List<String> buckets;
  private final Recorder recorder;
  private final long startIndex;
  private long readUntilMs;

  PeriodReader(String database, List<String> buckets, Recorder recorder, long startIndex)
      throws SQLException {
    this.connection = ViewReader.connect(database);
    this.buckets = buckets;
    this.recorder = recorder;
    this.startIndex = startIndex;
  }

  @Override
  public synchronized void step() {
    readAfter(readUntilMs);
  }

  /**
   * Reads every period of the run once more, so that a change to one would show. Returns the index.
   */
  synchronized long readAll() {
    return readAfter(0);
  }

  synchronized boolean hasSeenAny() {
    return readUntilMs > 0;
  }

  /** A reader of the same periods in another database. */
  PeriodReader in(String database) throws SQLException {
    return new PeriodReader(database, buckets, recorder, startIndex);
  }

  private long readAfter(long endMs) {
    Event.Periods read = peekAfter(endMs);
    recorder.record(read);
    readUntilMs = read.periods().isEmpty() ? readUntilMs : read.periods().getLast().endMs();
    return read.call().index();
  }

  /** Reads without recording. */
  synchronized Event.Periods peekAfter(long endMs) {
    long startUs = recorder.nowUs();
    long index = 0;
    ErrorCode outcome = ErrorCode.OK;
    List<Period> periods = new ArrayList<>();
    try (PreparedStatement query = connection.prepareStatement(QUERY)) {
      query.setLong(1, startIndex);
      query.setLong(2, endMs);
      try (ResultSet row = query.executeQuery()) {
        while (row.next()) {
          index = row.getLong(1);
          if (row.getObject(2) != null) {
            add(row, periods);
          }
        }
      }
    } catch (SQLException e) {
      outcome = ErrorCode.UNAVAILABLE;
      index = 0;
      periods.clear();
    }
    Call call = new Call("sql", "", startUs, recorder.nowUs(), outcome, index);
    return new Event.Periods(call, endMs, periods);
  }

  private void add(ResultSet row, List<Period> periods) throws SQLException {
    if (periods.isEmpty() || periods.getLast().startMs() != row.getLong(2)) {
      periods.add(
          new Period(
              row.getLong(2),
              row.getLong(3),
              row.getLong(4),
              row.getLong(5),
              row.getLong(6) == 1,
              new TreeMap<>()));
    }
    String bucket = row.getString(7);
    if (bucket != null && buckets.contains(bucket)) {
      String account = Period.account(bucket, row.getString(8));
      periods.getLast().byteMs().put(account, new BigInteger(row.getString(9)));
    }
  }

  @Override
  public synchronized void close() throws SQLException {
    connection.close();
  }
}

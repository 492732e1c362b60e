package quarry.meta.ledgerview.sql;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.ledgerview.billing.Gap;
import quarry.meta.ledgerview.billing.GapStore;
import quarry.meta.ledgerview.billing.MeterState;
import quarry.meta.ledgerview.billing.OpenPeriod;
import quarry.meta.ledgerview.billing.PeriodStore;
import quarry.meta.ledgerview.billing.PeriodUsage;

/** {@code ledgerview_gaps}. Its writers hold the lock on {@link MeterRow}. For one thread. */
final class SqlGapStore implements GapStore {
  private final WriterConnection connection;

  SqlGapStore(WriterConnection connection) {
    this.connection = connection;
  }

  static void add(Sql sql, Gap gap) throws SQLException {
    forget(sql, gap.lastIndex());
    insert(sql, gap.lastIndex(), GapCodec.encode(gap));
    List<Long> indexes = indexes(sql);
    if (indexes.size() > MAX_GAPS) {
      forget(sql, indexes.getFirst());
    }
  }

  /** A meter is too large for one statement, so its pieces first go into rows of their own. */
  private static void insert(Sql sql, long lastIndex, byte[] bytes) throws SQLException {
    for (int from = 0; from < bytes.length; from += StatementSize.FULL_BYTES) {
      int to = Math.min(bytes.length, from + StatementSize.FULL_BYTES);
      sql.update(
          "INSERT INTO ledgerview_gaps VALUES (?, 0, ?)", -to, Arrays.copyOfRange(bytes, from, to));
    }
    sql.update(
        """
        INSERT INTO ledgerview_gaps
        SELECT ?, ?, CAST(string_agg(meter, '' ORDER BY last_index DESC) AS %s)
        FROM ledgerview_gaps WHERE last_index < 0
        """
            .formatted(sql.dialect().bytesTypeName()),
        lastIndex,
        GapCodec.checksum(bytes));
    sql.update("DELETE FROM ledgerview_gaps WHERE last_index < 0");
  }

  @Override
  public List<Long> lastIndexes() {
    return connection.transact(SqlGapStore::indexes);
  }

  private static List<Long> indexes(Sql sql) throws SQLException {
    return sql.query("SELECT last_index FROM ledgerview_gaps ORDER BY 1", row -> row.getLong(1));
  }

  @Override
  public @Nullable Gap load(long lastIndex) {
    record Row(long checksum, byte[] meter) {}
    String query = "SELECT checksum, meter FROM ledgerview_gaps WHERE last_index = ?";
    Optional<Gap> whole =
        connection
            .transact(
                sql -> sql.query(query, row -> new Row(row.getLong(1), row.getBytes(2)), lastIndex))
            .stream()
            .filter(row -> row.checksum() == GapCodec.checksum(row.meter()))
            .map(row -> GapCodec.decode(row.meter()))
            .findAny();
    return whole.isPresent() && connection.transact(sql -> lock(sql, whole.get()))
        ? whole.get()
        : null;
  }

  @Override
  public long endMs(long number) {
    return connection.transact(
        sql -> {
          StoredPeriod stored = new PeriodTables(sql).closed(number);
          return stored == null ? Long.MAX_VALUE : stored.period().endMs();
        });
  }

  @Override
  public boolean fill(Gap gap, PeriodUsage usage, boolean isLast) {
    ClosedPeriod period = usage.period();
    long checksum = StoredPeriod.checksumOf(usage);
    return connection.transact(
        sql -> {
          if (!lock(sql, gap)) {
            return false;
          }
          PeriodTables periods = new PeriodTables(sql);
          StoredPeriod stored = periods.closed(period.number());
          boolean fits =
              stored != null
                  && stored.period().startMs() == period.startMs()
                  && stored.period().endMs() == period.endMs();
          if (fits && period.complete()) {
            periods.complete(usage, checksum);
          }
          if (isLast || !fits) {
            forget(sql, gap.lastIndex());
          }
          return fits;
        });
  }

  @Override
  public boolean takeOver(Gap gap, PeriodStore.Stored meter) {
    return connection.transact(
        sql -> {
          if (!lock(sql, gap)) {
            return true;
          }
          MeterRow row = MeterRow.lock(sql);
          long index = meter.version().index();
          if (row.version().index() != index) {
            return false;
          }
          OpenPeriod own = Objects.requireNonNull(meter.state().open());
          OpenPeriod open = row.state().open();
          boolean fits =
              open != null
                  && !open.complete()
                  && open.missingMs() >= own.missingMs()
                  && open.startMs() == own.startMs()
                  && new PeriodTables(sql).closedCount() == meter.closedPeriods();
          if (fits) {
            MeterPages pages = new MeterPages();
            pages.clear(sql);
            pages.write(sql, meter.pages());
            MeterState state = new MeterState(row.state().length(), meter.state().phase(), own);
            MeterRow.write(sql, index, row.history(), state, pages.checksum());
            sql.update("UPDATE ledgerview_meter SET writes = writes + 1");
          }
          forget(sql, gap.lastIndex());
          return true;
        });
  }

  @Override
  public void narrow(Gap rest) {
    connection.update(
        sql -> {
          if (lock(sql, rest)) {
            add(sql, rest);
          }
        });
  }

  @Override
  public void distrust(Gap gap, long openNumber) {
    connection.update(
        sql -> {
          lock(sql, gap);
          new PeriodTables(sql).markClosedEarlyBetween(gap.firstNumber(), openNumber - 1);
          forget(sql, gap.lastIndex());
        });
  }

  /** Returns whether the gap is still to be filled. */
  private static boolean lock(Sql sql, Gap gap) throws SQLException {
    MeterRow.lock(sql);
    if (new TimeTables(sql).resetTimes().size() != gap.resets()) {
      forget(sql, gap.lastIndex());
    }
    return indexes(sql).contains(gap.lastIndex());
  }

  private static void forget(Sql sql, long lastIndex) throws SQLException {
    sql.update("DELETE FROM ledgerview_gaps WHERE last_index = ?", lastIndex);
  }
}

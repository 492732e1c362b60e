package quarry.meta.ledgerview.sql;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.ledgerview.billing.Gap;
import quarry.meta.ledgerview.billing.GapStore;
import quarry.meta.ledgerview.billing.MeterState;
import quarry.meta.ledgerview.billing.OpenPeriod;
import quarry.meta.ledgerview.billing.PeriodStore;
import quarry.meta.ledgerview.billing.PeriodUsage;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.sql.jdbc.StatementSize;
import quarry.meta.ledgerview.sql.periods.AdoptionTable;
import quarry.meta.ledgerview.sql.periods.GapCodec;
import quarry.meta.ledgerview.sql.periods.MeterPages;
import quarry.meta.ledgerview.sql.periods.MeterRow;
import quarry.meta.ledgerview.sql.periods.PeriodTables;
import quarry.meta.ledgerview.sql.periods.RecoverablePeriods;
import quarry.meta.ledgerview.sql.periods.StoredPeriod;
import quarry.meta.ledgerview.sql.periods.TimeTables;
import quarry.meta.ledgerview.sql.periods.WitnessedRows;
import quarry.meta.protocol.LogPosition;

/** {@code ledgerview_gaps}. Its writers hold the lock on {@link MeterRow}. For one thread. */
final class SqlGapStore implements GapStore {
  private final WriterConnection connection;

  /** The period that was filled last since {@link #load}. */
  private @Nullable ClosedPeriod lastFilled;

  SqlGapStore(WriterConnection connection) {
    this.connection = connection;
  }

  /** A meter that was damaged goes back, and so may skip to where a stored gap ends. That stays. */
  static void addIfNew(Sql sql, Gap gap) throws SQLException {
    if (!indexes(sql).contains(gap.lastIndex())) {
      add(sql, gap);
    }
  }

  private static void add(Sql sql, Gap gap) throws SQLException {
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
    lastFilled = null;
    return readIfWhole(lastIndex)
        .filter(gap -> connection.transact(sql -> lock(sql, gap)))
        .orElse(null);
  }

  private Optional<Gap> readIfWhole(long lastIndex) {
    return connection.transact(sql -> readIfWhole(sql, lastIndex));
  }

  private static Optional<Gap> readIfWhole(Sql sql, long lastIndex) throws SQLException {
    record Row(long checksum, byte[] meter) {}
    String query = "SELECT checksum, meter FROM ledgerview_gaps WHERE last_index = ?";
    return sql.query(query, row -> new Row(row.getLong(1), row.getBytes(2)), lastIndex).stream()
        .filter(row -> row.checksum() == GapCodec.checksum(row.meter()))
        .map(row -> GapCodec.decode(row.meter()))
        .findAny();
  }

  @Override
  public Span spanFrom(long number) {
    return connection.transact(
        sql -> {
          MeterRow meter = MeterRow.lock(sql);
          PeriodTables periods = new PeriodTables(sql);
          ClosedPeriod stored = periods.firstClosedFrom(number);
          if (stored != null) {
            boolean awaitsClock = new WitnessedRows(sql).read().isUndecidedBefore(stored.endMs());
            return new Span(stored.number(), stored.startMs(), stored.endMs(), awaitsClock);
          }
          OpenPeriod open = meter.state().open();
          long startMs = open == null ? Long.MAX_VALUE : open.startMs();
          return new Span(periods.closedCount() + 1, startMs, Long.MAX_VALUE);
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
          if (stored == null && period.number() > periods.closedCount()) {
            return false;
          }
          // A replay ends before a reset, and before a later gap that hides one.
          boolean reachesReset =
              period.number() > gap.firstNumber()
                  && new TimeTables(sql).hasResetIn(period.number());
          boolean fits =
              !reachesReset
                  && (stored == null
                      || (stored.period().startMs() == period.startMs()
                          && stored.period().endMs() == period.endMs()));
          if (stored != null
              && fits
              && !stored.withdrawn()
              && isBetter(gap, period, stored.period())) {
            PeriodUsage proved = usage.servedSince(new AdoptionTable(sql).servedSinceMs());
            periods.improve(
                proved,
                proved.period().equals(period) ? checksum : StoredPeriod.checksumOf(proved),
                stored.log());
            lastFilled = proved.period();
          }
          if (isLast || !fits) {
            forget(sql, gap.lastIndex());
          }
          return fits;
        });
  }

  /** The periods up to an adopted log's first entry stay incomplete, but may now reach that. */
  private static boolean isBetter(Gap gap, ClosedPeriod period, ClosedPeriod stored) {
    return period.complete()
        || (gap.meter().state().phase() == MeterState.Phase.RESUMED
            && gap.end() == null
            && period.missingMs() <= stored.missingMs()
            && period.lastIndex() <= stored.lastIndex());
  }

  @Override
  public TakeOver takeOver(Gap gap, PeriodStore.Stored meter) {
    return connection.transact(
        sql -> {
          if (!lock(sql, gap)) {
            return TakeOver.REFUSED;
          }
          MeterRow row = MeterRow.lock(sql);
          long index = meter.version().index();
          if (row.version().index() != index) {
            return TakeOver.NOT_NOW;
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
            MeterRow.write(sql, index, row.history(), state, row.lastEntryMs(), pages.checksum());
            sql.update("UPDATE ledgerview_meter SET writes = writes + 1");
          }
          forget(sql, gap.lastIndex());
          return fits ? TakeOver.DONE : TakeOver.REFUSED;
        });
  }

  @Override
  public void split(Gap later, @Nullable Gap earlier) {
    connection.update(
        sql -> {
          if (lock(sql, later)) {
            add(sql, later);
            if (earlier != null) {
              addIfNew(sql, earlier);
            }
          }
        });
  }

  @Override
  public @Nullable ClosedPeriod lastUncovered() {
    List<ClosedPeriod> periods = uncovered();
    return periods.isEmpty() ? null : periods.getLast();
  }

  @Override
  public void cover() {
    List<ClosedPeriod> periods = uncovered();
    if (!periods.isEmpty()) {
      connection.update(
          sql -> {
            RecoverablePeriods recoverable = new RecoverablePeriods(sql);
            Gap gap = recoverable.gapFrom(recoverable.firstLeadingToLast(periods));
            if (gap != null) {
              addIfNew(sql, gap);
            }
          });
    }
  }

  private List<ClosedPeriod> uncovered() {
    List<ClosedPeriod> periods =
        new ArrayList<>(connection.transact(sql -> new RecoverablePeriods(sql).all()));
    if (!periods.isEmpty()) {
      all().forEach(gap -> periods.removeIf(gap::covers));
    }
    return periods;
  }

  /** Reads one at a time, since each is large. */
  Stream<Gap> all() {
    return lastIndexes().stream().flatMap(lastIndex -> readIfWhole(lastIndex).stream());
  }

  @Override
  public void noteClosing(LogPosition entry) {
    for (long lastIndex : lastIndexes()) {
      connection.update(
          sql -> {
            MeterRow.lock(sql);
            Gap gap = readIfWhole(sql, lastIndex).orElse(null);
            if (gap != null && !gap.closedBy(entry).equals(gap)) {
              add(sql, gap.closedBy(entry));
            }
          });
    }
  }

  @Override
  public void forget(Gap gap) {
    connection.update(
        sql -> {
          if (lock(sql, gap)) {
            forget(sql, gap.lastIndex());
          }
        });
  }

  @Override
  public void shortenJump(long endMs, long passedMs) {
    connection.update(
        sql -> {
          MeterRow.lock(sql);
          new TimeTables(sql).shortenJump(endMs, passedMs);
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
  public void distrust(Gap gap, long openNumber, long resetToMs) {
    connection.update(
        sql -> {
          lock(sql, gap);
          if (!new TimeTables(sql).resetTimes().contains(resetToMs)) {
            new PeriodTables(sql).markClosedEarlyBetween(gap.firstNumber(), openNumber - 1);
          }
          forget(sql, gap.lastIndex());
        });
  }

  /** Returns whether the gap is still to be filled, and from where this mirror has got to. */
  private boolean lock(Sql sql, Gap gap) throws SQLException {
    MeterRow.lock(sql);
    TimeTables times = new TimeTables(sql);
    if (times.resetTimes().size() != gap.resets() && times.hasResetIn(gap.firstNumber())) {
      forget(sql, gap.lastIndex());
    }
    return indexes(sql).contains(gap.lastIndex()) && !hasLostLastFill(sql);
  }

  /** A pooler can hide a failover, and so the loss of the latest commits. */
  private boolean hasLostLastFill(Sql sql) throws SQLException {
    ClosedPeriod filled = lastFilled;
    if (filled == null) {
      return false;
    }
    StoredPeriod stored = new PeriodTables(sql).closed(filled.number());
    return stored != null
        && (stored.period().missingMs() > filled.missingMs()
            || (filled.complete() && !stored.period().complete()));
  }

  private static void forget(Sql sql, long lastIndex) throws SQLException {
    sql.update("DELETE FROM ledgerview_gaps WHERE last_index = ?", lastIndex);
  }
}

package quarry.meta.ledgerview.sql.periods;

import com.google.protobuf.ByteString;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quarry.meta.follow.History;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.ledgerview.billing.Gap;
import quarry.meta.ledgerview.billing.MeterState;
import quarry.meta.ledgerview.billing.OpenPeriod;
import quarry.meta.ledgerview.billing.PeriodStore;
import quarry.meta.ledgerview.sql.jdbc.Sql;

/** The periods with a gap whose sums can be worked back from the meter's present totals. */
public final class RecoverablePeriods {
  /** The periods that were open at a reset of the time. Early formats recorded only its marks. */
  private static final String RESETS =
      """
      SELECT period FROM ledgerview_time_resets WHERE to_ms > 0
      UNION SELECT period FROM ledgerview_periods WHERE repeated + closed_early > 0
      """;

  private final Sql sql;
  private final PeriodTables periods;

  public RecoverablePeriods(Sql sql) {
    this.sql = sql;
    this.periods = new PeriodTables(sql);
  }

  /** In the order of their closing. The meter has agreed with the cluster since each closed. */
  public List<ClosedPeriod> all() throws SQLException {
    List<StoredPeriod> incomplete = periods.incomplete();
    if (incomplete.isEmpty()) {
      return List.of();
    }
    NavigableSet<Long> resets = resets();
    long after = 0;
    if (periods.hasFormerLog()) {
      long adoptedIn =
          number("SELECT coalesce(max(period), 0) FROM ledgerview_adoptions WHERE adoption > 0");
      // Formats before 4 noted no adoption.
      after = adoptedIn == 0 ? Long.MAX_VALUE : adoptedIn;
    }
    long checked = number("SELECT coalesce(max(checked_periods), 0) FROM ledgerview_meter");
    long servedSinceMs = new AdoptionTable(sql).servedSinceMs();
    List<ClosedPeriod> found = new ArrayList<>();
    for (StoredPeriod stored : incomplete) {
      ClosedPeriod period = stored.period();
      if (period.number() > after
          && period.number() <= checked
          && period.missingMs() > 0
          && !stored.withdrawn()
          && !period.beginsBefore(servedSinceMs)
          && !mayShareGapWith(resets.floor(period.number()), period)) {
        found.add(period);
      }
    }
    return found;
  }

  /** Any period of a gap that held a reset may be misdated. */
  private boolean mayShareGapWith(@Nullable Long reset, ClosedPeriod period) throws SQLException {
    String between =
        "SELECT 1 FROM ledgerview_periods WHERE complete = 1 AND period > ? AND period < ? LIMIT 1";
    return reset != null && sql.query(between, _ -> 1, reset, period.number()).isEmpty();
  }

  /** Of some of {@link #all}, the first from which a replay reaches the last, before any reset. */
  public ClosedPeriod firstLeadingToLast(List<ClosedPeriod> some) throws SQLException {
    Long reset = resets().floor(some.getLast().number());
    return some.stream()
        .filter(period -> reset == null || period.number() >= reset)
        .findFirst()
        .orElseThrow();
  }

  private NavigableSet<Long> resets() throws SQLException {
    return new TreeSet<>(sql.query(RESETS, row -> row.getLong(1)));
  }

  private long number(String query) throws SQLException {
    return sql.query(query, row -> row.getLong(1)).getFirst();
  }

  /** A gap from one of them up to the meter, like a damaged meter's. Null if none can be made. */
  public @Nullable Gap gapFrom(ClosedPeriod first) throws SQLException {
    MeterRow row = MeterRow.lock(sql);
    MeterPages pages = new MeterPages();
    Map<Integer, ByteString> accounts = pages.read(sql);
    if (!row.isWhole(pages.checksum())
        || row.state().phase() != MeterState.Phase.MEASURING
        || !all().contains(first)) {
      return null;
    }
    // Should the next comparison find these totals wrong, the periods must fall with them.
    sql.update("UPDATE ledgerview_meter SET checked_periods = ?", first.number() - 1);

    StoredPeriod previous = periods.closed(first.number() - 1);
    long index =
        previous != null
                && previous.isExact()
                && !previous.period().beginsBefore(new AdoptionTable(sql).servedSinceMs())
            ? previous.period().lastIndex()
            : 0;
    boolean beginsThere = index > 0 || periods.beginsOnlyLog(first);
    OpenPeriod open = new OpenPeriod(first.startMs(), index + 1, first.startMs(), 0, beginsThere);
    PeriodStore.Stored lost =
        new PeriodStore.Stored(
            new PeriodStore.Version(0, index),
            new History(row.history().id(), 0),
            new MeterState(row.state().length(), MeterState.Phase.LOST, open),
            Long.MAX_VALUE,
            Map.of(),
            first.number() - 1,
            false);
    long lastIndex = row.version().index();
    return new Gap(
        lost,
        lastIndex,
        first.number(),
        new TimeTables(sql).resetTimes().size(),
        new Gap.End(lastIndex, row.history().hash(), accounts));
  }
}

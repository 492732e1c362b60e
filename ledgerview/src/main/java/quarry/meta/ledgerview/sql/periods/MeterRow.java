package quarry.meta.ledgerview.sql.periods;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.follow.History;
import quarry.meta.ledgerview.billing.MeterState;
import quarry.meta.ledgerview.billing.OpenPeriod;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.billing.PeriodStore;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.sql.views.Checksum;
import quarry.meta.ledgerview.sql.views.StoredGeneration;

/**
 * The one row of {@code ledgerview_meter}. Whoever writes the meter's pages or any period first
 * updates this row, which locks it.
 *
 * @param published null until the first commit
 * @param lastEntryMs the open period's time, or the last entry's if that is earlier
 * @param checksum of the position, the state and every page
 */
public record MeterRow(
    PeriodStore.Version version,
    History history,
    MeterState state,
    @Nullable Generation published,
    @Nullable String problem,
    long lastEntryMs,
    long checksum) {

  public static @Nullable MeterRow read(Sql sql) throws SQLException {
    return sql.query("SELECT * FROM ledgerview_meter", MeterRow::of).stream()
        .findAny()
        .orElse(null);
  }

  public static void create(Sql sql, MeterState.Phase phase) throws SQLException {
    sql.update("INSERT INTO ledgerview_meter (one, period_ms, phase) VALUES (1, 0, '')");
    write(sql, 0, History.UNKNOWN, new MeterState(PeriodLength.DAY, phase, null), 0, 0);
  }

  public static MeterRow lock(Sql sql) throws SQLException {
    return sql
        .query("UPDATE ledgerview_meter SET writes = writes RETURNING *", MeterRow::of)
        .stream()
        .findAny()
        .orElseThrow(() -> new IllegalStateException("the meter's row has been deleted"));
  }

  /** Compares the version, and counts a write. */
  public static boolean claim(Sql sql, PeriodStore.Version expected) throws SQLException {
    String update =
        "UPDATE ledgerview_meter SET writes = writes + 1 WHERE writes = ? AND applied_index = ?";
    return sql.update(update, expected.writes(), expected.index()) == 1;
  }

  /** The caller must hold the lock. */
  public static void write(
      Sql sql, long index, History history, MeterState state, long lastEntryMs, long pagesChecksum)
      throws SQLException {
    OpenPeriod open = state.open();
    long entryMs = open == null ? 0 : Math.min(lastEntryMs, open.timeMs());
    sql.update(
        """
        UPDATE ledgerview_meter SET applied_index = ?, history_id = ?, log_hash = ?, period_ms = ?,
          phase = ?, checksum = ?, start_ms = ?, first_index = ?, time_ms = ?, missing_ms = ?,
          complete = ?, last_entry_ms = ?
        """,
        index,
        history.id(),
        history.hash(),
        state.length().millis(),
        state.phase().name(),
        withLastEntry(checksum(index, state, pagesChecksum), history, entryMs).value(),
        open == null ? null : open.startMs(),
        open == null ? null : open.firstIndex(),
        open == null ? null : open.timeMs(),
        open == null ? null : open.missingMs(),
        open == null ? null : open.complete() ? 1 : 0,
        open == null || entryMs == open.timeMs() ? null : entryMs);
  }

  public ViewState view(long nowMs) {
    return new ViewState(published, null, false, false, Set.of(), problem, nowMs);
  }

  public boolean isWhole(long pagesChecksum) {
    Checksum sum = checksum(version.index(), state, pagesChecksum);
    return (Checksum.isOutdated(checksum) ? sum : withLastEntry(sum, history, lastEntryMs))
        .matches(checksum);
  }

  /** What format 5 adds to the sum. {@link Evidence} has the other columns that bills depend on. */
  private static Checksum withLastEntry(Checksum sum, History history, long lastEntryMs) {
    sum.add(new ViewRow(List.of("last entry"), List.of(history.hash(), lastEntryMs)));
    return sum;
  }

  private static Checksum checksum(long index, MeterState state, long pagesChecksum) {
    Checksum sum = new Checksum(index);
    sum.add(new ViewRow(List.of(state.phase().name()), List.of(1L, pagesChecksum)));
    OpenPeriod open = state.open();
    if (open != null) {
      sum.add(
          new ViewRow(
              List.of(open.complete()),
              List.of(open.startMs(), open.firstIndex(), open.timeMs(), open.missingMs())));
    }
    return sum;
  }

  /** A name that is damaged is left for the checksum to show. */
  private static MeterState.Phase phaseOf(String name) {
    return Stream.of(MeterState.Phase.values())
        .filter(phase -> phase.name().equals(name))
        .findAny()
        .orElse(MeterState.Phase.LOST);
  }

  /** Format 2 lacks the column. */
  private static long lastEntryMs(ResultSet row) throws SQLException {
    String column = "last_entry_ms";
    boolean isKept = Sql.columns(row).contains(column) && row.getObject(column) != null;
    return row.getLong(isKept ? column : "time_ms");
  }

  private static MeterRow of(ResultSet row) throws SQLException {
    long index = row.getLong("applied_index");
    History history = new History(row.getLong("history_id"), row.getLong("log_hash"));
    OpenPeriod open =
        row.getObject("start_ms") == null
            ? null
            : new OpenPeriod(
                row.getLong("start_ms"),
                row.getLong("first_index"),
                row.getLong("time_ms"),
                row.getLong("missing_ms"),
                row.getLong("complete") == 1);
    return new MeterRow(
        new PeriodStore.Version(row.getLong("writes"), index),
        history,
        new MeterState(
            new PeriodLength(row.getLong("period_ms")), phaseOf(row.getString("phase")), open),
        row.getObject("committed_at_ms") == null
            ? null
            : new Generation(1, true, "", index, history, null, StoredGeneration.freshness(row)),
        row.getString("problem"),
        lastEntryMs(row),
        row.getLong("checksum"));
  }
}

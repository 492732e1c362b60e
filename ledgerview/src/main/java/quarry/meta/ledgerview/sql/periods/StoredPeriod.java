package quarry.meta.ledgerview.sql.periods;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.ledgerview.billing.PeriodUsage;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.sql.views.Checksum;

/**
 * A closed period, as {@code ledgerview_periods} has it.
 *
 * @param clusterId of the cluster that its indexes belong to
 * @param closedEarly whether the log's time may have been wrong in it
 * @param provisional whether it follows a step of the clocks that nobody has confirmed yet
 * @param unconfirmed whether no mirror's clock has confirmed all of its time
 * @param checksum of the period, its log and its rows
 * @param marksFit whether {@code closed_early} and {@code repeated} are as a mirror left them
 * @param withdrawn see {@link DamagedPeriods}
 */
public record StoredPeriod(
    ClosedPeriod period,
    String clusterId,
    boolean closedEarly,
    boolean provisional,
    boolean unconfirmed,
    long checksum,
    boolean marksFit,
    boolean withdrawn) {

  /** What SQL readers see as {@code complete}. */
  public boolean isExact() {
    return flaws().isEmpty();
  }

  /** By what the database knows. */
  public Set<Exactness.Flaw> flaws() {
    return Exactness.flaws(this, List.of());
  }

  /** Whether these are the rows that it was closed with. */
  public boolean matches(PeriodUsage usage) {
    return wasClosedWith(usage, clusterId);
  }

  /** Whether it was withdrawn, and these are the rows that it was complete with. */
  public boolean isWholeAgain(PeriodUsage usage) {
    return withdrawn
        && matches(new PeriodUsage(period.completed(), usage.rows(), usage.ownerRows()));
  }

  public AdoptionTable.Log log() {
    return new AdoptionTable.Log(clusterId, period.historyId());
  }

  boolean wasClosedWith(PeriodUsage usage, String cluster) {
    Checksum sum = sumOf(usage);
    long expected =
        Checksum.isOutdated(checksum)
            ? sum.outdatedValue()
            : withLog(sum.value(), new AdoptionTable.Log(cluster, usage.period().historyId()));
    // An outdated checksum misses a flipped sign.
    return marksFit
        && checksum == expected
        && Stream.concat(usage.rows().stream(), usage.ownerRows().stream())
            .allMatch(
                row ->
                    row.values().getFirst() instanceof Number amount && amount.doubleValue() >= 0);
  }

  /** Makes the stored checksum from {@link #checksumOf}. */
  static long withLog(long checksum, AdoptionTable.Log log) {
    Checksum change = new Checksum(0);
    change.add(new ViewRow(List.of(log.clusterId()), List.of(1L, log.historyId())));
    return change.addedTo(checksum);
  }

  /** Of all but the log, which {@link PeriodTables} adds. */
  public static long checksumOf(PeriodUsage usage) {
    return sumOf(usage).value();
  }

  private static Checksum sumOf(PeriodUsage usage) {
    ClosedPeriod period = usage.period();
    Checksum sum = new Checksum(period.lastIndex());
    sum.add(header(period, period.complete(), 1));
    for (ViewRow row : usage.rows()) {
      // With a count, so that a row of no bytes matters too.
      sum.add(new ViewRow(row.key(), List.of(1L, row.values().getFirst())));
    }
    usage.ownerRows().forEach(sum::add);
    return sum;
  }

  /** Needs no rows, and goes on showing any damage to them. */
  long checksumIfIncomplete() {
    Checksum change = new Checksum(0);
    change.add(header(period, period.complete(), -1));
    change.add(header(period, false, 1));
    return change.addedTo(checksum);
  }

  private static ViewRow header(ClosedPeriod period, boolean complete, long sign) {
    return new ViewRow(
        List.of(complete),
        Stream.of(period.startMs(), period.endMs(), period.firstIndex(), period.missingMs())
            .<Object>map(number -> sign * number)
            .toList());
  }

  public static StoredPeriod read(ResultSet row, boolean checksumsMarks) throws SQLException {
    long marks =
        row.getLong("checksum") + row.getLong("closed_early") + 2 * row.getLong("repeated");
    return new StoredPeriod(
        new ClosedPeriod(
            row.getLong("period"),
            row.getLong("start_ms"),
            row.getLong("end_ms"),
            row.getLong("first_index"),
            row.getLong("last_index"),
            row.getLong("missing_ms"),
            row.getLong("complete") == 1,
            row.getLong("history_id")),
        row.getString("cluster_id"),
        row.getLong("closed_early") == 1,
        row.getLong("provisional") == 1,
        row.getLong("unconfirmed") == 1,
        row.getLong("checksum"),
        !checksumsMarks
            || row.getObject("marks_checksum") == null
            || row.getLong("marks_checksum") == marks,
        row.getLong("is_withdrawn") == 1);
  }
}

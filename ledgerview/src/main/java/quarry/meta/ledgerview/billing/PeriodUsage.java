package quarry.meta.ledgerview.billing;

import java.util.List;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.Column;
import quarry.meta.ledgerview.view.Table;

/** A closed period with its {@link #ROWS} and its {@link #OWNER_ROWS}, each in key order. */
public record PeriodUsage(ClosedPeriod period, List<ViewRow> rows, List<ViewRow> ownerRows) {
  /** The name under which SQL readers find periods, and their progress. */
  public static final String VIEW = "usage_periods";

  public static final Table ROWS =
      new Table(
          "period_rows",
          Table.Kind.TOTALS,
          new BucketUsage().table().key(),
          List.of(new Column("byte_ms", Column.Type.SUM)));

  public static final String OWNER_VIEW = "owner_usage_periods";

  /** The part of a row that accrued while its bucket had this owner. No amount is 0. */
  public static final Table OWNER_ROWS =
      new Table(
          "period_owners",
          Table.Kind.TOTALS,
          List.of(Column.text("bucket"), Column.text("storage_class"), Column.text("owner")),
          ROWS.values());

  /** Of both kinds. */
  public int rowCount() {
    return rows.size() + ownerRows.size();
  }

  /** As if none of its time had been measured. */
  PeriodUsage unmeasured() {
    return new PeriodUsage(
        period.incomplete(period.endMs() - period.startMs()), List.of(), List.of());
  }

  /** The same amounts, but incomplete if the period {@link ClosedPeriod#beginsBefore} this time. */
  public PeriodUsage servedSince(long timeMs) {
    if (!period.beginsBefore(timeMs)) {
      return this;
    }
    return new PeriodUsage(period.incomplete(period.missingMs()), rows, ownerRows);
  }
}

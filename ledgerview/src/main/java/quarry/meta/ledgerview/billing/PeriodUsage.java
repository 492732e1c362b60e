package quarry.meta.ledgerview.billing;

import java.util.List;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.Column;
import quarry.meta.ledgerview.view.Table;

/** A closed period with its rows, which are those of {@link #ROWS} in key order. */
public record PeriodUsage(ClosedPeriod period, List<ViewRow> rows) {
  /** The name under which SQL readers find periods, and their progress. */
  public static final String VIEW = "usage_periods";

  public static final Table ROWS =
      new Table(
          "period_rows",
          Table.Kind.TOTALS,
          new BucketUsage().table().key(),
          List.of(new Column("byte_ms", Column.Type.SUM)));
}

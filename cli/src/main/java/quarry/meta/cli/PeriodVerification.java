package quarry.meta.cli;

import java.io.IOException;
import java.time.Instant;
import java.time.YearMonth;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quarry.meta.archive.Archive;
import quarry.meta.ledgerview.audit.MonthCoverage;
import quarry.meta.ledgerview.audit.PeriodVerifier;
import quarry.meta.ledgerview.audit.Verifier;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.ledgerview.billing.PeriodUsage;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.periods.StoredPeriod;
import quarry.meta.remote.Location;

/** The part of {@code ledgerview verify} that recomputes closed periods from an archive. */
final class PeriodVerification {
  @Option(
      names = "--archive",
      required = true,
      paramLabel = "FOLDER|S3_URL",
      description =
          "Instead, recompute the closed periods that this archive holds. No cluster is needed.")
  private Location location;

  @Option(
      names = "--month",
      paramLabel = "YYYY-MM",
      converter = MonthConverter.class,
      description = "With --archive: every closed period of this month.")
  private @Nullable YearMonth month;

  @Option(
      names = "--period",
      paramLabel = "TIME",
      converter = PastOptions.TimeConverter.class,
      description =
          "With --archive: the period that holds this time, such as 2027-01-06T00:00:00Z.")
  private @Nullable Instant time;

  /** Receives each finding as a record for JSON, and as text. */
  interface Printer {
    void print(Object result, String text);
  }

  record WrongPeriod(long startMs, long endMs, boolean complete, Object problem) {}

  record Report(
      long periods, long rows, long differences, long damaged, long unchecked, long uncoveredMs) {}

  /** Returns whether the periods that were asked for are all as the archive has them. */
  boolean run(DatabaseSnapshot snapshot, Printer printer) throws IOException {
    boolean chosen = month != null || time != null;
    long periods = 0;
    long rows = 0;
    long differences = 0;
    long damaged = 0;
    long unchecked = 0;
    try (PeriodVerifier verifier =
        new PeriodVerifier(Archive.open(location), snapshot.periods().clockChecks())) {
      List<StoredPeriod> all = choose(snapshot);
      for (StoredPeriod stored : all) {
        PeriodUsage own = snapshot.periods().rows(stored.period());
        PeriodVerifier.Outcome outcome = verifier.verify(snapshot.periods(), stored, own);
        String why = outcome.unchecked();
        if (why == null && outcome.agrees() && verifier.leavesTimeUnproved(stored, all)) {
          // It agrees only with a log whose times were wrong.
          why = PeriodVerifier.CLOSED_EARLY;
        }
        if (why != null) {
          unchecked++;
          if (chosen) {
            report(printer, stored, why, "not checked: " + why);
          }
          continue;
        }
        periods++;
        rows += own.rowCount();
        differences += outcome.differences().size();
        for (Verifier.Difference difference : outcome.differences()) {
          boolean isOfOwner = difference.table().equals(PeriodUsage.OWNER_ROWS);
          WrongRow row =
              WrongRow.of(isOfOwner ? PeriodUsage.OWNER_VIEW : PeriodUsage.VIEW, difference);
          report(printer, stored, row, row.describe());
        }
        if (outcome.damage() != null) {
          damaged++;
          report(printer, stored, outcome.damage(), outcome.damage());
        }
      }
    }
    long uncoveredMs = month == null ? 0 : MonthCoverage.deletedMs(snapshot, month);
    printer.print(
        new Report(periods, rows, differences, damaged, unchecked, uncoveredMs),
        "Recomputed %,d periods with %,d rows. %s.%s%s"
            .formatted(
                periods,
                rows,
                differences == 0
                    ? "No row differs"
                    : "Rows that differ: %,d".formatted(differences),
                unchecked == 0
                    ? ""
                    : " Periods that the archive does not hold or cannot date: %,d."
                        .formatted(unchecked),
                uncoveredMs == 0
                    ? ""
                    : " No period covers %,d s of the month.".formatted(uncoveredMs / 1000)));
    return periods > 0
        && differences == 0
        && damaged == 0
        && uncoveredMs == 0
        && !(chosen && unchecked > 0);
  }

  private List<StoredPeriod> choose(DatabaseSnapshot snapshot) {
    long fromMs = Long.MIN_VALUE;
    long toMs = Long.MAX_VALUE;
    if (month != null && time != null) {
      throw new IllegalArgumentException("give either --month or --period");
    } else if (month != null) {
      fromMs = MonthCoverage.startMs(month);
      toMs = MonthCoverage.startMs(month.plusMonths(1));
    } else if (time != null) {
      fromMs = time.toEpochMilli();
      toMs = fromMs + 1;
    }
    List<StoredPeriod> periods = snapshot.periods().between(fromMs, toMs);
    if (periods.isEmpty()) {
      throw new IllegalStateException("no such period is closed; see `ledgerview status`");
    }
    return periods;
  }

  private static void report(Printer printer, StoredPeriod stored, Object problem, String text) {
    ClosedPeriod period = stored.period();
    printer.print(
        new WrongPeriod(period.startMs(), period.endMs(), stored.isExact(), problem),
        "%s%s: %s".formatted(period.span(), stored.isExact() ? "" : " (incomplete)", text));
  }
}

package quarry.meta.ledgerview.audit;

import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.ledgerview.billing.MeterState;
import quarry.meta.ledgerview.billing.OpenPeriod;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.periods.Exactness;
import quarry.meta.ledgerview.sql.periods.StoredPeriod;

/**
 * The closed periods that a month's bill is made from, and what is wrong with them.
 *
 * @param periods in order of time, with no overlap
 * @param openFromMs where the part of the month begins that is not closed yet; its end if none
 * @param flaws each reason why the closed part is not exact
 */
public record MonthCoverage(
    YearMonth month, List<StoredPeriod> periods, long openFromMs, List<String> flaws) {
  /** How far the clock of whoever bills may be behind. */
  private static final Duration CLOCK_SLACK = Duration.ofMinutes(1);

  public static MonthCoverage read(DatabaseSnapshot snapshot, YearMonth month) {
    long fromMs = startMs(month);
    long toMs = startMs(month.plusMonths(1));
    List<StoredPeriod> stored = snapshot.periods().between(fromMs, toMs);
    MeterState meter = snapshot.meter();
    OpenPeriod open = meter == null ? null : meter.open();
    long openFromMs = open == null ? fromMs : Math.clamp(open.startMs(), fromMs, toMs);
    List<StoredPeriod> chosen =
        withoutOverlap(
            stored.stream()
                .filter(p -> p.period().startMs() >= fromMs && p.period().endMs() <= openFromMs));

    List<String> flaws = new ArrayList<>();
    for (Exactness.Flaw flaw : Exactness.Flaw.values()) {
      // Bill refuses a damaged period whatever the caller allows.
      if (flaw != Exactness.Flaw.DAMAGED) {
        name(flaws, flaw.description(), chosen, p -> p.flaws().contains(flaw));
      }
    }
    name(
        flaws,
        "partly in another month, and left out",
        stored,
        p -> p.period().startMs() < fromMs || p.period().endMs() > toMs);
    long logStartMs = logStartMs(stored, chosen, open, toMs);
    boolean beganLater = logStartMs > fromMs && (chosen.isEmpty() || hasEarliest(snapshot, stored));
    long uncoveredMs = openFromMs - (beganLater ? logStartMs : fromMs);
    for (StoredPeriod each : chosen) {
      uncoveredMs -= each.period().endMs() - each.period().startMs();
    }
    if (uncoveredMs > 0) {
      flaws.add("no period covers %,d s of the month".formatted(uncoveredMs / 1000));
    }
    return new MonthCoverage(month, chosen, openFromMs, flaws);
  }

  /**
   * How much of a month was closed and has no period now, as after a deletion. The time before the
   * database's earliest period was never closed.
   */
  public static long deletedMs(DatabaseSnapshot snapshot, YearMonth month) {
    long fromMs = startMs(month);
    long openFromMs = read(snapshot, month).openFromMs();
    List<StoredPeriod> stored = snapshot.periods().between(fromMs, openFromMs);
    List<ClosedPeriod> periods =
        stored.stream()
            .map(StoredPeriod::period)
            .sorted(Comparator.comparingLong(ClosedPeriod::startMs))
            .toList();
    long startMs = periods.isEmpty() ? fromMs : periods.getFirst().startMs();
    long reachedMs = startMs > fromMs && hasEarliest(snapshot, stored) ? startMs : fromMs;
    long deletedMs = 0;
    for (ClosedPeriod period : periods) {
      deletedMs += Math.max(0, period.startMs() - reachedMs);
      reachedMs = Math.max(reachedMs, period.endMs());
    }
    return deletedMs + Math.max(0, openFromMs - reachedMs);
  }

  public static long startMs(YearMonth month) {
    return month.atDay(1).atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
  }

  /** The same with a flaw for periods that have not ended by a clock which is not the cluster's. */
  public MonthCoverage at(Instant now) {
    List<String> all = new ArrayList<>(flaws);
    long latestMs = now.plus(CLOCK_SLACK).toEpochMilli();
    name(all, "in the future by this machine's clock", periods, p -> p.period().endMs() > latestMs);
    return new MonthCoverage(month, periods, openFromMs, all);
  }

  public long monthMs() {
    return startMs(month.plusMonths(1)) - startMs(month);
  }

  public boolean isOpen() {
    return openFromMs < startMs(month.plusMonths(1));
  }

  /**
   * After the log's time was set back, some time has two periods. The better measured one wins, and
   * one that was measured at its true time is better than any that closed early.
   */
  private static List<StoredPeriod> withoutOverlap(Stream<StoredPeriod> candidates) {
    NavigableMap<Long, StoredPeriod> byStart = new TreeMap<>();
    candidates
        .sorted(
            Comparator.comparing((StoredPeriod p) -> !p.isExact())
                .thenComparing(StoredPeriod::closedEarly)
                .thenComparingLong(p -> p.period().missingMs()))
        .forEachOrdered(
            each -> {
              Map.Entry<Long, StoredPeriod> before = byStart.lowerEntry(each.period().endMs());
              if (before == null || before.getValue().period().endMs() <= each.period().startMs()) {
                byStart.put(each.period().startMs(), each);
              }
            });
    return List.copyOf(byStart.values());
  }

  /**
   * Whether the database never closed any time before these periods, of which there must be some.
   * Period 1 does not show that, since a reset can go back before it. But earlier time would have
   * led up to them, and a period of it that was deleted leaves a number missing.
   */
  private static boolean hasEarliest(DatabaseSnapshot snapshot, List<StoredPeriod> stored) {
    ClosedPeriod earliest =
        stored.stream()
            .map(StoredPeriod::period)
            .min(
                Comparator.comparingLong(ClosedPeriod::startMs).thenComparingLong(p -> -p.number()))
            .orElseThrow();
    long number = earliest.number();
    boolean hasAllNumbers =
        number == 1
            || snapshot.periods().between(earliest.startMs(), Long.MAX_VALUE).stream()
                    .filter(p -> p.period().number() <= number)
                    .count()
                == number;
    return hasAllNumbers
        && snapshot.periods().between(Long.MIN_VALUE, earliest.startMs()).isEmpty();
  }

  /** If the log began in this month, a time before which nothing was stored. */
  private static long logStartMs(
      List<StoredPeriod> stored, List<StoredPeriod> chosen, @Nullable OpenPeriod open, long toMs) {
    if (!chosen.isEmpty()) {
      // A repeat may stand in for the log's first period.
      ClosedPeriod first = stored.getFirst().period();
      long startMs = chosen.getFirst().period().startMs();
      boolean isFirst = first.firstIndex() == 1 && first.complete() && startMs <= first.startMs();
      return isFirst ? startMs : Long.MIN_VALUE;
    }
    boolean isFirst = open != null && open.firstIndex() == 1 && open.complete();
    return open != null && isFirst && open.startMs() < toMs ? open.startMs() : Long.MIN_VALUE;
  }

  private static void name(
      List<String> flaws, String flaw, List<StoredPeriod> periods, Predicate<StoredPeriod> has) {
    List<StoredPeriod> flawed = periods.stream().filter(has).toList();
    if (flawed.size() == 1) {
      flaws.add("the period from %s is %s".formatted(flawed.getFirst().period().span(), flaw));
    } else if (!flawed.isEmpty()) {
      flaws.add(
          "%,d periods are %s, the first from %s"
              .formatted(flawed.size(), flaw, flawed.getFirst().period().span()));
    }
  }
}

package quarry.meta.faults.check;

import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Event.Dispute.Finding;
import quarry.meta.faults.history.Period;

/**
 * A bill has every period that was closed when it began, and equals the log unless it says that it
 * is incomplete. {@code verify --archive} faults only incomplete periods, and gives their true
 * sums. A mirror on an old copy of the database closes periods as exact as any.
 */
final class ExactBills extends Checker {
  private final List<Event.Periods> reads = new ArrayList<>();
  private final List<Event> claims = new ArrayList<>();

  ExactBills(Facts facts) {
    super("bills", facts);
  }

  @Override
  boolean applies() {
    return Stream.of(Event.Bill.class, Event.Dispute.class, Event.ClosedAgain.class)
        .anyMatch(facts::hasAny);
  }

  @Override
  void see(Event event) {
    switch (event) {
      case Event.Periods read -> reads.add(read);
      case Event.Bill _, Event.Dispute _, Event.ClosedAgain _ -> claims.add(event);
      default -> {}
    }
  }

  @Override
  void finish() {
    Holdings holdings = new Holdings(facts.log);
    for (Event claim : claims) {
      switch (claim) {
        case Event.Bill bill -> check(bill, holdings);
        case Event.Dispute dispute -> dispute.findings().forEach(each -> check(each, holdings));
        case Event.ClosedAgain again -> again.periods().forEach(each -> check(each, holdings));
        default -> throw new IllegalStateException("not a claim: " + claim);
      }
    }
  }

  private void check(Event.Bill bill, Holdings holdings) {
    long monthEndMs =
        Instant.ofEpochMilli(bill.fromMs()).atZone(ZoneOffset.UTC).plusMonths(1).toEpochSecond()
            * 1000;
    Map<String, BigInteger> least = stored(bill.fromMs(), monthEndMs, bill.call().startUs());
    require(isWithin(least, bill.byteMs()), "the periods had had %s: %s", least, bill);
    // A period that was incomplete for the bill may have been filled since.
    Map<String, BigInteger> most = stored(bill.fromMs(), bill.untilMs(), Long.MAX_VALUE);
    require(isWithin(bill.byteMs(), most), "the periods have only %s: %s", most, bill);
    Map<String, BigInteger> owed = holdings.between(bill.fromMs(), bill.untilMs());
    require(fits(bill.byteMs(), bill.exact(), owed), "the log gives %s: %s", owed, bill);
  }

  private void check(Finding finding, Holdings holdings) {
    String account = finding.account();
    require(!finding.complete() && account != null, "the archive disputes %s", finding);
    if (account != null && finding.byteMs() != null) {
      BigInteger owed =
          holdings
              .between(finding.startMs(), finding.endMs())
              .getOrDefault(account, BigInteger.ZERO);
      require(owed.equals(finding.byteMs()), "the log gives %s: %s", owed, finding);
    }
  }

  private void check(Period period, Holdings holdings) {
    Map<String, BigInteger> owed = holdings.between(period.startMs(), period.endMs());
    require(
        fits(period.byteMs(), period.complete(), owed),
        "the log gives %s, and an old copy went on to %s",
        owed,
        period);
  }

  /** The sums of the periods in a span, as they were last read before a time. */
  private Map<String, BigInteger> stored(long fromMs, long untilMs, long beforeUs) {
    Map<Long, Period> byStart = new HashMap<>();
    reads.stream()
        .filter(read -> read.call().endUs() < beforeUs)
        .flatMap(read -> read.periods().stream())
        .filter(period -> period.startMs() >= fromMs && period.endMs() <= untilMs)
        .forEach(period -> byStart.put(period.startMs(), period));
    Map<String, BigInteger> sums = new TreeMap<>();
    for (Period period : byStart.values()) {
      period.byteMs().forEach((account, sum) -> sums.merge(account, sum, BigInteger::add));
    }
    return sums;
  }

  private static boolean fits(
      Map<String, BigInteger> charged, boolean exact, Map<String, BigInteger> owed) {
    return isWithin(charged, owed) && (!exact || isWithin(owed, charged));
  }

  private static boolean isWithin(Map<String, BigInteger> sums, Map<String, BigInteger> limits) {
    return sums.entrySet().stream()
        .allMatch(
            sum ->
                sum.getValue().compareTo(limits.getOrDefault(sum.getKey(), BigInteger.ZERO)) <= 0);
  }
}

package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.time.YearMonth;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.ledgerview.FakeCluster.Op;
import quarry.meta.ledgerview.audit.Bill;
import quarry.meta.ledgerview.audit.MonthCoverage;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.view.BucketUsage;

/** Months of daily periods. The fake cluster's time starts with January 2027. */
class BillTest extends OnEachEngine {
  private static final YearMonth JANUARY = YearMonth.of(2027, 1);
  private static final long TERABYTE = 1000 * Bill.GIGABYTE;

  @Test
  void aMonthIsItsPeriodsSumAndItsNamesStayText() throws Exception {
    onDay(1, new Op("007", "k", 31 * TERABYTE, ""), new Op("logs", "k", 1, "GLACIER"));
    onDay(2, new Op("007", "k", -1, ""));
    onDay(59);
    settle(PeriodLength.DAY);

    assertThat(bill(JANUARY).toCsv())
        .isEqualTo(
            """
            month,bucket,storage_class,gb_months,byte_ms,complete\r
            2027-01,"'007","STANDARD",1000.000000000,2678400000000000000000,1\r
            2027-01,"logs","GLACIER",0.000000001,2592000000,1\r
            """);
    assertThat(bill(JANUARY.plusMonths(1)).lines())
        .containsExactly(
            new Bill.Line("", "logs", "GLACIER", BigInteger.valueOf(28 * 86_400_000L)));
    assertThat(bill(JANUARY.plusMonths(2)).coverage().isOpen()).isTrue();
    assertThat(bill(JANUARY.minusMonths(1)).coverage().flaws())
        .containsExactly("no period covers 2,678,400 s of the month");
  }

  @Test
  void aMonthThatIsNotOverIsOpenAndOtherwiseExact() throws Exception {
    onDay(3, Op.put("k", 1));
    settle(PeriodLength.DAY);
    assertThat(bill(JANUARY).coverage().flaws()).isEmpty();
    onDay(5);
    settle(PeriodLength.DAY);

    Bill bill = bill(JANUARY);
    assertThat(bill.isComplete()).isFalse();
    assertThat(bill.coverage().openFromMs()).isEqualTo(FakeCluster.START_MS + 5 * 86_400_000L);
    assertThat(bill.coverage().flaws()).isEmpty();
    assertThat(bill.byteMs()).isEqualTo(2 * 86_400_000L);
  }

  @Test
  void aMeterThatBeganLateSaysWhatItMissed() throws Exception {
    onDay(0, Op.put("k", 1));
    cluster.compact();
    MirrorProcess mirror = start(PeriodLength.DAY);
    rig.pollUnchecked(100, mirror);
    onDay(2);
    onDay(31);
    rig.settlePeriods(mirror);

    assertThat(bill(JANUARY).coverage().flaws())
        .containsExactly(
            "the period from 2027-01-03T00:00:00Z to 2027-01-04T00:00:00Z is incomplete",
            "no period covers 172,800 s of the month");
  }

  @Test
  void aPeriodAcrossTheMonthsEndIsNotDivided() throws Exception {
    onDay(0, Op.put("k", 1));
    onDay(40);
    settle(new PeriodLength(7 * 86_400_000L));

    assertThat(bill(JANUARY).coverage().flaws().getFirst()).contains("partly in another month");
  }

  @Test
  void afterAResetMonthsAreBilledFromTheTimeThatReallyPassed() throws Exception {
    rig.stopCheckingPeriods();
    onDay(0, Op.put("k", 1));
    onDay(70);
    onDay(20, Op.put("k", 5));
    settle(PeriodLength.DAY);
    assertThat(bill(JANUARY.plusMonths(1)).coverage().isOpen()).isTrue();
    onDay(59);
    settle(PeriodLength.DAY);

    assertThat(bill(JANUARY).coverage().flaws())
        .containsExactly(
            "the period from 2027-01-21T00:00:00Z to 2027-01-22T00:00:00Z is incomplete",
            "20 periods are closed early by a wrong clock, the first from 2027-01-01T00:00:00Z to"
                + " 2027-01-02T00:00:00Z");
    assertThat(bill(JANUARY).byteMs()).isEqualTo((20 + 5 * 11) * 86_400_000L);
    Bill february = bill(JANUARY.plusMonths(1));
    assertThat(february.isComplete()).isTrue();
    assertThat(february.byteMs()).isEqualTo(5 * 28 * 86_400_000L);
  }

  @Test
  void aRepeatOfTheLogsFirstPeriodLeavesNoTimeUncovered() throws Exception {
    rig.stopCheckingPeriods();
    onDay(20, Op.put("k", 1));
    onDay(40);
    onDay(20);
    onDay(31);
    settle(PeriodLength.DAY);

    assertThat(bill(JANUARY).coverage().flaws()).singleElement().asString().contains("incomplete");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE ledgerview_period_rows SET byte_ms = byte_ms + 1 WHERE period = 2",
        "UPDATE ledgerview_period_rows SET bucket = 'other' WHERE period = 2",
        "DELETE FROM ledgerview_period_rows WHERE period = 2",
        "UPDATE ledgerview_periods SET complete = 0 WHERE period = 2",
        "UPDATE ledgerview_periods SET repeated = 1 WHERE period = 2"
      })
  void anEditedPeriodIsNotBilled(String edit) throws Exception {
    onDay(0, Op.put("k", 1));
    onDay(31);
    settle(PeriodLength.DAY);
    rig.stopConcurrentReader();
    Engine.execute(rig.url, edit);

    assertThatThrownBy(() -> bill(JANUARY)).hasMessageContainingAll("2027-01-02T", "checksum");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9, 31})
  void aDeletedPeriodIsMissed(int number) throws Exception {
    onDay(0, Op.put("k", 1));
    onDay(33);
    settle(PeriodLength.DAY);
    rig.stopConcurrentReader();
    Engine.execute(rig.url, "DELETE FROM ledgerview_periods WHERE period = " + number);

    assertThat(deletedMs(JANUARY)).isEqualTo(86_400_000L);
    assertThat(deletedMs(JANUARY.plusMonths(1))).isZero();
  }

  @Test
  void noPeriodIsMissedAfterALateStartOrAResetOrAcrossAMonthsEnd() throws Exception {
    rig.stopCheckingPeriods();
    onDay(16, Op.put("k", 1));
    onDay(70);
    onDay(24, Op.put("k", 5));
    onDay(45);
    settle(new PeriodLength(7 * 86_400_000L));

    assertThat(List.of(0, 1, 2)).allMatch(months -> deletedMs(JANUARY.plusMonths(months)) == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 35})
  void noPeriodIsMissedAfterAFirstClockThatWasAhead(int firstDay) throws Exception {
    startAheadAndResetToDay20(firstDay);

    assertThat(deletedMs(JANUARY)).isZero();
    assertThat(deletedMs(JANUARY.plusMonths(1))).isZero();
    assertThat(bill(JANUARY.plusMonths(1)).isComplete()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"25, 20, 20, 0", "35, 20, 20, 0", "35, 31, 31, 1", "35, 20, 34, 1"})
  void aMonthsEarliestPeriodsAreMissedAfterAFirstClockThatWasAhead(
      int firstDay, int fromDay, int toDay, int months) throws Exception {
    startAheadAndResetToDay20(firstDay);
    deleteDays(fromDay, toDay);

    YearMonth month = JANUARY.plusMonths(months);
    assertThat(bill(month).coverage().flaws()).anyMatch(flaw -> flaw.contains("no period covers"));
    assertThat(deletedMs(month)).isPositive();
  }

  @Test
  void aFirstMonthIsWholeWhateverIsDeletedFromTheNext() throws Exception {
    onDay(16, Op.put("k", 1));
    onDay(40);
    settle(PeriodLength.DAY);
    deleteDays(31, 33);

    assertThat(deletedMs(JANUARY)).isZero();
    assertThat(bill(JANUARY).isComplete()).isTrue();
  }

  private void startAheadAndResetToDay20(int firstDay) throws Exception {
    rig.stopCheckingPeriods();
    onDay(firstDay);
    onDay(firstDay + 2);
    onDay(20);
    onDay(22, Op.put("k", 1));
    onDay(60);
    settle(PeriodLength.DAY);
  }

  private void deleteDays(int first, int last) throws Exception {
    rig.stopConcurrentReader();
    Engine.execute(
        rig.url,
        "DELETE FROM ledgerview_periods WHERE start_ms BETWEEN %d AND %d"
            .formatted(
                FakeCluster.START_MS + first * 86_400_000L,
                FakeCluster.START_MS + last * 86_400_000L));
  }

  private long deletedMs(YearMonth month) {
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(rig.dialect())) {
      return MonthCoverage.deletedMs(snapshot, month);
    }
  }

  private Bill bill(YearMonth month) {
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(rig.dialect())) {
      return Bill.read(snapshot, MonthCoverage.read(snapshot, month));
    }
  }

  private void settle(PeriodLength length) throws Exception {
    rig.settlePeriods(start(length));
  }

  private MirrorProcess start(PeriodLength length) {
    return rig.start(List.of(new BucketUsage())).withMeter(length, null);
  }

  private void onDay(int day, Op... ops) {
    cluster.clockMs = FakeCluster.START_MS + day * 86_400_000L;
    cluster.write(ops);
  }
}

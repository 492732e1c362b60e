package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.archive.Archive;
import quarry.meta.archive.ArchiveOfPage;
import quarry.meta.follow.OutsideClock;
import quarry.meta.follow.SourceReader;
import quarry.meta.follow.WallClock;
import quarry.meta.ledgerview.FakeCluster.Op;
import quarry.meta.ledgerview.audit.PeriodRepair;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.host.Adoption;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.periods.AdoptionTable.Served;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.TimeStep;

/**
 * Holds a mirror's periods against true time, in both directions: an exact period has the true sum,
 * and a period that no fault touched becomes exact. The leader is a model that keeps the real
 * {@code ClockHistory}. The simulator's {@code TrueTimeTest} shows that voters do so across
 * elections.
 */
@Tag("slow")
@SuppressWarnings("NullAway.Init") // The test sets the fields.
class TrueBillsTest {
  private static final long PERIOD_MS = 100_000;
  private static final long TICK_MS = 5000;

  @TempDir Path folder;
  private Rig rig;
  private FakeCluster cluster;
  private Random random;

  /** With their true times. */
  private final List<BillModel.Written> writes = new ArrayList<>();

  /** The starts of the periods that a gap or an adoption has touched. */
  private final Set<Long> touched = new HashSet<>();

  private long trueMs = FakeCluster.START_MS;
  private long errorMs;
  private long logMs;

  /** A step back may put any earlier time in doubt. */
  private long rightSinceMs = trueMs;

  static LongStream seeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void exactPeriodsAreTrueAndUntouchedOnesAreExact(long seed) throws Exception {
    random = new Random(new Random(seed).nextLong());
    try (Rig _ = open()) {
      run(50);
      check();
      for (int round = 0; round < 6; round++) {
        switch (random.nextInt(6)) {
          case 0 -> leaveGap();
          case 1 -> restoreAndAdopt("cluster-" + round);
          case 2, 3 -> disturbClocks(false);
          default -> disturbClocks(true);
        }
        run(50);
        Set<Long> exact = check();
        for (long start = startOf(rightSinceMs); start < startOf(trueMs); start += PERIOD_MS) {
          if (!touched.contains(start)) {
            assertThat(exact).as("round %d", round).contains(start);
          }
        }
      }
    }
  }

  /**
   * The voters reboot, and their clocks are then set back. Either those came up ahead, or they had
   * been ahead all along. Only a mirror that ran through the outage, or an operator, can tell.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void aCorrectionAfterARebootVoidsThePastUnlessThatIsKnownToBeRight(long seed) throws Exception {
    random = new Random(new Random(seed).nextLong());
    long aheadMs = 6000L + random.nextInt(20_000);
    boolean hasDrifted = seed % 2 == 0;
    boolean isWatched = seed % 4 < 2;
    boolean isVouchedFor = !hasDrifted && !isWatched && seed % 8 < 4;
    errorMs = hasDrifted ? aheadMs : 0;
    try (Rig _ = open()) {
      run(70);
      long rebootMs;
      try (MirrorProcess mirror = startMirror()) {
        catchUp(mirror);
        for (int second = 0; second < 5; second++) {
          pass(1000, mirror);
          log();
        }
        rebootMs = trueMs;
        pass(60_000 + 1000L * random.nextInt(30), mirror);
        errorMs = aheadMs;
        cluster.clocks = cluster.clocks.unwatched(logMs, clockMs());
        log();
        pass(1000L * random.nextInt(10), mirror);
        measuredOutage(0, -aheadMs, -aheadMs);
        pass(1000L * random.nextInt(30), mirror);
        cluster.clocks = isVouchedFor ? cluster.clocks.vouchedFor() : cluster.clocks;
        resetTime(false);
        pass(isWatched ? 1000 : 0, mirror);
      }
      run(50);

      assertThat(check())
          .contains(startOf(trueMs) - PERIOD_MS)
          .filteredOn(start -> start < rebootMs)
          .hasSize(!hasDrifted && (isWatched || isVouchedFor) ? 3 : 0);
    }
  }

  @Test
  void aStandbyThatRanThroughTheRebootKnowsItToo() throws Exception {
    random = new Random(1);
    try (Rig _ = open();
        MirrorProcess standby = startMirror()) {
      run(70);
      catchUp(standby);
      try (MirrorProcess active = startMirror()) {
        for (int step = 0; step < 200; step++) {
          trueMs += 2 * Rig.STEP_MS;
          log();
          rig.pollUnchecked(1, active);
          rig.pollUnchecked(1, step < 20 ? active : standby);
        }
      }
      long rebootMs = trueMs;
      pass(60_000, standby);
      errorMs = 8000;
      cluster.clocks = cluster.clocks.unwatched(logMs, clockMs());
      log();
      measuredOutage(0, -8000, -8000);
      pass(10_000, standby);
      resetTime(false);
      pass(1000, standby);

      assertThat(check()).filteredOn(start -> start < rebootMs).hasSize(3);
    }
  }

  @Test
  void soDoesAMirrorThatHearsOfTheResetALittleLate() throws Exception {
    assertThat(exactBeforeARebootIfTheResetIsHeardAfter(1000)).hasSize(3);
  }

  @Test
  void andOneThatHearsOfItSecondsLate() throws Exception {
    assertThat(exactBeforeARebootIfTheResetIsHeardAfter(4000)).hasSize(3);
  }

  private List<Long> exactBeforeARebootIfTheResetIsHeardAfter(long delayMs) throws Exception {
    random = new Random(1);
    try (Rig _ = open();
        MirrorProcess mirror = startMirror(new WallClock(() -> Instant.ofEpochMilli(trueMs)))) {
      run(70);
      catchUp(mirror);
      for (int second = 0; second < 5; second++) {
        pass(1000, mirror);
        log();
      }
      long rebootMs = trueMs;
      pass(60_000, mirror);
      errorMs = 8000;
      cluster.clocks = cluster.clocks.unwatched(logMs, clockMs());
      log();
      measuredOutage(0, -8000, -8000);
      pass(10_000, mirror);
      resetTime(false);
      for (long untilMs = trueMs + delayMs; trueMs < untilMs; trueMs += Rig.STEP_MS) {
        rig.step();
      }
      log();
      pass(1000, mirror);
      return check().stream().filter(start -> start < rebootMs).toList();
    }
  }

  /** The old cluster may run on without callers, and the new one's log may be cut before adopt. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theOldArchiveCompletesJustThePeriodsThatItsClusterServed(long seed) throws Exception {
    random = new Random(new Random(seed).nextLong());
    try (Rig _ = open()) {
      run(50);
      check();
      run(random.nextInt(80));
      long movedMs = trueMs;
      FakeCluster old = cluster;
      restore("cluster-b");
      run(random.nextInt(80));
      if (seed % 2 == 0) {
        cluster.compact();
      }
      run(1 + random.nextInt(30));
      old.entryGapMs = TICK_MS;
      for (int idle = random.nextInt(100); idle > 0; idle--) {
        old.write();
      }
      Archive archive =
          ArchiveOfPage.write(
              folder.resolve("old"), old.clusterId(), old.changePage(0, old.head()));
      try (Database database = new Database(rig.dialect())) {
        Adoption.adopt(database, old.clusterId(), new SourceReader(cluster));
        run(50);
        check();
        new PeriodRepair(database, new Served(Long.MAX_VALUE, movedMs)).run(archive, _ -> {});
      }

      Set<Long> exact = check();
      for (long start = FakeCluster.START_MS; start < startOf(movedMs); start += PERIOD_MS) {
        assertThat(exact).contains(start);
      }
    }
  }

  private Rig open() throws Exception {
    rig = new Rig(Engine.SQLITE, folder);
    rig.stopCheckingPeriods();
    cluster = rig.cluster;
    log(Op.put("held", 1));
    return rig;
  }

  /** For a mirror whose own clock keeps true time. */
  private void pass(long millis, MirrorProcess mirror) {
    trueMs += millis;
    rig.pollUnchecked((int) (millis / Rig.STEP_MS), mirror);
  }

  /** Afterwards an operator sets the clocks and runs {@code reset-time}, and tells the truth. */
  private void disturbClocks(boolean mayGoWrong) throws Exception {
    boolean wereRight = true;
    for (int faults = 1 + random.nextInt(3); faults > 0; faults--) {
      long downMs = 1000L * (10 + random.nextInt(400));
      long stepMs = mayGoWrong ? 300_000L * (random.nextInt(4) - 1) : 0;
      switch (random.nextInt(4)) {
        case 0 -> measuredOutage(0, stepMs, stepMs);
        case 1 -> measuredOutage(downMs, stepMs, stepMs);
        case 2 -> measuredOutage(downMs, 0, downMs); // The machines were suspended.
        default -> reboot(downMs, stepMs);
      }
      wereRight &= errorMs == 0;
      run(1 + random.nextInt(90));
      check();
    }
    if (errorMs != 0 && random.nextBoolean()) {
      reboot(1000L * random.nextInt(900), -errorMs);
      run(1);
    }
    measuredOutage(0, -errorMs, -errorMs);
    run(1 + random.nextInt(30));
    resetTime(wereRight);
    rightSinceMs = wereRight ? rightSinceMs : trueMs + PERIOD_MS;
  }

  private void measuredOutage(long downMs, long stepMs, long seenStepMs) {
    trueMs += downMs;
    errorMs += stepMs;
    if (seenStepMs != 0) {
      cluster.clocks = cluster.clocks.stepped(logMs, clockMs(), seenStepMs);
    }
    log();
  }

  private void reboot(long downMs, long stepMs) {
    trueMs += downMs;
    long afterMs = clockMs() + stepMs;
    // WitnessedBillsTest has the errors that pass for an ordinary restart.
    boolean isHidden =
        afterMs >= cluster.clocks.lastClockMs(logMs) - TimeStep.TOLERANCE_MS
            && afterMs <= logMs + TimeStep.RESTART_MS;
    errorMs += isHidden ? 0 : stepMs;
    long knownMs = cluster.clocks.lastClockMs(logMs);
    cluster.clocks = cluster.clocks.unwatched(logMs, clockMs());
    noteStepBackFrom(knownMs);
    log();
  }

  private void resetTime(boolean wereRight) {
    noteStepBackFrom(cluster.clocks.lastClockMs(logMs));
    if (wereRight) {
      assertThat(cluster.clocks.doubts())
          .filteredOn(ClockDoubt::isOpen)
          .allMatch(ClockDoubt::mayBeHarmless);
      cluster.clocks = cluster.clocks.vouchedFor();
    }
    cluster.clocks = cluster.clocks.confirmed(clockMs());
    logMs = clockMs();
    log();
  }

  private void noteStepBackFrom(long knownMs) {
    if (knownMs - clockMs() > TimeStep.TOLERANCE_MS) {
      cluster.clocks = cluster.clocks.stepped(logMs, clockMs(), clockMs() - knownMs);
    }
  }

  private void leaveGap() {
    long fromMs = trueMs;
    run(2 + random.nextInt(50));
    cluster.compact();
    touchSince(fromMs);
  }

  private void restoreAndAdopt(String clusterId) {
    long fromMs = trueMs;
    trueMs += 1000L * random.nextInt(400);
    restore(clusterId);
    try (Database database = new Database(rig.dialect())) {
      database.adopt(clusterId, 0, trueMs);
    }
    touchSince(fromMs);
  }

  private void restore(String clusterId) {
    var inBackup = cluster.clocks;
    cluster = new FakeCluster(clusterId, rig.random);
    cluster.clocks = inBackup.unwatched(0, trueMs);
    log(writes.stream().flatMap(written -> written.ops().stream()).toArray(Op[]::new));
  }

  private void touchSince(long fromMs) {
    for (long start = startOf(fromMs); start <= trueMs + TICK_MS; start += PERIOD_MS) {
      touched.add(start);
    }
  }

  /** Lets a new mirror catch up, and returns the starts of the exact periods. */
  private Set<Long> check() throws Exception {
    try (MirrorProcess mirror = startMirror()) {
      catchUp(mirror);
    }
    Set<Long> exact = new HashSet<>();
    for (String view : List.of("usage_periods", "repeated_usage_periods")) {
      for (String row :
          rig.query("SELECT start_ms, byte_ms FROM " + view + " WHERE complete = 1")) {
        String[] cells = row.split("\\|", -1);
        long start = Long.parseLong(cells[0]);
        assertThat(exact.add(start)).as("%d is billed once", start).isTrue();
        assertThat(BillModel.byteMs(writes, start, start + PERIOD_MS).values())
            .as("the true sum from %d", start)
            .containsExactly(new BigInteger(cells[1]));
      }
    }
    return exact;
  }

  private MirrorProcess startMirror() {
    return startMirror(new AgreeingClock());
  }

  private MirrorProcess startMirror(OutsideClock clock) {
    return new MirrorProcess(rig.url, cluster, List.of(new BucketUsage()))
        .withMeter(new PeriodLength(PERIOD_MS), null, clock);
  }

  private void catchUp(MirrorProcess mirror) throws Exception {
    String caughtUp = "SELECT 1 FROM view_progress WHERE applied_index = " + cluster.head();
    for (int polls = 0; rig.query(caughtUp).size() < 2; polls += 10) {
      assertThat(polls).as("polls, with %s", mirror.failures).isLessThan(3000);
      rig.pollUnchecked(10, mirror);
    }
  }

  private void run(int ticks) {
    for (int tick = 0; tick < ticks; tick++) {
      trueMs += TICK_MS;
      log(Op.put("changing", random.nextInt(1000)));
    }
  }

  private void log(Op... ops) {
    logMs = Math.max(logMs, clockMs());
    cluster.clockMs = logMs;
    cluster.write(ops);
    writes.add(new BillModel.Written(writes.size(), trueMs, Map.of(), List.of(ops)));
  }

  private long clockMs() {
    return trueMs + errorMs;
  }

  private static long startOf(long timeMs) {
    return timeMs - timeMs % PERIOD_MS;
  }
}

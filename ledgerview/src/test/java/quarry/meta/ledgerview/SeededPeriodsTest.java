package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.View;

/**
 * Two mirrors under every fault at once. After each step, {@link PeriodChecker} compares what an
 * SQL reader sees with the integrals of the clients' writes.
 */
@ParameterizedClass
@EnumSource(Engine.class)
@SuppressWarnings("NullAway.Init") // JUnit sets the fields.
@Tag("slow")
class SeededPeriodsTest {
  private static final int SEEDS = Integer.getInteger("ledgerview.periodSeeds", 4);

  /** Any new transaction shifts the random draws, and with them the owners that gaps hide. */
  private static final int SPARE_SEEDS = 2;

  private static final int STEPS = 500;
  private static final int CALM_STEPS = 200;
  private static final List<View> VIEWS = List.of(new BucketUsage());

  @Parameter Engine engine;
  @TempDir Path folder;

  @Test
  void periodsEqualTheModelOrSayThatTheyAreIncomplete() throws Exception {
    Set<String> completeness = new TreeSet<>();
    int seedsWithEveryOwner = 0;
    int wanted = SEEDS - SEEDS / 10;
    for (int seed = 0; seed < SEEDS + (seedsWithEveryOwner < wanted ? SPARE_SEEDS : 0); seed++) {
      try (Rig rig = new Rig(engine, folder, seed)) {
        boolean archived = seed % 2 == 0;
        play(rig, archived ? new FakeArchive(rig.cluster) : null);
        List<String> found = rig.query("SELECT DISTINCT complete FROM usage_periods");
        assertThat(!archived || found.equals(List.of("1"))).as("an archive loses nothing").isTrue();
        assertThat(rig.query("SELECT byte_ms FROM usage_periods"))
            .anyMatch(sum -> new BigInteger(sum).bitLength() > Long.SIZE);
        // The checker has compared each period. A seed may give an owner nothing outside gaps.
        List<String> owners = rig.query("SELECT DISTINCT owner FROM owner_usage_periods");
        assertThat(owners).isNotEmpty();
        assertOnlyGapsHideOwners(rig, owners);
        seedsWithEveryOwner += owners.size() == 4 ? 1 : 0;
        completeness.addAll(found);
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(completeness).containsExactly("0", "1");
    assertThat(seedsWithEveryOwner).isGreaterThanOrEqualTo(wanted);
  }

  /** An owner that was never billed held bytes for no longer than each period went unmeasured. */
  private static void assertOnlyGapsHideOwners(Rig rig, List<String> billed) throws SQLException {
    List<BillModel.Written> log = rig.cluster.writes;
    Set<String> unbilled = new TreeSet<>();
    log.forEach(entry -> unbilled.addAll(entry.owners().values()));
    unbilled.removeIf(owner -> owner.isEmpty() || billed.contains(owner));
    for (String owner : unbilled) {
      for (String line : rig.query("SELECT start_ms, end_ms, missing_ms FROM billing_periods")) {
        long[] period = Stream.of(line.split("\\|")).mapToLong(Long::parseLong).toArray();
        assertThat(heldMs(log, owner, period[0], period[1]))
            .as("the unbilled time of %s in %s", owner, line)
            .isLessThanOrEqualTo(period[2]);
      }
    }
  }

  private static long heldMs(List<BillModel.Written> log, String owner, long startMs, long endMs) {
    long heldMs = 0;
    long fromMs = startMs;
    for (BillModel.Written entry : log) {
      long toMs = Math.clamp(entry.timeMs(), fromMs, endMs);
      if (toMs > fromMs
          && BillModel.byteMsByOwner(log, fromMs, toMs).keySet().stream()
              .anyMatch(account -> account.endsWith("|" + owner))) {
        heldMs += toMs - fromMs;
      }
      fromMs = toMs;
    }
    return heldMs;
  }

  private static void play(Rig rig, @Nullable FakeArchive archive) throws Exception {
    Random random = rig.random;
    FakeCluster cluster = rig.cluster;
    cluster.delayed = true;
    cluster.maxLag = random.nextInt(10);
    cluster.failures = random.nextDouble(0.1);
    cluster.freshInstalls = random.nextDouble(0.05);
    cluster.otherLengthMs = 3000;
    MirrorProcess[] mirrors = {start(rig, archive), start(rig, archive)};
    int favoured = 0;
    for (int step = 0; step < STEPS; step++) {
      cluster.entryGapMs = random.nextInt(3) * 100L;
      cluster.writeRandom(random.nextInt(2));
      switch (random.nextInt(150)) {
        case 0 -> cluster.compact();
        case 1 -> rig.requestRebuild(VIEWS.getFirst());
        case 2, 3 -> {
          mirrors[favoured].close();
          mirrors[favoured] = start(rig, archive);
        }
        case 4 -> favoured = 1 - favoured;
        case 5 -> cluster.clockMs += random.nextInt(8000);
        default -> rig.step(mirrors[random.nextInt(8) == 0 ? 1 - favoured : favoured]);
      }
    }
    cluster.maxLag = 0;
    cluster.failures = 0;
    cluster.freshInstalls = 0;
    Stream.of(mirrors).forEach(mirror -> mirror.hook = (_, _) -> {});
    // As an idle cluster does, it goes on logging the time.
    for (int step = 0; step < CALM_STEPS; step++) {
      if (step % 20 == 0) {
        cluster.write();
      }
      rig.step(mirrors);
    }
    rig.settlePeriods(mirrors);
    for (MirrorProcess mirror : mirrors) {
      assertThat(mirror.failures).allMatch(failure -> failure.toString().contains("injected"));
    }
  }

  /** Any step of its transactions may fail, even one that has committed. */
  private static MirrorProcess start(Rig rig, @Nullable FakeArchive archive) {
    PeriodLength length = new PeriodLength(1000L * rig.random.nextInt(1, 4));
    MirrorProcess process = rig.start(VIEWS).withMeter(length, archive);
    process.hook =
        (step, _) -> {
          if (rig.random.nextInt(150) == 0) {
            throw new SQLException("injected at " + step);
          }
        };
    return process;
  }
}

package quarry.meta.simulation.scale;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;
import quarry.meta.simulation.scale.FillStudy.Fault;

/** Crowds of one-core listeners that start empty. All times are simulated. */
@Tag("slow")
class FillStudyTest {
  private static final StoreSize STORE = StoreSize.of(12_000_000, 21, 6);

  /** A voter's conversion takes 7 s, and one core's receiving and sending take 18 s. */
  private static final double LEAST_SECONDS = 25;

  @Test
  void aCrowdConvertsOnFollowersAndTakesLittleLongerThanOneCopy() {
    FillStudy.Result result = new FillStudy(40, STORE, 100, 1).run(Fault.NONE);

    assertThat(result.conversions()).isBetween(1L, 3L);
    assertThat(result.copies()).isOne();
    assertThat(result.lastSeconds()).isLessThan(1.75 * LEAST_SECONDS);
  }

  /** At the rate of a member that crawls, the copy would take over three minutes. */
  @ParameterizedTest
  @EnumSource(names = {"DEATHS", "SLOW_DISKS", "SLOW_LINKS"})
  void aChainSkipsMembersThatDieOrCrawl(Fault fault) {
    FillStudy.Result result = new FillStudy(40, STORE, 100, 1).run(fault);

    assertThat(result.copies()).isLessThan(1.05);
    assertThat(result.lastSeconds()).isLessThan(2.5 * LEAST_SECONDS);
  }

  @ParameterizedTest
  @EnumSource(names = {"SOURCE_DIES", "SOURCE_CRAWLS"})
  void aChainWhoseVoterFailsStartsAgainOnce(Fault fault) {
    FillStudy.Result result = new FillStudy(40, STORE, 100, 1).run(fault);

    assertThat(result.copies()).isLessThan(1.5);
    assertThat(result.lastSeconds()).isLessThan(4 * LEAST_SECONDS);
  }

  @Test
  void aCrowdLeavesBusySmallListenersToServe() {
    FillStudy.Result result = new FillStudy(40, STORE, 5, 1).run(Fault.HALF_CORES);

    assertThat(result.conversions()).isBetween(1L, 3L);
    assertThat(result.copiesByServing()).isZero();
  }

  @Test
  void aCrowdLeavesIdleSmallListenersAloneToo() {
    FillStudy.Result result = new FillStudy(40, STORE, 1000, 1).run(Fault.FITFUL);

    assertThat(result.copiesByServing()).isZero();
  }

  @Test
  void membersThatAreSlowAtTimesKeepTheirCheckpoints() {
    FillStudy.Result result = new FillStudy(48, STORE, 1000, 1).run(Fault.FITFUL_BESIDE_LARGE);

    assertThat(result.copiesByServing()).isGreaterThan(4);
    assertThat(result.copies()).isLessThan(1.1);
  }

  @Test
  void aCrowdDoesNotPushServingListenersBelowItself() {
    FillStudy study = new FillStudy(100, StoreSize.of(5_000_000, 21, 6), 1000, 2);

    assertThat(study.run(Fault.HALF_CORES).secondsBelowNewcomers()).isZero();
  }

  @Test
  void aCrowdLeavesListenersWithLittleTimeToSpareInService() {
    FillStudy study = new FillStudy(90, StoreSize.of(2_000_000, 21, 6), 100, 1);

    assertThat(study.run(Fault.FULL_HALF_CORES).outageSeconds()).isZero();
  }

  /** All do come to serve. If one did not, the model would be stuck, which is not expected. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/crowd-puts-serving-listeners-out.md",
      withExceptions = AssertionFailedError.class)
  void soDoesACrowdOfHundreds() {
    for (long seed = 1; seed <= 3; seed++) {
      FillStudy study = new FillStudy(300, StoreSize.of(2_000_000, 21, 6), 100, seed);

      assertThat(study.run(Fault.FULL_HALF_CORES).outageSeconds()).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"PAUSES", "COLD_REPLAY"})
  void membersThatFallBehindEveryRetentionKeepTheirCopies(Fault fault) {
    assertThat(new FillStudy(20, STORE, 100, 1).run(fault).copies()).isOne();
  }

  @Test
  @EnabledIfSystemProperty(named = "study", matches = ".+")
  void study() {
    FillStudy.main(System.getProperty("study").split(" ", -1));
  }
}

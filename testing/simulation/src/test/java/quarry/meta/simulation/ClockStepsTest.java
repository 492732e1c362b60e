package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.namespace.write.op.ResetTimeOp;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.TimeStep;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.simulation.cluster.Machine;

/**
 * Which spans of time the cluster puts in doubt, when its clocks step and when they only seem to.
 */
@ParameterizedClass
@ValueSource(ints = {1, 3, 5})
class ClockStepsTest {
  private static final long HOUR_MS = 3_600_000;

  private final Story story;
  private final List<Machine> voters;

  ClockStepsTest(int count) {
    story = new Story(1, count, 0);
    voters = story.cluster.voters();
    run(5);
  }

  @Test
  void noOutageIsAStep() {
    voters.forEach(Machine::cutPower);
    run(15);
    voters.forEach(Machine::start);
    story.write();
    voters.forEach(voter -> story.isolate(List.of(voter)));
    run(15);
    story.heal();

    assertThat(doubts()).isEmpty();
  }

  /** The new leader then has no reading of the other clocks, or only late readings. */
  @Test
  void norIsAPauseOfEveryVoterAsALeaderTakesOver() {
    for (long delayNanos = 0; delayNanos < 2 * MILLIS; delayNanos += MILLIS / 8) {
      Machine old = story.leader();
      old.kill();
      old.start();
      while (story.cluster.leaders().isEmpty()) {
        story.world.runFor(MILLIS / 10);
      }
      story.world.runFor(delayNanos);
      voters.forEach(voter -> node(voter).process().pause(12 * SECONDS, false));
      run(14);

      assertThat(doubts()).as("paused after %d ns", delayNanos).isEmpty();
    }
  }

  @Test
  void norIsTheStepOfAMinorityWithTheLeaderInIt() {
    List<Machine> minority = new ArrayList<>(story.followers());
    minority.addFirst(story.leader());
    for (long stepMs : new long[] {HOUR_MS, -2 * HOUR_MS, HOUR_MS}) {
      minority
          .subList(0, voters.size() / 2)
          .forEach(voter -> voter.clock().stepWall(stepMs * MILLIS));
      run(3);
    }

    assertThat(doubts()).isEmpty();
  }

  @Test
  void aStepForwardIsInDoubtUntilItIsConfirmed() {
    long beforeMs = nowMs();
    step(HOUR_MS);
    assertOneDoubt(beforeMs, true);

    assertThat(resetTime()).contains("Confirmed").doesNotContain("not exact");

    assertThat(doubts()).isEmpty();
  }

  @Test
  void soIsOneThatNoLeaderWasThereToSee() {
    long beforeMs = nowMs();
    voters.forEach(voter -> story.isolate(List.of(voter)));
    run(3);
    step(HOUR_MS);
    story.heal();

    assertOneDoubt(beforeMs, true);
  }

  @Test
  void aStepThatIsUndoneStaysInDoubtUpToTheLogsTimeOrTheReset() {
    long beforeMs = nowMs();
    step(HOUR_MS);
    step(-HOUR_MS);
    assertThat(assertOneDoubt(beforeMs, false).toMs()).isGreaterThan(beforeMs + HOUR_MS - 4000);

    restartAll(0);
    assertOneDoubt(beforeMs, false);

    assertThat(resetTime()).contains("Set the log's time", "not exact");
    assertThat(assertOneDoubt(beforeMs, false).toMs()).isCloseTo(nowMs(), within(4000L));
  }

  @Test
  void confirmingClocksThatWereSetDuringARestartDoesNotClearTheirStep() {
    long beforeMs = nowMs();
    step(10_000);
    voters.forEach(Machine::kill);
    run(15);
    restartAll(-10_000);

    resetTime();

    assertOneDoubt(beforeMs, false);
  }

  @Test
  void clocksThatCameUpWrongAreInDoubtFromThen() {
    long beforeMs = nowMs();
    restartAll(HOUR_MS);
    assertOneDoubt(beforeMs, true);
    run(10);

    step(-HOUR_MS);

    assertOneDoubt(beforeMs, true);
    resetTime();
    assertOneDoubt(beforeMs, false);
  }

  @Test
  void aStepBackThatNothingExplainsPutsAMonthInDoubtUnlessItIsUndone() {
    long beforeMs = nowMs();
    step(-HOUR_MS);
    assertOneDoubt(beforeMs - HOUR_MS - TimeStep.DOUBT_MS, true);

    step(HOUR_MS);

    assertOneDoubt(beforeMs, false);
  }

  @Test
  void aLongerRestartDoesNotExplainAStepBackThatADriftCanExplain() {
    long beforeMs = nowMs();
    voters.forEach(Machine::cutPower);
    run(60);
    voters.forEach(Machine::start);
    story.write();
    run(10);

    step(-20_000);

    assertThat(doubts()).singleElement().matches(doubt -> doubt.covers(beforeMs - HOUR_MS));
  }

  private ClockDoubt assertOneDoubt(long fromMs, boolean isOpen) {
    List<ClockDoubt> doubts = doubts();
    assertThat(doubts).extracting(ClockDoubt::isOpen).containsExactly(isOpen);
    assertThat(doubts.getFirst().fromMs()).isCloseTo(fromMs, within(4000L));
    return doubts.getFirst();
  }

  private List<ClockDoubt> doubts() {
    story.write();
    story.world.runFor(100 * MILLIS);
    return ClockDoubt.in(node(story.leader()).namespace().settings().ofData());
  }

  private String resetTime() {
    List<Reply> replies = new ArrayList<>();
    node(story.leader()).writePath().submit("", new ResetTimeOp(), replies::add);
    story.await(() -> !replies.isEmpty());
    return replies.getFirst().getMessage();
  }

  private void restartAll(long stepMs) {
    voters.stream().filter(voter -> voter.node() != null).forEach(Machine::kill);
    step(stepMs);
    voters.forEach(Machine::start);
    story.write();
  }

  private void step(long millis) {
    voters.forEach(voter -> voter.clock().stepWall(millis * MILLIS));
    run(2);
  }

  private void run(int seconds) {
    story.world.runFor(seconds * SECONDS);
  }

  private long nowMs() {
    return voters.getFirst().clock().wallMillis();
  }
}

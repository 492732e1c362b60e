package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.consensus.time.VoterClocks;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.ClockReference;
import quarry.meta.protocol.TimeStep;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.WriteResult;
import quarry.meta.simulation.cluster.Machine;

/**
 * Holds the cluster's record of its clocks against true time, while clocks step before and during
 * elections and outages. One voter's process always survives.
 */
@Tag("slow")
@ParameterizedClass
@MethodSource("seeds")
class TrueTimeTest {
  private static final long HOUR_MS = 3_600_000;

  private final Story story;
  private final Random random;
  private final List<Machine> voters;
  private final long originMs;

  TrueTimeTest(long seed) {
    story = new Story(seed, seed % 2 == 0 ? 3 : 5, 0);
    random = new Random(new Random(seed).nextLong());
    voters = story.cluster.voters();
    originMs = voters.getFirst().clock().wallMillis() - story.world.now() / MILLIS;
    run(2);
  }

  static LongStream seeds() {
    return LongStream.range(0, 40);
  }

  @Test
  void aWrongTimeIsInDoubt() {
    for (int round = 0; round < 5; round++) {
      step(some(random.nextInt(voters.size() / 2 + 1)));
      run(random.nextInt(9));
      disturb(() -> step(some(random.nextInt(voters.size() + 1))));

      long logMs = node(story.leader()).namespace().totals().timeMs();
      long elapsedMs = story.world.now() / MILLIS;
      long errorMs = logMs - originMs - elapsedMs;
      // Simulated clocks drift by up to a twentieth.
      if (Math.abs(errorMs) > TimeStep.TOLERANCE_MS + elapsedMs / 20) {
        assertThat(doubts())
            .as("round %d, with the log wrong by %d ms", round, errorMs)
            .anyMatch(doubt -> doubt.covers(logMs) || doubt.toMs() == logMs);
      }
    }
  }

  @Test
  void oneWrongClockPutsNothingInDoubt() {
    List<Machine> wrong = some(1);
    for (int round = 0; round < 3; round++) {
      step(wrong);
      run(random.nextInt(3));
      disturb(() -> {});
      assertThat(doubts()).as("round %d", round).isEmpty();
    }
  }

  @Test
  void aStepOfAllClocksCountsOnceWhoeverLeadsNext() {
    voters.forEach(voter -> voter.clock().stepWall(HOUR_MS * MILLIS));
    story.world.runFor(random.nextInt(1200) * MILLIS);
    disturb(() -> {});

    assertThat(doubts())
        .singleElement()
        .matches(doubt -> Math.abs(doubt.netMs() - HOUR_MS) < TimeStep.TOLERANCE_MS)
        .matches(doubt -> doubt.isOpen() && doubt.toMs() == doubt.fromMs());
  }

  @Test
  void aPauseUnderALeaderWithASlowClockIsNoStep() {
    Machine leader = story.leader();
    leader.clock().stepWall(-30 * SECONDS);
    run(3);
    long pauseNanos = (11 + random.nextInt(9)) * SECONDS;
    for (Machine voter : voters) {
      long laterNanos = voter.equals(leader) ? 0 : random.nextInt(300) * MILLIS;
      node(voter).process().pause(pauseNanos + laterNanos, false);
    }
    story.workload.writeAt(node(leader), story.workload.putOrCreateBucket(), _ -> {});
    run(23);

    assertThat(doubts()).isEmpty();
  }

  @Test
  void norDoesALeapOfBothClocksOfOneMachine() {
    Machine wrong = story.leader();
    for (int round = 0; round < 3; round++) {
      long leapNanos = (random.nextBoolean() ? 3 + random.nextInt(40) : 3600) * SECONDS;
      story.world.runFor(random.nextInt(1000) * MILLIS);
      wrong.clock().leap(leapNanos);
      run(random.nextInt(3));
      wrong.clock().stepWall(-leapNanos);
      run(random.nextInt(3));
      if (random.nextBoolean()) {
        story.ask(story.leader(), voter -> voter.transferLeadership(null));
      }
      run(3);
      assertThat(doubts()).as("round %d", round).isEmpty();
    }
  }

  /** The followers then take a reference that the leap has carried too far. */
  @Test
  void norDoesOneJustAsTheLeaderSharesItsReference() {
    Machine leader = story.leader();
    VoterClocks clocks = node(leader).voter().clocks();
    ClockReference before = clocks.reference();
    story.await(() -> !Objects.equals(clocks.reference(), before));
    leader.clock().leap(30 * SECONDS);
    run(8);

    assertThat(doubts()).isEmpty();
  }

  @Test
  void aLeapOfTheLeaderDoesNotHideAStepOfAllClocks() {
    story.leader().clock().leap(30 * SECONDS);
    run(1 + random.nextInt(3));
    long stepMs = random.nextBoolean() ? 30_000 : -30_000;
    voters.forEach(voter -> voter.clock().stepWall(stepMs * MILLIS));
    run(8);

    assertThat(doubts())
        .singleElement()
        .matches(doubt -> Math.abs(doubt.netMs() - stepMs) < TimeStep.TOLERANCE_MS)
        .matches(doubt -> stepMs > 0 || doubt.covers(originMs));
  }

  /** The other voter's clocks may as well have stood still, so the present is in doubt. */
  @Test
  void aLeapAmongTheFewestVotersThatServeSparesThePast() throws Exception {
    story.followers().subList(0, voters.size() / 2).forEach(Machine::kill);
    run(11);
    long beforeMs = node(story.leader()).namespace().totals().timeMs();
    story.leader().clock().leap((9 + random.nextInt(20)) * SECONDS);
    assertWriteHasTrueTime(story.leader());
    run(8);

    assertThat(doubts()).allMatch(doubt -> doubt.fromMs() >= beforeMs);
  }

  @Test
  void aWriteJustAfterALeapOfTheLeaderHasTheTrueTime() throws Exception {
    story.leader().clock().leap((6 + random.nextInt(9)) * SECONDS);

    assertWriteHasTrueTime(story.leader());
  }

  @Test
  void soHasOneJustAfterAPauseOfEveryVoter() throws Exception {
    Machine leader = story.leader();
    long pauseNanos = (8 + random.nextInt(30)) * SECONDS;
    boolean isSuspended = random.nextBoolean();
    for (Machine voter : voters) {
      long laterNanos = voter.equals(leader) ? 0 : random.nextInt(100) * MILLIS;
      node(voter).process().pause(pauseNanos + laterNanos, isSuspended);
    }
    story.world.runFor(pauseNanos);

    assertWriteHasTrueTime(leader);
  }

  @Test
  void smallStepsAddUpOnlyIfMostClocksMakeThem() {
    boolean areAll = random.nextBoolean();
    List<Machine> wrong = areAll ? voters : List.of(story.leader());
    long stepMs = (random.nextBoolean() ? 1 : -1) * (100L + random.nextInt(3000));
    for (long sumMs = 0; sumMs < 20_000; sumMs += Math.abs(stepMs)) {
      wrong.forEach(voter -> voter.clock().stepWall(stepMs * MILLIS));
      story.world.runFor(10 * Math.abs(stepMs) * MILLIS);
      if (random.nextInt(8000) < Math.abs(stepMs)) {
        story.ask(story.leader(), voter -> voter.transferLeadership(null));
      }
    }

    assertThat(doubts()).hasSize(areAll ? 1 : 0).allMatch(ClockDoubt::isOpen);
  }

  private void assertWriteHasTrueTime(Machine leader) throws Exception {
    List<Reply> replies = new ArrayList<>();
    story.workload.writeAt(node(leader), story.workload.putOrCreateBucket(), replies::add);
    story.await(() -> !replies.isEmpty());

    long elapsedMs = story.world.now() / MILLIS;
    assertThat(replies.getFirst().getError()).isEqualTo(ErrorCode.OK);
    // Simulated clocks also start up to two seconds apart.
    assertThat(WriteResult.parseFrom(replies.getFirst().getBody()).getModifiedMs())
        .isCloseTo(originMs + elapsedMs, within(2000 + elapsedMs / 10));
  }

  /** Makes a fault, does something during it, and lets the cluster recover. */
  private void disturb(Runnable meanwhile) {
    int seconds = 1 + random.nextInt(12);
    List<Machine> killed = new ArrayList<>();
    switch (random.nextInt(5)) {
      case 0 -> story.ask(story.leader(), voter -> voter.transferLeadership(null));
      case 1 -> voters.forEach(voter -> story.isolate(List.of(voter)));
      case 2 -> voters.forEach(voter -> node(voter).process().pause(seconds * SECONDS, false));
      case 3 -> killed.add(story.leader());
      default -> killed.addAll(some(1 + random.nextInt(voters.size() - 1)));
    }
    killed.forEach(Machine::kill);
    meanwhile.run();
    run(seconds);
    story.heal();
    killed.forEach(Machine::start);
    story.write();
    run(3);
  }

  private List<Machine> some(int count) {
    List<Machine> shuffled = new ArrayList<>(voters);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, count);
  }

  private void step(List<Machine> machines) {
    long stepMs = random.nextBoolean() ? HOUR_MS : -HOUR_MS;
    machines.forEach(machine -> machine.clock().stepWall(stepMs * MILLIS));
  }

  private List<ClockDoubt> doubts() {
    return ClockDoubt.in(node(story.leader()).namespace().settings().ofData());
  }

  private void run(int seconds) {
    story.world.runFor(seconds * SECONDS);
  }
}

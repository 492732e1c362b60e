package quarry.meta.simulation;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.consensus.DiskAllowance;
import quarry.meta.protocol.wire.Request;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Setup;

/**
 * A copy keeps what it has gained. The log's retention lasts about three seconds of the writes, and
 * half of the store is as large as minutes of them. All times are simulated.
 */
@Tag("slow")
class LogLeaseTest {
  private static final int RETENTION_BYTES = 4_000;
  private static final int CHUNK_BYTES = 2_000;

  private enum Setback {
    PAUSE,
    PARTITION,
    CRASH,
    HUNG_LOG,
    SLOW_REPLAY
  }

  @OnManySeeds
  void aNodeThatFallsBehindEveryRetentionStillNeedsOnlyOneCopy(long seed) {
    Story story = story(seed);
    Machine machine =
        story.world.dice().chance(0.5) ? story.followers().getFirst() : story.cluster.machine("l1");
    long checkpointBytes = copyHalf(story, machine);
    long nanos = story.world.dice().scale(15 * SECONDS, 30 * SECONDS);

    suffer(story, machine, story.world.dice().pick(List.of(Setback.values())), nanos);
    story.world.runFor(40 * SECONDS);

    story.read(machine);
    assertThat(Tree.statusOf(machine).counters().checkpointsInstalled()).isOne();
    assertThat(story.cluster.voters().stream().mapToLong(LogLeaseTest::sentBytes).sum())
        .isLessThan(checkpointBytes * 5 / 4);
    assertAllTrimWithin(story, 10 * SECONDS);
  }

  @Test
  @ExpectedToFail("journal/bugs/trimmed-log-costs-a-copy.md")
  void aPausedVoterKeepsItsSource() {
    assertPausedVoterKeepsSource(false);
  }

  @Test
  void aVoterWhoseClockStoppedWithItKeepsItsSource() {
    assertPausedVoterKeepsSource(true);
  }

  @Test
  void aNodeThatIsGoneKeepsItsLeaseForAMinute() {
    Story story = story(1);
    Machine listener = story.cluster.machine("l1");
    copyHalf(story, listener);
    listener.kill();
    long missed = story.committed() + 1;

    story.world.runFor(55 * SECONDS);

    assertThat(story.cluster.voters()).allMatch(m -> Tree.statusOf(m).logBaseIndex() < missed);
    assertAllTrimWithin(story, 10 * SECONDS);
  }

  @Test
  void soDoesOneThatReportsButStandsStill() {
    Story story = story(1);
    Machine listener = story.cluster.machine("l1");
    copyHalf(story, listener);
    story.await(() -> Tree.statusOf(listener).counters().checkpointsInstalled() == 1);
    node(listener).stallApply(1000 * SECONDS);

    assertAllTrimWithin(story, 90 * SECONDS);
    assertAllTrimWithin(story, 10 * SECONDS);
  }

  @Test
  void aVoterWithNoRoomHoldsNothing() {
    Story story = story(1);
    Machine listener = story.cluster.machine("l1");
    copyHalf(story, listener);
    listener.kill();
    story.world.runFor(20 * SECONDS);

    DiskAllowance tight =
        new DiskAllowance(false, RETENTION_BYTES, RETENTION_BYTES, RETENTION_BYTES);
    story.cluster.voters().forEach(voter -> node(voter).replica().onSpace(tight));

    assertAllTrimWithin(story, 10 * SECONDS);
  }

  /**
   * Real voters share no files, so another source means another copy. The seed decides whether the
   * voter wakes to its timers or to its messages.
   */
  private static void assertPausedVoterKeepsSource(boolean clockStops) {
    for (long seed = 1; seed <= 6; seed++) {
      Story story = story(seed);
      Machine voter = story.followers().getFirst();
      copyHalf(story, voter);
      String source = sourceOf(voter);

      node(voter).process().pause(20 * SECONDS, clockStops);
      story.world.runFor(22 * SECONDS);

      assertThat(sourceOf(voter)).as("the source with seed %d", seed).isEqualTo(source);
    }
  }

  private static String sourceOf(Machine machine) {
    return Objects.requireNonNull(Tree.statusOf(machine).transfer()).sourceId();
  }

  private static void suffer(Story story, Machine machine, Setback setback, long nanos) {
    switch (setback) {
      case PAUSE -> node(machine).process().pause(nanos, false);
      case PARTITION -> story.isolate(List.of(machine));
      case CRASH -> machine.kill();
      case HUNG_LOG -> node(machine).stallLog(nanos);
      case SLOW_REPLAY -> {
        story.await(() -> Tree.statusOf(machine).counters().checkpointsInstalled() == 1);
        node(machine).stallApply(nanos);
      }
    }
    story.world.runFor(nanos);
    story.heal();
    if (setback == Setback.CRASH) {
      machine.start();
    }
  }

  private static void assertAllTrimWithin(Story story, long nanos) {
    long committed = story.committed();
    story.world.runFor(nanos);
    assertThat(story.cluster.voters()).allMatch(m -> Tree.statusOf(m).logBaseIndex() > committed);
  }

  /** Returns the checkpoint's size. */
  private static long copyHalf(Story story, Machine machine) {
    CatchUpTest.comeBackEmpty(story, List.of(machine));
    return CatchUpTest.awaitHalfCopied(story, machine).totalBytes();
  }

  private static long sentBytes(Machine machine) {
    return Tree.statusOf(machine).counters().checkpointBytesSent();
  }

  private static Story story(long seed) {
    Story story =
        new Story(seed, Setup.plain(3, 1).withCatchUp(RETENTION_BYTES, CHUNK_BYTES, 30_000));
    IntStream.range(0, 5).forEach(_ -> story.write());
    for (int i = 0; i < 500; i++) {
      Request.Builder put = story.workload.putOrCreateBucket().toBuilder();
      put.getWriteBuilder()
          .getPutBuilder()
          .getRecordBuilder()
          .setKey(copyFromUtf8(i + "x".repeat(900)));
      story.workload.writeAt(node(story.leader()), put.build(), _ -> {});
      story.world.runFor(20 * MILLIS);
    }
    CatchUpTest.keepWriting(story);
    return story;
  }
}

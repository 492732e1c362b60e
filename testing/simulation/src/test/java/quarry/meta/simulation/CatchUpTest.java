package quarry.meta.simulation;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.consensus.DiskNeed;
import quarry.meta.consensus.ReplicaStatus;
import quarry.meta.protocol.wire.Request;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.cluster.Setup;
import quarry.meta.simulation.world.Probe;

/**
 * Replicas that are behind the compacted log. The log keeps a few entries, and a checkpoint takes
 * seconds to copy, while writes go on. All times are simulated.
 */
class CatchUpTest {
  private static final int BYTES_PER_SECOND = 200;
  private static final int CHUNK_BYTES = 64;

  @OnManySeeds
  void oneCheckpointIsEnoughForAListenerAlthoughItOutlastsTheLog(long seed) {
    Story story = story(seed, 1);
    assertOneCheckpointIsEnough(story, story.cluster.machine("l1"));
  }

  @OnManySeeds
  void oneCheckpointIsEnoughForAVoterAlthoughItOutlastsTheLog(long seed) {
    Story story = story(seed, 0);
    assertOneCheckpointIsEnough(story, story.followers().getFirst());
  }

  @OnManySeeds
  void aListenerKeepsItsLogIfOnlyTheLeaderCanContinueIt(long seed) {
    Story story = new Story(seed, Setup.plain(3, 1));
    Machine listener = story.cluster.machine("l1");
    IntStream.range(0, 20).forEach(_ -> story.write());
    story.read(listener);
    // A listener does not sync its log, so only a flush makes sure that it has something to lose.
    node(listener).flush();
    story.world.runFor(3 * SECONDS);
    listener.kill();
    IntStream.range(0, 5).forEach(_ -> story.write());
    long missed = story.committed();
    story.followers().forEach(story::read);
    story.followers().forEach(follower -> node(follower).log().compact(missed, 0));
    listener.start();
    story.read(listener);

    assertThat(Tree.statusOf(listener).counters().checkpointsInstalled()).isZero();
  }

  @OnManySeeds
  void aReceiverThatCrashesGoesBackToItsSource(long seed) {
    Story story = story(seed, 1);
    Machine listener = story.cluster.machine("l1");
    comeBackEmpty(story, List.of(listener));
    ReplicaStatus.Transfer before = awaitHalfCopied(story, listener);
    listener.kill();
    listener.start();

    // Chunks are written in order, so the rest may go from under half to whole in one step.
    story.await(() -> Tree.statusOf(listener).transfer() != null);
    story.read(listener);

    assertThat(story.cluster.voters())
        .filteredOn(voter -> Tree.statusOf(voter).counters().checkpointBytesSent() > 0)
        .extracting(Machine::id)
        .containsExactly(before.sourceId());
    assertThat(Tree.statusOf(listener).counters().checkpointBytesReceived())
        .isLessThan(before.totalBytes());
  }

  @OnManySeeds
  void aReceiverWhoseSourceDiesFindsAnother(long seed) {
    Story story = story(seed, 1);
    Machine listener = story.cluster.machine("l1");
    comeBackEmpty(story, List.of(listener));
    story.cluster.machine(awaitHalfCopied(story, listener).sourceId()).cutPower();
    story.read(listener);

    assertThat(Tree.statusOf(listener).counters().checkpointsInstalled()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReceiverLeavesASourceWhoseDiskHangs(boolean isVoter) {
    Story story = story(1, 1);
    Machine machine = isVoter ? story.followers().getFirst() : story.cluster.machine("l1");
    comeBackEmpty(story, List.of(machine));
    story.await(() -> Tree.statusOf(machine).transfer() != null);
    String source = Objects.requireNonNull(Tree.statusOf(machine).transfer()).sourceId();
    node(story.cluster.machine(source)).checkpoints().stallSource(10_000 * SECONDS);
    story.world.runFor(15 * SECONDS);

    story.read(machine);
  }

  @Test
  void aReceiverLeavesASourceThatHangsBeforeItHasACheckpoint() {
    Story story = story(1, 0);
    Machine voter = story.followers().getFirst();
    node(story.followers().getLast()).checkpoints().stallSource(10_000 * SECONDS);
    comeBackEmpty(story, List.of(voter));
    story.world.runFor(60 * SECONDS);

    story.read(voter);
  }

  @OnManySeeds
  void aReceiverLeavesASourceThatFailsAtTheSamePlaceAfterEachStart(long seed) {
    Story story = story(seed, 2);
    Machine bad = story.cluster.machine("l1");
    Machine empty = story.cluster.machine("l2");
    story.world.runFor(3 * SECONDS);
    restartAtLastChunk(bad);
    comeBackEmpty(story, List.of(empty));
    story.await(() -> Tree.statusOf(empty).transfer() != null);
    assertThat(Objects.requireNonNull(Tree.statusOf(empty).transfer()).sourceId()).isEqualTo("l1");

    story.read(empty);
  }

  @Test
  void aVoterThatIsSlowToApplyALongSpoolNeedsNoSecondCheckpoint() {
    Story story = new Story(1, Setup.plain(3, 0).withCatchUp(200, CHUNK_BYTES, 20));
    keepWriting(story);
    Machine voter = story.followers().getFirst();
    comeBackEmpty(story, List.of(voter));
    story.every(71 * MILLIS, () -> node(voter).stallApply(70 * MILLIS));
    story.world.runFor(150 * SECONDS);

    assertThat(Tree.statusOf(voter).counters().checkpointsInstalled()).isEqualTo(1);
    assertThat(story.servesRead(voter)).isTrue();
  }

  @OnManySeeds
  void aSourceGoesOnCompactingWhileItsReceiverIsStalled(long seed) {
    Story story = story(seed, 1);
    Machine listener = story.cluster.machine("l1");
    comeBackEmpty(story, List.of(listener));
    Machine source = story.cluster.machine(awaitHalfCopied(story, listener).sourceId());
    node(listener).process().pause(20 * SECONDS, false);
    long committedAtStall = story.committed();
    story.world.runFor(5 * SECONDS);

    assertThat(Tree.statusOf(source).logBaseIndex()).isGreaterThan(committedAtStall);
  }

  @OnManySeeds
  @Tag("slow")
  void aSourceThatNeedsRoomTakesItsCheckpointFromAHungListenerUntilThatRecovers(long seed) {
    Story story = story(seed, 1);
    Machine listener = story.cluster.machine("l1");
    story.world.runFor(10 * SECONDS);
    comeBackEmpty(story, List.of(listener));
    story.await(() -> Tree.statusOf(listener).transfer() != null);
    String sourceId = Objects.requireNonNull(Tree.statusOf(listener).transfer()).sourceId();
    Node source = node(story.cluster.machine(sourceId));
    node(listener).checkpoints().stallReceiver(30 * SECONDS);
    story.world.runFor(10 * SECONDS);

    source.replica().takeBackCheckpoints(Set.of(), 1 << 30, DiskNeed.NEAR_RESERVE);
    assertThat(source.checkpoints().kept()).as("it keeps too little to matter").isOne();
    source.replica().takeBackCheckpoints(Set.of(), 1, DiskNeed.NEAR_RESERVE);
    story.world.runFor(10 * SECONDS);

    assertThat(source.checkpoints().kept()).isZero();
    story.world.runFor(30 * SECONDS);
    story.read(listener);
  }

  @OnManySeeds
  void aSourceThatNeedsRoomLetsACopyEndThatIsGettingOn(long seed) {
    Story story = story(seed, 1);
    Machine listener = story.cluster.machine("l1");
    needRoom(story, DiskNeed.FILLING);

    assertOneCheckpointIsEnough(story, listener);
  }

  @ParameterizedTest
  @CsvSource({"NEAR_RESERVE, true", "AT_RESERVE, true", "FILLING, false"})
  void aCopyOfMinutesEndsUnlessItsSourcesDiskIsFilling(DiskNeed need, boolean ends) {
    Story story = new Story(1, Setup.plain(3, 1).withCatchUp(200, 4, 4));
    keepWriting(story, 500 * MILLIS);
    Machine listener = story.cluster.machine("l1");
    needRoom(story, need);
    comeBackEmpty(story, List.of(listener), 60 * SECONDS);
    story.await(() -> Tree.statusOf(listener).transfer() != null);
    long bytes = Objects.requireNonNull(Tree.statusOf(listener).transfer()).totalBytes();
    assertThat(bytes / 4).as("seconds for one copy").isGreaterThan(70);

    for (int i = 0;
        i < 900 && Tree.statusOf(listener).counters().checkpointsInstalled() == 0;
        i++) {
      story.world.runFor(SECONDS);
    }

    assertThat(Tree.statusOf(listener).counters().checkpointsInstalled()).isEqualTo(ends ? 1 : 0);
  }

  @OnManySeeds
  void aCorruptedCopyIsNeverInstalled(long seed) {
    Story story = story(seed, 1);
    Machine listener = story.cluster.machine("l1");
    story.cluster.setChunkCorruption(1);
    comeBackEmpty(story, List.of(listener));
    story.await(() -> story.world.probes().contains(Probe.CHECKPOINT_REJECTED));
    assertThat(story.servesRead(listener)).isFalse();

    story.cluster.setChunkCorruption(0);
    story.read(listener);
  }

  @OnManySeeds
  void aVoterFinishesCatchingUpWithoutALeaderAndHelpsToElectOne(long seed) {
    Story story = story(seed, 0);
    Machine voter = story.followers().getFirst();
    voter.kill();
    awaitCompaction(story);
    voter.start();
    awaitHalfCopied(story, voter);
    story.leader().kill();
    story.write();

    assertThat(Tree.statusOf(voter).counters().checkpointsInstalled()).isEqualTo(1);
  }

  @OnManySeeds
  void aCrowdOfEmptyListenersFillsFromOneAnother(long seed) {
    Story story = story(seed, 12);
    List<Machine> crowd = new Tree(story).listeners();
    comeBackEmpty(story, crowd);
    crowd.forEach(story::read);

    assertThat(crowd).allMatch(m -> Tree.statusOf(m).counters().checkpointsInstalled() == 1);
    assertThat(crowd).anyMatch(m -> Tree.statusOf(m).counters().checkpointBytesSent() > 0);
    assertThat(Tree.statusOf(story.leader()).counters().checkpointBytesSent()).isZero();
  }

  @OnManySeeds
  @Tag("slow")
  void aLogThatIsStillWholeIsReplayedOnlyByAListenerThatHasMostOfIt(long seed) {
    Story story = new Story(seed, Setup.plain(3, 2).withCatchUp(200_000, 4_000, 1_000_000));
    Machine emptied = story.cluster.machine("l1");
    Machine behind = story.cluster.machine("l2");
    keepWriting(story);
    story.world.runFor(22 * SECONDS);
    emptied.kill();
    emptied.disk().wipe();
    behind.kill();
    story.world.runFor(12 * SECONDS);
    emptied.start();
    behind.start();
    story.read(emptied);
    story.read(behind);

    assertThat(story.cluster.voters()).allMatch(m -> Tree.statusOf(m).logBaseIndex() == 0);
    assertThat(Tree.statusOf(emptied).counters().checkpointsInstalled()).isEqualTo(1);
    assertThat(Tree.statusOf(behind).counters().checkpointsInstalled()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {200, 1 << 20})
  void aReleasedListenerSpoolsTheLogWhileItConvertsAndCopiesNothing(long retentionBytes) {
    Story story = new Story(1, Setup.plain(3, 1).withCatchUp(retentionBytes, CHUNK_BYTES, 1000));
    Machine listener = story.cluster.machine("l1");
    node(listener).checkpoints().leaveReleasedFolder();
    listener.kill();
    listener.start();
    node(listener).checkpoints().slowConversions(20 * SECONDS);
    story.world.runFor(SECONDS);
    keepWriting(story);

    assertThat(story.servesRead(listener)).isFalse();
    story.read(listener);
    assertThat(Tree.statusOf(listener).counters().checkpointsInstalled()).isEqualTo(1);
    assertThat(Tree.statusOf(listener).counters().checkpointBytesReceived()).isZero();
  }

  @OnManySeeds
  void aConversionThatTheLogOutrunsIsAbandonedForANewCopy(long seed) {
    Story story = new Story(seed, Setup.plain(3, 1).withCatchUp(200, CHUNK_BYTES, 1000));
    Machine listener = story.cluster.machine("l1");
    node(listener).checkpoints().leaveReleasedFolder();
    listener.kill();
    listener.start();
    node(listener).checkpoints().slowConversions(40 * SECONDS);
    keepWriting(story);
    story.world.runFor(SECONDS);
    story.isolate(List.of(listener));
    story.world.runFor(30 * SECONDS);
    node(listener).checkpoints().slowConversions(0);
    story.heal();

    story.read(listener);

    assertThat(story.world.probes()).contains(Probe.CONVERSION_ABANDONED);
    assertThat(Tree.statusOf(listener).counters().checkpointsInstalled()).isEqualTo(1);
    assertThat(Tree.statusOf(listener).counters().checkpointBytesReceived()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"l1, 700", "v3, 700", "l1, 1500"})
  @Tag("slow")
  void aSourceMayTakeAnyTimeToPrepare(String id, long seconds) {
    Story story = new Story(1, Setup.plain(3, 1).withCatchUp(200, CHUNK_BYTES, 100_000));
    keepWriting(story, 2 * SECONDS);
    story.cluster.voters().forEach(voter -> node(voter).checkpoints().slowDown(seconds * SECONDS));
    Machine machine = story.cluster.machine(id);
    comeBackEmpty(story, List.of(machine), 100 * SECONDS);

    story.world.runFor(3 * seconds * SECONDS);
    assertThat(Tree.statusOf(machine).counters().checkpointsInstalled()).isEqualTo(1);
    story.read(machine);
  }

  /** Two billion keys take 22 minutes at the default rate, and the log lasts four. */
  @Test
  @Tag("slow")
  void aCopyThatTakesHalfAnHourIsMadeOnce() {
    Story story = new Story(1, Setup.plain(3, 1).withCatchUp(200, 1, 1));
    keepWriting(story, 2 * SECONDS);
    for (String key : List.of("x", "y")) {
      Request.Builder put = story.workload.putOrCreateBucket().toBuilder();
      put.getWriteBuilder()
          .getPutBuilder()
          .getRecordBuilder()
          .setKey(copyFromUtf8(key.repeat(900)));
      story.workload.writeAt(node(story.leader()), put.build(), _ -> {});
    }
    Machine listener = story.cluster.machine("l1");
    comeBackEmpty(story, List.of(listener), 100 * SECONDS);
    story.await(() -> Tree.statusOf(listener).transfer() != null);
    long bytes = Objects.requireNonNull(Tree.statusOf(listener).transfer()).totalBytes();
    assertThat(bytes).as("seconds that the copy takes").isGreaterThan(1800);

    story.world.runFor(bytes * SECONDS);
    story.read(listener);
    assertThat(Tree.statusOf(listener).counters().checkpointBytesReceived()).isEqualTo(bytes);
  }

  private static void assertOneCheckpointIsEnough(Story story, Machine machine) {
    comeBackEmpty(story, List.of(machine));
    long start = story.world.now();
    ReplicaStatus.Transfer transfer = awaitHalfCopied(story, machine);
    long spoolStart = Tree.statusOf(machine).logBaseIndex();
    story.read(machine);

    assertThat(Tree.statusOf(machine).counters().checkpointsInstalled()).isEqualTo(1);
    assertThat(Tree.statusOf(story.cluster.machine(transfer.sourceId())).logBaseIndex())
        .isGreaterThan(spoolStart);
    assertThat(story.world.now() - start)
        .as("the rate limit")
        .isGreaterThan((transfer.totalBytes() - CHUNK_BYTES) * SECONDS / BYTES_PER_SECOND * 9 / 10);
  }

  private static void needRoom(Story story, DiskNeed need) {
    story.every(
        100 * MILLIS,
        () ->
            story
                .cluster
                .voters()
                .forEach(voter -> node(voter).replica().takeBackCheckpoints(Set.of(), 1, need)));
  }

  private static void restartAtLastChunk(Machine source) {
    Node run = node(source);
    run.checkpoints()
        .failAtLastChunk(
            () -> {
              if (run.process().isAlive()) {
                source.kill();
                source.start();
                restartAtLastChunk(source);
              }
            });
  }

  private static Story story(long seed, int listeners) {
    Story story =
        new Story(seed, Setup.plain(3, listeners).withCatchUp(200, CHUNK_BYTES, BYTES_PER_SECOND));
    keepWriting(story);
    return story;
  }

  static void keepWriting(Story story) {
    keepWriting(story, 50 * MILLIS);
  }

  private static void keepWriting(Story story, long gapNanos) {
    story
        .cluster
        .leaders()
        .forEach(
            leader -> story.workload.writeAt(leader, story.workload.putOrCreateBucket(), _ -> {}));
    story.world.after(gapNanos, () -> keepWriting(story, gapNanos));
  }

  static void comeBackEmpty(Story story, List<Machine> machines) {
    comeBackEmpty(story, machines, 0);
  }

  private static void comeBackEmpty(Story story, List<Machine> machines, long awayNanos) {
    machines.forEach(Machine::kill);
    machines.forEach(machine -> machine.disk().wipe());
    story.world.runFor(awayNanos);
    awaitCompaction(story);
    machines.forEach(Machine::start);
  }

  static void awaitCompaction(Story story) {
    long missed = story.committed() + 10;
    story.await(
        () ->
            story.cluster.voters().stream()
                .allMatch(m -> m.node() == null || Tree.statusOf(m).logBaseIndex() > missed));
  }

  static ReplicaStatus.Transfer awaitHalfCopied(Story story, Machine machine) {
    story.await(
        () -> {
          ReplicaStatus.Transfer transfer = Tree.statusOf(machine).transfer();
          return transfer != null && 2 * transfer.copiedBytes() >= transfer.totalBytes();
        });
    return Objects.requireNonNull(Tree.statusOf(machine).transfer());
  }
}

package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import java.util.Objects;
import quarry.meta.consensus.ReplicaStatus;
import quarry.meta.simulation.cluster.Machine;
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
  void aReceiverThatCrashesGoesBackToItsSource(long seed) {
    Story story = story(seed, 1);
    Machine listener = story.cluster.machine("l1");
    comeBackEmpty(story, List.of(listener));
    ReplicaStatus.Transfer before = awaitHalfCopied(story, listener);
    listener.kill();
    listener.start();

    ReplicaStatus.Transfer after = awaitHalfCopied(story, listener);
    story.read(listener);

    assertThat(after.sourceId()).isEqualTo(before.sourceId());
    assertThat(Tree.statusOf(listener).counters().snapshotBytesReceived())
        .isLessThan(before.totalBytes());
  }

  @OnManySeeds
  void aReceiverWhoseSourceDiesFindsAnother(long seed) {
    Story story = story(seed, 1);
    Machine listener = story.cluster.machine("l1");
    comeBackEmpty(story, List.of(listener));
    story.cluster.machine(awaitHalfCopied(story, listener).sourceId()).cutPower();
    story.read(listener);

    assertThat(Tree.statusOf(listener).counters().snapshotsInstalled()).isEqualTo(1);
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
  void aCorruptedCopyIsNeverInstalled(long seed) {
    Story story = story(seed, 1);
    Machine listener = story.cluster.machine("l1");
    story.cluster.setChunkCorruption(1);
    comeBackEmpty(story, List.of(listener));
    story.await(() -> story.world.probes().contains(Probe.SNAPSHOT_REJECTED));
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

    assertThat(Tree.statusOf(voter).counters().snapshotsInstalled()).isEqualTo(1);
  }

  @OnManySeeds
  void aCrowdOfEmptyListenersFillsFromOneAnother(long seed) {
    Story story = story(seed, 12);
    List<Machine> crowd = new Tree(story).listeners();
    comeBackEmpty(story, crowd);
    crowd.forEach(story::read);

    assertThat(crowd).allMatch(m -> Tree.statusOf(m).counters().snapshotsInstalled() == 1);
    assertThat(crowd).anyMatch(m -> Tree.statusOf(m).counters().snapshotBytesSent() > 0);
    assertThat(Tree.statusOf(story.leader()).counters().snapshotBytesSent()).isZero();
  }

  @OnManySeeds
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
    assertThat(Tree.statusOf(emptied).counters().snapshotsInstalled()).isEqualTo(1);
    assertThat(Tree.statusOf(behind).counters().snapshotsInstalled()).isZero();
  }

  private static void assertOneCheckpointIsEnough(Story story, Machine machine) {
    comeBackEmpty(story, List.of(machine));
    long start = story.world.now();
    ReplicaStatus.Transfer transfer = awaitHalfCopied(story, machine);
    long spoolStart = Tree.statusOf(machine).logBaseIndex();
    story.read(machine);

    assertThat(Tree.statusOf(machine).counters().snapshotsInstalled()).isEqualTo(1);
    assertThat(Tree.statusOf(story.cluster.machine(transfer.sourceId())).logBaseIndex())
        .isGreaterThan(spoolStart);
    assertThat(story.world.now() - start)
        .as("the rate limit")
        .isGreaterThan((transfer.totalBytes() - CHUNK_BYTES) * SECONDS / BYTES_PER_SECOND * 9 / 10);
  }

  private static Story story(long seed, int listeners) {
    Story story =
        new Story(seed, Setup.plain(3, listeners).withCatchUp(200, CHUNK_BYTES, BYTES_PER_SECOND));
    keepWriting(story);
    return story;
  }

  private static void keepWriting(Story story) {
    story
        .cluster
        .leaders()
        .forEach(
            leader -> story.workload.writeAt(leader, story.workload.putOrCreateBucket(), _ -> {}));
    story.world.after(50 * MILLIS, () -> keepWriting(story));
  }

  private static void comeBackEmpty(Story story, List<Machine> machines) {
    machines.forEach(Machine::kill);
    machines.forEach(machine -> machine.disk().wipe());
    awaitCompaction(story);
    machines.forEach(Machine::start);
  }

  private static void awaitCompaction(Story story) {
    long missed = story.committed() + 10;
    story.await(
        () ->
            story.cluster.voters().stream()
                .allMatch(m -> m.node() == null || Tree.statusOf(m).logBaseIndex() > missed));
  }

  private static ReplicaStatus.Transfer awaitHalfCopied(Story story, Machine machine) {
    story.await(
        () -> {
          ReplicaStatus.Transfer transfer = Tree.statusOf(machine).transfer();
          return transfer != null && 2 * transfer.copiedBytes() >= transfer.totalBytes();
        });
    return Objects.requireNonNull(Tree.statusOf(machine).transfer());
  }
}

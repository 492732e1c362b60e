package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.SECONDS;

import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Setup;

/** A listener with data returns while an empty one, which is filling, has the voter's one place. */
class LateListenerTest {
  @OnManySeeds
  void oneThatTheVotersLogStillReachesReplaysIt(long seed) {
    assertServesBeforeTheEmptyOne(seed, 5, 0);
  }

  @OnManySeeds
  void oneThatIsBehindEveryLogCopiesACheckpoint(long seed) {
    assertServesBeforeTheEmptyOne(seed, 300, 1);
  }

  private static void assertServesBeforeTheEmptyOne(long seed, int missedWrites, long copies) {
    Story story = new Story(seed, withOnePlaceAtEachNode());
    Machine late = story.cluster.machine("l1");
    Machine empty = story.cluster.machine("l2");
    empty.kill();
    empty.disk().wipe();
    write(story, 300);
    story.read(late);
    node(late).flush();
    story.world.runFor(SECONDS);
    late.kill();
    write(story, missedWrites);
    story.world.runFor(10 * SECONDS);
    empty.start();
    node(empty).checkpoints().slowConversions(1000 * SECONDS);
    story.await(() -> !Tree.parentIdOf(empty).isEmpty());
    story.world.runFor(2 * SECONDS);

    late.start();
    story.read(late);

    assertThat(Tree.statusOf(late).counters().checkpointsInstalled()).isEqualTo(copies);
    assertThat(node(empty).namespace().appliedIndex()).isZero();
    story.await(() -> Tree.statusOf(story.leader()).children().size() == 1);
  }

  private static Setup withOnePlaceAtEachNode() {
    Setup plain = Setup.plain(1, 2);
    return new Setup(
        plain.voters(),
        plain.listeners(),
        plain.latencyNanos(),
        plain.syncNanos(),
        plain.heartbeatNanos(),
        plain.maxLagNanos(),
        8_000,
        plain.batchBytes(),
        plain.cachedEntries(),
        1,
        plain.snapshotBytesPerSecond(),
        plain.mixedPaces(),
        plain.writeLimits());
  }

  private static void write(Story story, int count) {
    long goal = story.committed() + count;
    while (story.committed() < goal) {
      story.write();
    }
  }
}

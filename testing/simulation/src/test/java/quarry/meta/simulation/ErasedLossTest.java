package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.disk.Disk;
import quarry.meta.simulation.disk.DiskImage;
import quarry.meta.simulation.world.World;

/** A voter discards its log and loses power at once. */
class ErasedLossTest {
  @OnManySeeds
  void theLossOutlastsThePowerCutSoTheDiskCannotBeTrusted(long seed) {
    assertNoElection(seed, false, true);
  }

  @OnManySeeds
  void anEarlierVoterFileDoesNotCountUnlessItIsTrusted(long seed) {
    assertNoElection(seed, true, false);
  }

  /** Without its store it is blank, and a blank disk is never trusted. */
  @OnManySeeds
  void anEarlierVoterFileCannotBeTrustedEither(long seed) {
    assertNoElection(seed, true, true, Disk::damageState);
  }

  /** A store that has been flushed makes it look like a whole disk, but for the log's own note. */
  @Test
  void anEarlierVoterFileBesideAFlushedStoreCannotBeTrusted() {
    for (long seed = 1; seed <= 60; seed++) {
      assertNoElection(seed, true, true);
    }
  }

  @Test
  void theSimulatorKnowsAnEarlierVoterFileForAnOldCopy() {
    Disk disk = new Disk(new World(1, null), "v1");
    DiskImage earlier = disk.copy();
    disk.damageLog();
    DiskImage now = disk.copy();

    assertThat(disk.restore(now)).isFalse();
    assertThat(disk.restore(DiskImage.mix(now, earlier, now))).isTrue();
  }

  /** The two voters that are left both lack an acknowledged write. */
  private static void assertNoElection(long seed, boolean earlierVoterFile, boolean trusted) {
    assertNoElection(seed, earlierVoterFile, trusted, _ -> {});
  }

  private static void assertNoElection(
      long seed, boolean earlierVoterFile, boolean trusted, Consumer<Disk> moreHarm) {
    Story story = new Story(seed, 3, 0);
    Machine leader = story.leader();
    Machine victim = story.followers().get(0);
    Machine laggard = story.followers().get(1);
    laggard.kill();
    story.write();
    long term = story.term();

    leader.cutPower();
    victim.kill();
    moreHarm.accept(victim.disk());
    DiskImage mixed = loseLogAndPower(victim);
    if (earlierVoterFile) {
      victim.disk().restore(mixed);
    }
    victim.start(trusted);
    laggard.start();
    story.world.runFor(3 * SECONDS);

    assertThat(story.term()).isEqualTo(term);
  }

  /** Returns the folder as it is then, but with the voter file from before the loss. */
  private static DiskImage loseLogAndPower(Machine voter) {
    voter.kill();
    DiskImage earlier = voter.disk().copy();
    voter.disk().damageLog();
    voter.start();
    voter.cutPower();
    voter.disk().loseWatermarkFile();
    DiskImage now = voter.disk().copy();
    return DiskImage.mix(now, earlier, now);
  }
}

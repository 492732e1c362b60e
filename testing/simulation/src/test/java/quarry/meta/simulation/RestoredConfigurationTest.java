package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.status;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.simulation.cluster.Configuration;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Setup;
import quarry.meta.simulation.disk.DiskImage;

/**
 * Voters are removed from five, and the power is cut. One of the rest returns on a copy of its disk
 * and its configuration from before the removals, and keeps its watermark.
 */
class RestoredConfigurationTest {
  private record Restored(Story story, Machine voter) {}

  @Test
  void theClusterReturnsAfterTwoRemovals() {
    assertThat(restoreAfter(2, FormatLevel.SECOND).story().write()).isLessThan(2 * SECONDS);
  }

  @Test
  void theClusterReturnsAfterOneRemovalAtTheFirstLevel() {
    assertThat(restoreAfter(1, FormatLevel.FIRST).story().write()).isLessThan(2 * SECONDS);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/restored-configuration-stops-level-1.md",
      withExceptions = AssertionError.class)
  void theClusterReturnsAfterTwoRemovalsAtTheFirstLevel() {
    assertThat(restoreAfter(2, FormatLevel.FIRST).story().write()).isLessThan(2 * SECONDS);
  }

  @Test
  void theClusterNamesTheOldConfigurationAndReturnsOnceThatIsCorrected() {
    Restored restored = restoreAfter(2, FormatLevel.FIRST);
    Story story = restored.story();
    Machine voter = restored.voter();
    Machine sound =
        story.cluster.voters().stream().filter(each -> !each.equals(voter)).toList().getFirst();
    story.world.runFor(5 * SECONDS);
    assertThat(story.cluster.describe())
        .contains("The configuration of " + voter.id() + " records a voter");

    voter.kill();
    voter.configure(Configuration.of(status(sound).membership()));
    voter.start();

    assertThat(story.write()).isLessThan(2 * SECONDS);
    story.read(voter);
  }

  private static Restored restoreAfter(int removals, int level) {
    Story story = new Story(1, Setup.plain(5, 0), level);
    List<Machine> followers = story.followers();
    Machine voter = followers.getLast();
    DiskImage disk = voter.disk().copy();
    Configuration configuration = voter.configuration();
    for (Machine leaving : followers.subList(0, removals)) {
      story.removeVoter(leaving);
      leaving.kill();
    }
    story.write();
    story.world.runFor(6 * SECONDS);
    story.cluster.voters().forEach(Machine::cutPower);
    voter.disk().restore(disk);
    voter.configure(configuration);
    story.cluster.voters().forEach(Machine::start);
    return new Restored(story, voter);
  }
}

package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.Story.status;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.consensus.Peer;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.simulation.cluster.Configuration;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Setup;
import quarry.meta.simulation.disk.DiskImage;

/** A cluster stops at format level 1, and starts on this release. */
class FirstElectionTest {
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "3, false", "3, true", "5, true"})
  void noNodeServesAndNoWriteIsDecidedBeforeTheRaise(int voters, boolean rebooted) {
    Story story = stoppedAtFirstLevel(voters, 1);
    if (rebooted) {
      story.cluster.inService().forEach(Machine::cutPower);
    }
    story.cluster.inService().forEach(Machine::start);

    long end = story.world.now() + 3 * SECONDS;
    while (story.world.now() < end) {
      story.world.runFor(MILLIS / 10);
      for (Machine machine : story.cluster.inService()) {
        if (node(machine).isLeading() || node(machine).replica().gate().isServing()) {
          assertThat(node(machine).replica().formatLevel()).isEqualTo(FormatLevel.OLDEST_SERVED);
        }
      }
    }

    story.write();
    story.cluster.inService().forEach(story::read);
  }

  @Test
  void aVerifiedMajorityRaisesTheLevelWithoutADeadVoter() {
    Story story = stoppedAtFirstLevel(3, 0);
    story.cluster.voters().subList(0, 2).forEach(Machine::start);

    assertThat(story.write()).isLessThan(2 * SECONDS);
    story.removeVoter(story.cluster.machine("v3"));
  }

  @Test
  void oneEmptyDiskStopsARollCallUntilTheOthersAreTrusted() {
    Story story = stoppedAtFirstLevel(3, 0);
    story.cluster.voters().forEach(Machine::cutPower);
    story.cluster.machine("v3").disk().wipe();
    story.cluster.voters().forEach(Machine::start);
    assertNoElection(story, "v1", "v3 has lost data");

    story.cluster.voters().forEach(Machine::kill);
    story.cluster.voters().forEach(voter -> voter.start(true));

    story.write();
    story.read(story.cluster.machine("v3"));
  }

  @ParameterizedTest
  @CsvSource({"0, false, 15", "0, false, 100", "40, true, 100"})
  void aDiskCanBeTrustedAfterManyStartsWithoutALeader(
      int startsBefore, boolean logsNaming, int startsAfter) {
    trustAfterManyStarts(startsBefore, logsNaming, startsAfter);
  }

  @Test
  void aDiskCanBeTrustedIfOnlyOtherLogsNameAStartInTheMiddleOfMany() {
    trustAfterManyStarts(40, false, 100);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/many-restarts-defeat-trust-disk.md",
      withExceptions = AssertionError.class)
  void soCanOneIfEachOfThoseStartsHeardALeader() {
    Story story = new Story(1, Setup.plain(3, 0), FormatLevel.FIRST);
    Machine restarted = story.followers().getFirst();
    Machine emptied = story.followers().getLast();
    restarted.cutPower();
    hearLeaderAndKill(story, restarted);
    long before = story.committed();
    restarted.start();
    stepUntil(story, () -> story.committed() > before);
    restarted.cutPower();
    hearLeaderAndKill(story, restarted);
    story.cluster.stopForUpgrade();
    story.cluster.voters().forEach(Machine::cutPower);
    emptied.disk().wipe();

    story.cluster.voters().forEach(voter -> voter.start(true));

    story.write();
  }

  /** The leader gets no answer, so it names none of these starts. */
  private static void hearLeaderAndKill(Story story, Machine machine) {
    story.cluster.voters().forEach(other -> story.cut(machine, other));
    startAndKill(story, machine, 20);
    story.heal();
  }

  private static void trustAfterManyStarts(int startsBefore, boolean logsNaming, int startsAfter) {
    Story story = new Story(1, Setup.plain(3, 0), FormatLevel.FIRST);
    Machine restarted = story.followers().getFirst();
    Machine emptied = story.followers().getLast();
    restarted.cutPower();
    story.isolate(List.of(restarted));
    startAndKill(story, restarted, startsBefore);
    story.heal();
    long before = story.committed();
    restarted.start();
    // The cluster stops once the log names this start, and before the voter is verified.
    stepUntil(story, () -> story.committed() > before);
    if (logsNaming) {
      var log = Story.node(restarted).log();
      stepUntil(story, () -> log.last().getIndex() > before);
      AtomicBoolean synced = new AtomicBoolean();
      log.sync(() -> synced.set(true));
      stepUntil(story, synced::get);
    }
    story.cluster.stopForUpgrade();
    story.cluster.voters().forEach(Machine::cutPower);
    emptied.disk().wipe();
    startAndKill(story, restarted, startsAfter);

    story.cluster.voters().forEach(voter -> voter.start(true));

    story.write();
  }

  private static void stepUntil(Story story, BooleanSupplier condition) {
    long end = story.world.now() + SECONDS;
    while (!condition.getAsBoolean()) {
      assertThat(story.world.now()).isLessThan(end);
      story.world.runFor(MILLIS / 100);
    }
  }

  private static void startAndKill(Story story, Machine machine, int times) {
    for (int starts = 0; starts < times; starts++) {
      machine.start();
      story.world.runFor(100 * MILLIS);
      machine.kill();
    }
  }

  @Test
  void aConfigurationThatOmitsAVoterStopsARollCallUntilItIsCorrected() {
    Story story = stoppedAtFirstLevel(3, 0);
    Machine odd = story.cluster.machine("v2");
    Configuration right = odd.configuration();
    story.cluster.voters().forEach(Machine::cutPower);
    odd.configure(new Configuration(right.voters().subList(0, 2), 0));
    story.cluster.voters().forEach(Machine::start);
    assertNoElection(
        story, "v1", "configuration of v2 differ from this log's, which are v1, v2, v3");

    odd.kill();
    odd.configure(right);
    odd.start();

    assertThat(story.write()).isLessThan(2 * SECONDS);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/restored-configuration-stops-level-1.md",
      withExceptions = AssertionError.class)
  void aConfigurationThatListsALongRemovedVoterStopsNoRollCall() {
    Story story = stoppedAtFirstLevel(3, 0);
    Machine odd = story.cluster.machine("v2");
    List<Peer> listed = new ArrayList<>(odd.configuration().voters());
    listed.add(story.cluster.machine("v4").peer());
    story.cluster.voters().forEach(Machine::cutPower);
    odd.configure(new Configuration(listed, 0));

    story.cluster.voters().forEach(Machine::start);
    story.world.runFor(20 * SECONDS);

    assertThat(story.cluster.leaders())
        .as(status(story.cluster.machine("v1")).obstacle())
        .isNotEmpty();
  }

  /** Nothing on either machine tells this from two voters of which one has a new disk. */
  @Test
  void aRemovedVotersOldLogIsNotElectedBesideAnEmptiedVoter() {
    Story story = stoppedAtFirstLevel(2, 0);
    Machine stays = story.cluster.machine("v1");
    Machine removed = story.cluster.machine("v2");
    DiskImage beforeRemoval = removed.disk().copy();
    Configuration both = stays.configuration();
    story.cluster.voters().forEach(Machine::start);
    story.removeVoter(removed);
    story.write();

    stays.cutPower();
    removed.cutPower();
    stays.disk().wipe();
    removed.disk().restore(beforeRemoval);
    for (Machine machine : new Machine[] {stays, removed}) {
      machine.configure(both);
      machine.disk().loseWatermarkFile();
      machine.start();
    }

    assertNoElection(story, "v2", "v1 has lost data");
  }

  private static Story stoppedAtFirstLevel(int voters, int listeners) {
    Story story = new Story(1, Setup.plain(voters, listeners), FormatLevel.FIRST);
    story.cluster.stopForUpgrade();
    return story;
  }

  private static void assertNoElection(Story story, String candidate, String reason) {
    long term = story.term();
    story.world.runFor(3 * SECONDS);
    assertThat(story.term()).isEqualTo(term);
    assertThat(status(story.cluster.machine(candidate)).obstacle()).contains(reason);
  }
}

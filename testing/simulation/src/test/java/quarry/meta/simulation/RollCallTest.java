package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.Story.status;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.consensus.raft.Memberships;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Setup;
import quarry.meta.simulation.disk.Disk;
import quarry.meta.simulation.disk.DiskImage;

/** Schedules in which "every voter agrees" would be no proof, though few disks are harmed. */
class RollCallTest {
  @ParameterizedTest
  @CsvSource({"3, 2", "5, 2", "3, 1", "5, 1"})
  void anAbandonedRemovalAndAMinorityOfEmptyDisksLoseNoWrite(int voters, int level) {
    Story story = new Story(1, Setup.plain(voters, 0), level);
    Machine first = story.leader();
    List<Machine> followers = story.followers();
    Machine holder = followers.getFirst();
    List<Machine> emptied = followers.subList(1, 1 + voters / 2);
    List<Machine> lagging = followers.subList(1 + voters / 2, followers.size());
    story.isolate(List.of(first));
    story.ask(first, voter -> voter.removeVoter(holder.id()));
    story.world.runFor(100 * MILLIS);
    first.kill();
    lagging.forEach(Machine::kill);
    story.heal();
    story.write();
    long term = story.term();

    holder.kill();
    for (Machine victim : emptied) {
      victim.kill();
      victim.disk().wipe();
      victim.start();
    }
    first.start();
    lagging.forEach(Machine::start);
    story.world.runFor(5 * SECONDS);

    assertThat(story.term()).isEqualTo(term);
    holder.start();
    story.write();
  }

  /** By the survivor's log, the emptied disks are only half of the voters. */
  @ParameterizedTest
  @CsvSource({"3, 2, false", "5, 2, false", "3, 1, false", "3, 2, true", "5, 2, true"})
  void anAbandonedChangeDoesNotHideThatMostDisksWereEmptied(int voters, int level, boolean adds) {
    Story story = new Story(1, Setup.plain(voters, 0), level);
    Machine survivor = story.leader();
    List<Machine> emptied = story.followers().subList(0, 1 + voters / 2);
    List<Machine> lagging = story.followers().subList(1 + voters / 2, voters - 1);
    Machine added = story.cluster.machine("v" + (voters + 1));
    if (adds) {
      story.cluster.network().setExtraDelay(added.host(), 20 * MILLIS);
      added.start();
      story.ask(survivor, voter -> voter.addVoter(added.peer()));
      story.await(() -> node(added).isVerified());
      story.isolate(List.of(survivor, added));
    } else {
      story.isolate(List.of(survivor));
      story.ask(survivor, voter -> voter.removeVoter(emptied.getFirst().id()));
    }
    story.world.runFor(100 * MILLIS);
    assertThat(Memberships.voters(status(survivor).membership()).size()).isEven();
    survivor.kill();
    lagging.forEach(Machine::kill);
    story.write();
    long term = story.term();

    emptied.forEach(Machine::kill);
    emptied.forEach(victim -> victim.disk().wipe());
    story.heal();
    story.cluster.voters().forEach(Machine::start);
    story.world.runFor(5 * SECONDS);

    assertThat(story.term()).isEqualTo(term);
    assertThat(status(survivor).obstacle()).contains("majority of the voters have lost data");
  }

  @Test
  void aPausedLeaderWithAnAbandonedRemovalCommitsNothing() {
    Story story = new Story(1, 3, 0);
    Machine paused = story.leader();
    Machine holder = story.followers().getFirst();
    Machine emptied = story.followers().getLast();
    story.isolate(List.of(paused));
    story.ask(paused, voter -> voter.removeVoter(holder.id()));
    story.world.runFor(20 * MILLIS);
    node(paused).process().pause(4 * SECONDS, true);
    story.write();

    emptied.kill();
    emptied.disk().wipe();
    story.heal();
    story.isolate(List.of(holder));
    story.await(() -> node(paused).process().isRunning());
    emptied.start();
    story.world.runFor(500 * MILLIS);

    assertThat(story.servesRead(paused)).isFalse();
  }

  @Test
  void aLeaderThatWakesNowAndThenCannotCollectEveryVoterOneByOne() {
    Story story = new Story(1, 5, 0);
    Machine stale = story.leader();
    List<Machine> others = story.followers();
    List<DiskImage> copies = others.stream().map(voter -> voter.disk().copy()).toList();
    long commit = status(stale).commitIndex();
    story.isolate(List.of(stale));
    node(stale).process().pause(4 * SECONDS, true);
    story.write();

    for (int i = 0; i < others.size(); i++) {
      Machine victim = others.get(i);
      victim.cutPower();
      victim.disk().restore(copies.get(i));
      story.heal();
      story.isolate(List.of(stale, victim));
      victim.start();
      story.await(() -> node(stale).process().isRunning());
      story.world.runFor(100 * MILLIS);
      node(stale).process().pause(4 * SECONDS, true);
      story.heal();
      story.isolate(List.of(stale));
      story.await(() -> node(victim).isVerified());
    }
    assertThat(status(stale).role()).isEqualTo("leader");
    assertThat(status(stale).commitIndex()).isEqualTo(commit);
  }

  @Test
  void aFolderLeftBehindWithItsMarkIsNotCountedAgain() {
    Story story = new Story(1, 3, 0);
    Machine leader = story.leader();
    Machine moved = story.followers().getFirst();
    Machine lagging = story.followers().getLast();
    moved.kill();
    Disk.LeftBehind left = moved.disk().moveTo(null);
    moved.start();
    story.await(() -> node(moved).isVerified());
    story.write();
    story.isolate(List.of(lagging));
    story.write();
    long term = story.term();

    moved.kill();
    moved.disk().moveTo(left);
    story.heal();
    story.isolate(List.of(leader));
    moved.start();
    story.world.runFor(5 * SECONDS);

    assertThat(story.term()).isEqualTo(term);
  }

  @Test
  void twoDamagedStoresOfThreeLoseNothingIfTheCrashUndoesTheirTrim() {
    Story story = new Story(1, Setup.plain(3, 0).withCatchUp(2_000, 4_000, 1_000_000));
    List<Machine> victims = writeUntilFollowersTrim(story);
    long written = story.committed();
    damageStores(story, victims);

    assertThat(story.committed()).isGreaterThan(written);
  }

  @Test
  void twoDamagedStoresOfThreeAreFilledFromTheThird() {
    Story story = new Story(1, Setup.plain(3, 0).withCatchUp(2_000, 4_000, 1_000_000));
    List<Machine> victims = writeUntilFollowersTrim(story);
    // A crash could undo a trim that is not synced, and the whole log would then rebuild the store.
    long written = story.committed();
    story.await(() -> victims.stream().allMatch(victim -> victim.disk().lastIndex() >= written));
    damageStores(story, victims);

    assertThat(victims)
        .allMatch(victim -> node(victim).replica().status().counters().checkpointsInstalled() == 1);
  }

  private static List<Machine> writeUntilFollowersTrim(Story story) {
    List<Machine> victims = story.followers();
    while (victims.stream().anyMatch(v -> node(v).replica().status().logBaseIndex() == 0)) {
      story.write();
    }
    story.write();
    return victims;
  }

  private static void damageStores(Story story, List<Machine> victims) {
    victims.forEach(Machine::kill);
    victims.forEach(victim -> victim.disk().damageState());
    victims.forEach(Machine::start);

    victims.forEach(story::read);
    story.write();
  }
}

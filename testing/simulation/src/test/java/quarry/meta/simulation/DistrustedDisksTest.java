package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.Story.status;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.disk.DiskImage;

/** Voters that come back with empty, damaged or old disks. */
class DistrustedDisksTest {
  enum Harm {
    WIPED,
    DAMAGED,
    ROLLED_BACK,
    ROLLED_BACK_BEHIND_ITS_MARK
  }

  @ParameterizedTest
  @EnumSource
  void aHarmedVoterAndTwoThatMissedAWriteElectNobody(Harm harm) {
    Story story = new Story(1, 5, 0);
    Machine leader = story.leader();
    List<Machine> followers = story.followers();
    Machine victim = followers.get(0);
    DiskImage before = victim.disk().copy();
    story.isolate(followers.subList(2, 4));
    story.write();
    long term = story.term();

    victim.kill();
    switch (harm) {
      case WIPED -> victim.disk().wipe();
      case DAMAGED -> victim.disk().damageLog();
      case ROLLED_BACK, ROLLED_BACK_BEHIND_ITS_MARK -> victim.disk().restore(before);
    }
    if (harm == Harm.ROLLED_BACK) {
      victim.cutPower();
    }
    story.heal();
    story.isolate(List.of(leader, followers.get(1)));
    victim.start();
    story.world.runFor(5 * SECONDS);

    assertThat(story.term()).isEqualTo(term);
    story.heal();
    story.await(() -> node(victim).isVerified());
    story.read(victim);
  }

  @OnManySeeds
  void aProcessCrashCostsNoStanding(long seed) {
    Story story = new Story(seed, 3, 0);
    List<Machine> followers = story.followers();
    story.leader().cutPower();
    followers.forEach(Machine::kill);
    followers.forEach(Machine::start);

    assertThat(story.write()).isLessThan(SECONDS);
  }

  @OnManySeeds
  void afterASitePowerCutEveryVoterTogetherRecoversDespiteTwoBadDisks(long seed) {
    Story story = new Story(seed, 5, 0);
    Machine leader = story.leader();
    Machine follower = story.followers().getFirst();
    DiskImage before = leader.disk().copy();
    story.write();
    story.cluster.voters().forEach(Machine::cutPower);
    leader.disk().restore(before);
    follower.disk().wipe();
    story.cluster.voters().forEach(Machine::start);

    assertThat(story.write()).isLessThan(2 * SECONDS);
    story.cluster.voters().forEach(story::read);
  }

  @OnManySeeds
  void aClusterThatLacksAVoterAfterAPowerCutWaitsUntilItsDisksAreTrusted(long seed) {
    Story story = new Story(seed, 3, 0);
    List<Machine> survivors = story.followers();
    Machine gone = story.leader();
    long term = story.term();
    story.cluster.voters().forEach(Machine::cutPower);
    survivors.forEach(Machine::start);
    story.world.runFor(3 * SECONDS);

    assertThat(story.term()).isEqualTo(term);
    assertThat(status(survivors.getFirst()).waitingFor()).containsExactly(gone.id());
    assertThat(status(survivors.getFirst()).obstacle()).contains(gone.id(), "--trust-disk");

    survivors.forEach(Machine::kill);
    survivors.forEach(voter -> voter.start(true));
    assertThat(story.write()).isLessThan(2 * SECONDS);
  }

  @OnManySeeds
  void anEmptiedDiskCannotBeTrustedEvenAfterAnotherRestart(long seed) {
    Story story = new Story(seed, 3, 0);
    Machine emptied = story.followers().getFirst();
    long term = story.term();
    story.leader().cutPower();
    emptied.cutPower();
    emptied.disk().wipe();
    for (int restarts = 0; restarts < 2; restarts++) {
      emptied.start(true);
      story.world.runFor(3 * SECONDS);

      assertThat(node(emptied).isVerified()).isFalse();
      emptied.cutPower();
    }
    assertThat(story.term()).isEqualTo(term);
  }

  @OnManySeeds
  void aClusterRefusesToGoOnWhenAMajorityIsKnownToHaveLostData(long seed) {
    Story story = new Story(seed, 3, 0);
    Machine survivor = story.leader();
    for (Machine voter : story.followers()) {
      voter.kill();
      voter.disk().wipe();
      voter.start();
    }
    long committed = story.committed();

    assertThat(story.acceptsWrite(survivor)).isFalse();
    story.world.runFor(3 * SECONDS);
    assertThat(story.committed()).isEqualTo(committed);
    assertThat(status(survivor).obstacle()).contains("majority of the voters have lost data");
  }

  @OnManySeeds
  void oldDisksAndAStaleLeaderCannotReviveAnOldMembership(long seed) {
    Story story = new Story(seed, 3, 0);
    Machine stale = story.leader();
    List<Machine> victims = story.followers();
    List<DiskImage> copies = victims.stream().map(voter -> voter.disk().copy()).toList();
    node(stale).process().pause(4 * SECONDS, true);
    story.isolate(List.of(stale));
    List<Machine> added = List.of(story.cluster.machine("v4"), story.cluster.machine("v5"));
    added.forEach(story::addVoter);
    story.write();

    story.heal();
    story.isolate(added);
    for (int i = 0; i < victims.size(); i++) {
      victims.get(i).cutPower();
      victims.get(i).disk().restore(copies.get(i));
    }
    story.await(() -> node(stale).process().isRunning());
    victims.forEach(Machine::start);

    assertThat(story.acceptsWrite(stale)).isFalse();
    assertThat(story.servesRead(stale)).isFalse();
    story.heal();
    story.write();
  }

  @OnManySeeds
  void aPowerCutDuringARemovalDoesNotStrandTheCluster(long seed) {
    Story story = new Story(seed, 3, 0);
    Machine leader = story.leader();
    Machine leaving = story.followers().getFirst();
    story.isolate(List.of(leader));
    story.ask(leader, voter -> voter.removeVoter(leaving.id()));
    story.await(() -> leader.disk().lastIndex() > story.committed());
    story.cluster.voters().forEach(Machine::cutPower);
    story.heal();
    story.cluster.voters().forEach(Machine::start);

    assertThat(story.write()).isLessThan(2 * SECONDS);
  }
}

package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.CatchUpTest.awaitCompaction;
import static quarry.meta.simulation.CatchUpTest.comeBackEmpty;
import static quarry.meta.simulation.CatchUpTest.keepWriting;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.consensus.ReplicaStatus;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Setup;
import quarry.meta.simulation.world.Probe;

/** Chains of listeners, conversions on voters, and disks that hold only one store. */
class FillTest {
  @ParameterizedTest
  @CsvSource({"4, true", "1, false"})
  void aFollowerConvertsOnlyForSmallerListeners(int cores, boolean converts) {
    Story story = story(1, 6);
    story.cluster.voters().forEach(voter -> node(voter).checkpoints().setCores(cores));
    List<Machine> crowd = new Tree(story).listeners();
    comeBackEmpty(story, crowd);
    crowd.forEach(story::read);

    assertThat(story.world.probes().contains(Probe.CONVERTED_FOR_LISTENERS)).isEqualTo(converts);
  }

  @OnManySeeds
  void aChainGoesOnWithTheSameCheckpointWhenAMemberDies(long seed) {
    Story story = story(seed, 16);
    List<Machine> crowd = new Tree(story).listeners();
    comeBackEmpty(story, crowd);
    Machine follower = awaitFollower(story, crowd);
    ReplicaStatus.Transfer before = transferOf(follower).orElseThrow();
    story.cluster.machine(before.sourceId()).cutPower();
    story.read(follower);

    assertThat(Tree.statusOf(follower).counters().checkpointBytesReceived())
        .isEqualTo(before.totalBytes());
  }

  @OnManySeeds
  @Tag("slow")
  void aMemberWhoseDiskHangsLeavesItsChain(long seed) {
    Story story = story(seed, 16);
    List<Machine> crowd = new Tree(story).listeners();
    comeBackEmpty(story, crowd);
    Machine follower = awaitFollower(story, crowd);
    Machine hung = story.cluster.machine(transferOf(follower).orElseThrow().sourceId());
    node(hung).checkpoints().stallReceiver(10_000 * SECONDS);
    story.world.runFor(8 * SECONDS);

    assertThat(transferOf(follower).map(ReplicaStatus.Transfer::sourceId))
        .isNotEqualTo(Optional.of(hung.id()));
    crowd.stream().filter(listener -> !listener.equals(hung)).forEach(story::read);
  }

  @OnManySeeds
  void aListenerWithRoomForOneStoreDropsItsOwnAndComesBack(long seed) {
    Story story = story(seed, 1);
    Machine listener = leaveBehind(story);
    listener.start();
    node(listener).fitOnlyOneStore();
    story.read(listener);

    assertThat(story.world.probes()).contains(Probe.STORE_DROPPED);
  }

  @OnManySeeds
  void itKeepsItsStoreWhileNoMajorityOfTheVotersAnswers(long seed) {
    Story story = story(seed, 2);
    Machine listener = leaveBehind(story);
    List<Machine> majority = List.of(story.followers().getFirst(), story.leader());
    majority.forEach(Machine::kill);
    listener.start();
    node(listener).fitOnlyOneStore();
    story.world.runFor(60 * SECONDS);

    assertThat(transferOf(listener).orElseThrow().lackingBytes()).isPositive();
    assertThat(story.world.probes()).doesNotContain(Probe.STORE_DROPPED);
    majority.forEach(Machine::start);
    story.read(listener);
  }

  /** Stops a listener that has a store, until the others' logs have passed it. */
  private static Machine leaveBehind(Story story) {
    Machine listener = story.cluster.machine("l1");
    node(listener).flush();
    story.world.runFor(3 * SECONDS);
    listener.kill();
    story.world.runFor(5 * SECONDS);
    awaitCompaction(story);
    return listener;
  }

  /** Returns a listener that has begun to copy from another, which is itself still copying. */
  private static Machine awaitFollower(Story story, List<Machine> crowd) {
    story.await(() -> crowd.stream().anyMatch(listener -> isFollower(story, listener)));
    return crowd.stream().filter(listener -> isFollower(story, listener)).findFirst().orElseThrow();
  }

  private static boolean isFollower(Story story, Machine listener) {
    return transferOf(listener)
        .filter(transfer -> transfer.copiedBytes() > 0)
        .flatMap(transfer -> transferOf(story.cluster.machine(transfer.sourceId())))
        .isPresent();
  }

  private static Optional<ReplicaStatus.Transfer> transferOf(Machine machine) {
    return Optional.ofNullable(Tree.statusOf(machine).transfer());
  }

  private static Story story(long seed, int listeners) {
    Story story = new Story(seed, Setup.plain(3, listeners).withCatchUp(200, 64, 200));
    keepWriting(story);
    return story;
  }
}

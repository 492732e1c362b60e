package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.consensus.wire.NodeList;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.consensus.wire.RelayMessage;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;

/** How the tree forms and repairs itself. A node feeds four others. All times are simulated. */
class RelayTreeTest {
  @Test
  void aFloodOfDirectoriesIsNotPassedOn() {
    Story story = new Story(1, 1, 6);
    Node relay =
        story.cluster.inService().stream()
            .filter(machine -> !machine.isVoter())
            .map(Story::node)
            .filter(listener -> !listener.replica().status().children().isEmpty())
            .findFirst()
            .orElseThrow();
    Machine parent = story.cluster.machine(relay.replica().status().self().getParentId());
    PeerMessage directory =
        PeerMessage.newBuilder()
            .setRelay(RelayMessage.newBuilder().setDirectory(NodeList.getDefaultInstance()))
            .build();
    long eventsBefore = story.world.eventCount();
    for (int i = 0; i < 1000; i++) {
      relay.replica().onMessage(parent.peer(), parent.isVoter(), directory);
    }

    assertThat(story.world.eventCount() - eventsBefore).isLessThan(10);
  }

  @OnManySeeds
  void theTreeIsAsShallowAsItCanBeAndSparesTheLeader(long seed) {
    Story story = new Story(seed, 3, 20);
    Tree tree = new Tree(story);
    story.await(() -> tree.depth() == 2 && tree.childrenOf(story.leader()).isEmpty());

    assertThat(story.cluster.inService()).allMatch(m -> tree.childrenOf(m).size() <= 4);
  }

  @OnManySeeds
  void everyNodeLearnsOfEveryOtherAndForgetsTheDead(long seed) {
    Story story = new Story(seed, 3, 12);
    Tree tree = new Tree(story);
    story.await(
        () -> tree.listeners().stream().allMatch(m -> node(m).replica().directory().size() == 15));

    tree.relay().cutPower();
    story.world.runFor(5 * SECONDS);

    assertThat(tree.listeners())
        .allSatisfy(
            m ->
                assertThat(node(m).replica().directory())
                    .hasSize(14)
                    .allMatch(NodeInfo::getServing));
  }

  @OnManySeeds
  void theChildrenOfAKilledRelayAnswerAgainWithinATenthOfASecond(long seed) {
    Story story = new Story(seed, 3, 12);
    Tree tree = new Tree(story);
    tree.relay().kill();

    assertThat(tree.timeUntilAllAnswer(tree.listeners())).isLessThan(100 * MILLIS);
  }

  @OnManySeeds
  void theChildrenOfAPausedRelayAnswerAgainWithinHalfASecond(long seed) {
    Story story = new Story(seed, 3, 12);
    Tree tree = new Tree(story);
    Machine relay = tree.relay();
    List<Machine> children = tree.childrenOf(relay);
    node(relay).process().pause(10 * SECONDS, false);
    story.write();

    assertThat(tree.timeUntilAllAnswer(children)).isLessThan(500 * MILLIS);
  }

  @OnManySeeds
  void aSlowRelayLosesItsChildrenAndDoesNotWinThemBack(long seed) {
    Story story = new Story(seed, 3, 12);
    Tree tree = new Tree(story);
    Machine relay = tree.relay();
    List<Machine> children = tree.childrenOf(relay);
    story.cluster.network().setExtraDelay(relay.host(), 150 * MILLIS);
    story.world.runFor(SECONDS);

    for (int second = 0; second < 10; second++) {
      assertThat(children).noneMatch(child -> Tree.parentIdOf(child).equals(relay.id()));
      story.world.runFor(SECONDS);
    }
  }

  @OnManySeeds
  void aFollowerThatHasLostItsLeaderLosesItsChildren(long seed) {
    Story story = new Story(seed, 5, 4);
    Tree tree = new Tree(story);
    story.await(() -> tree.childrenOf(story.leader()).isEmpty());
    Machine follower = tree.parentOf(tree.listeners().getFirst());
    List<Machine> children = tree.childrenOf(follower);
    story.cutBothWays(follower, story.leader());
    story.write();

    assertThat(tree.timeUntilAllAnswer(children)).isLessThan(500 * MILLIS);
  }

  @OnManySeeds
  void aNewLeaderHandsItsChildrenOverWithoutARefusedRead(long seed) {
    Story story = new Story(seed, 3, 6);
    Tree tree = new Tree(story);
    story.await(() -> tree.childrenOf(story.leader()).isEmpty());
    Machine successor = story.followers().getFirst();
    assertThat(tree.childrenOf(successor)).isNotEmpty();
    story.ask(story.leader(), voter -> voter.transferLeadership(successor.id()));

    long deadline = story.world.now() + 500 * MILLIS;
    while (story.world.now() < deadline) {
      assertThat(tree.listeners()).allMatch(story::servesRead);
    }
    assertThat(story.leader()).isEqualTo(successor);
    assertThat(tree.childrenOf(successor)).isEmpty();
  }

  @OnManySeeds
  void aListenerThatReachesOnlyTheLeaderIsFedAndAnsweredByIt(long seed) {
    Story story = new Story(seed, 3, 1);
    Machine listener = story.cluster.machine("l1");
    story.followers().forEach(follower -> story.cutBothWays(listener, follower));
    story.write();
    story.read(listener);

    assertThat(Tree.parentIdOf(listener)).isEqualTo(story.leader().id());
  }

  @OnManySeeds
  void listenersLeaveAVoterThatHasBeenRemoved(long seed) {
    Story story = new Story(seed, 3, 3);
    Tree tree = new Tree(story);
    story.await(() -> tree.childrenOf(story.leader()).isEmpty());
    Machine removed = tree.parentOf(tree.listeners().getFirst());
    story.removeVoter(removed);
    story.write();

    assertThat(tree.timeUntilAllAnswer(tree.listeners())).isLessThan(SECONDS);
  }

  @OnManySeeds
  void aSeedWithAVotersOldAddressDoesNotKeepAListenerFromItsNewOne(long seed) {
    Story story = new Story(seed, 2, 1);
    Machine listener = story.cluster.machine("l1");
    Machine moved = story.cluster.machine("v2");
    story.removeVoter(moved);
    moved.kill();
    moved.changeAddress();
    story.addVoter(moved);
    story.read(listener);
    story.cutBothWays(listener, moved);
    story.removeVoter(story.cluster.machine("v1"));
    story.write();
    story.world.runFor(3 * SECONDS);
    story.heal();
    story.read(listener);

    assertThat(Tree.parentIdOf(listener)).isEqualTo(moved.id());
  }

  @OnManySeeds
  void writesDoNotWaitForListenersThatAreAllPaused(long seed) {
    Story story = new Story(seed, 3, 6);
    new Tree(story).listeners().forEach(m -> node(m).process().pause(20 * SECONDS, false));

    for (int i = 0; i < 100; i++) {
      assertThat(story.write()).isLessThan(100 * MILLIS);
    }
  }
}

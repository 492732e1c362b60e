package quarry.meta.simulation;

import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.simulation.cluster.Machine;

/** Whom a killed listener asks, when its store may be behind its log and its seeds out of date. */
class RestartedListenerTest {
  @OnManySeeds
  void itFindsTheVotersWhileItsOnlySeedIsDown(long seed) {
    Story story = new Story(seed, 3, 1);
    Machine listener = story.cluster.machine("l1");
    Machine down = story.followers().getFirst();
    down.kill();

    assertServesAfterKill(story, listener, down);
  }

  @OnManySeeds
  void itFindsTheVoterThatReplacedItsSeedWhileItRan(long seed) {
    Story story = new Story(seed, 1, 1);
    Machine listener = story.cluster.machine("l1");
    Machine founder = story.leader();
    story.addVoter(story.cluster.machine("v2"));
    story.removeVoter(founder);
    story.read(listener);
    founder.kill();

    assertServesAfterKill(story, listener, founder);
  }

  @OnManySeeds
  void itAsksItsSeedWhenEveryVoterInItsLogIsGone(long seed) {
    Story story = new Story(seed, 1, 1);
    Machine listener = story.cluster.machine("l1");
    Machine founder = story.leader();
    Machine successor = story.cluster.machine("v2");
    listener.kill();
    story.addVoter(successor);
    story.removeVoter(founder);
    founder.cutPower();
    listener.fixSeeds(List.of(successor.peer()));
    listener.start();

    story.read(listener);
  }

  /** How much of the unsynced log survives is chance, so this tries many times. */
  @Test
  void itFindsTheVotersAfterAPowerCutWhileItsOnlySeedIsDown() {
    for (long seed = 1; seed <= 64; seed++) {
      Story story = new Story(seed, 3, 1);
      Machine listener = story.cluster.machine("l1");
      Machine down = story.followers().getFirst();
      down.kill();
      story.world.runFor(SECONDS);
      listener.cutPower();

      assertServesAgain(story, listener, down);
    }
  }

  private static void assertServesAfterKill(Story story, Machine listener, Machine onlySeed) {
    // A real kill keeps what was written. A simulated one keeps only what was synced.
    Story.node(listener).log().sync(() -> {});
    story.world.runFor(SECONDS);
    listener.kill();
    assertServesAgain(story, listener, onlySeed);
  }

  private static void assertServesAgain(Story story, Machine listener, Machine onlySeed) {
    // Lets the voters give up on it, so that nothing of theirs is still on its way.
    story.world.runFor(5 * SECONDS);
    listener.fixSeeds(List.of(onlySeed.peer()));
    listener.start();

    story.read(listener);
  }
}

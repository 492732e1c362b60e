package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Setup;

/** An empty listener that names a history takes up no other, from a log or from a checkpoint. */
class NamedListenerTest {
  static IntStream seeds() {
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itServesNothingUntilItIsGivenTheVotersHistory(int seed) {
    Random random = new Random(seed * 7919L);
    long retentionBytes = seed % 2 == 0 ? 200 : 1 << 20;
    Story story = new Story(seed, Setup.plain(3, 2).withCatchUp(retentionBytes, 4_000, 20_000));
    for (int writes = random.nextInt(100); writes > 0; writes--) {
      story.write();
    }
    long history = node(story.leader()).replica().gate().historyId();
    Machine named = story.cluster.machine("l1");
    Machine bare = story.cluster.machine("l2");
    if (seed % 3 == 0) {
      // A listener that is itself still empty names no history in what it passes on.
      named.fixSeeds(List.of(bare.peer()));
    }
    restartEmpty(bare, 0);
    story.world.runFor(random.nextInt(200) * MILLIS);
    restartEmpty(named, history + 1);

    for (int step = 0; step < 3; step++) {
      story.write();
      assertThat(story.servesRead(named)).isFalse();
    }
    assertThat(node(named).replica().gate().historyId()).isZero();

    restartEmpty(named, history);
    story.read(named);
  }

  private static void restartEmpty(Machine listener, long history) {
    listener.kill();
    listener.disk().wipe();
    listener.nameHistory(history);
    listener.start();
  }
}

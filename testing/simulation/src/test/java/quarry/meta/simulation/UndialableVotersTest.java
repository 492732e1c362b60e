package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.world.World;

/** Voters whose open links work, and which take no new connection. */
class UndialableVotersTest {
  @ParameterizedTest
  @CsvSource({"2, 1", "3, 1", "3, 2", "5, 1", "5, 4", "2, 2", "3, 3", "5, 5"})
  void theLeadMovesOnceIfAnyVoterCanBeDialledAndOtherwiseStays(int voters, int closed) {
    Story story = new Story(10L * voters + closed, voters, 0);
    List<Machine> all =
        Stream.concat(Stream.of(story.leader()), story.followers().stream()).toList();
    long term = story.term();

    dial(story, all, all.subList(0, closed), 20);

    assertThat(story.term()).isEqualTo(closed == voters ? term : term + 1);
    assertThat(story.leader())
        .isIn(closed == voters ? all.subList(0, 1) : all.subList(closed, voters));
    story.write();
  }

  @Test
  void briefFailuresMoveNothing() {
    Story story = new Story(1, 3, 0);
    List<Machine> leader = List.of(story.leader());
    List<Machine> all = story.cluster.inService();
    long term = story.term();
    for (int spell = 0; spell < 3; spell++) {
      dial(story, all, leader, 2);
      dial(story, all, List.of(), 1);
    }
    assertThat(story.term()).isEqualTo(term);
  }

  private static void dial(Story story, List<Machine> all, List<Machine> closed, int rounds) {
    for (int round = 0; round < rounds; round++) {
      story.world.runFor(3 * World.SECONDS);
      for (Machine from : all) {
        all.forEach(to -> Story.node(from).voter().onDialled(to.id(), !closed.contains(to)));
      }
    }
  }
}

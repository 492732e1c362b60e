package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;

/** No one voter's clock carries the log's time away. */
class LogTimeTest {
  private static final long YEAR = 365 * 86_400 * SECONDS;

  @ParameterizedTest
  @CsvSource({"2, 1", "2, -1", "3, 1", "3, -1", "4, 1", "4, -1", "5, 1", "5, -1"})
  void theLeadersClockIsOutvotedAndNamed(int voters, int years) {
    Story story = new Story(1, voters, 0);
    Machine right = story.followers().getFirst();
    story.leader().clock().stepWall(years * YEAR);
    story.world.runFor(12 * SECONDS);

    assertLogFollows(story, right);
    assertThat(problem(story)).contains(story.leader().id() + " reads").doesNotContain("stuck");
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "-1, true", "-1, false"})
  void ofTwoClocksThatAreLeftTheWrongOneIsIgnoredFromANewLeadersFirstWrite(
      int years, boolean first) {
    Story story = new Story(2, 3, 0);
    List<Machine> left = first ? story.followers() : story.followers().reversed();
    left.getFirst().clock().stepWall(years * YEAR);
    story.isolate(List.of(story.leader()));
    story.await(() -> left.stream().anyMatch(voter -> node(voter).isLeading()));

    assertLogFollows(story, left.getLast());
    story.world.runFor(12 * SECONDS);
    assertLogFollows(story, left.getLast());
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 1", "3, -1", "5, 1", "5, -1"})
  void anIdleLogKeepsTheRightTimeWhateverItsLeadersClockSays(int voters, int years) {
    Story story = new Story(4, voters, 0);
    Machine right = story.followers().getFirst();
    story.leader().clock().stepWall(years * YEAR);
    long committed = story.committed();

    assertIdleLogFollows(story, right);
    assertThat(story.committed() - committed).as("about an entry a second").isBetween(25L, 40L);
  }

  /** Without entries for the time, the clock that is behind would be nearer to the last entry. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void afterAnIdleSpellANewLeaderIgnoresTheOneOfTwoClocksThatIsBehind(boolean first) {
    Story story = new Story(5, 3, 0);
    List<Machine> left = first ? story.followers() : story.followers().reversed();
    story.world.runFor(120 * SECONDS);
    left.getFirst().clock().stepWall(-60 * SECONDS);
    story.isolate(List.of(story.leader()));
    story.await(() -> left.stream().anyMatch(voter -> node(voter).isLeading()));

    assertIdleLogFollows(story, left.getLast());
  }

  @Test
  void aLogThatIsStuckAheadSaysSoAndIsReset() {
    Story story = new Story(3, 3, 1);
    List<Machine> voters = story.cluster.voters();
    voters.forEach(voter -> voter.clock().stepWall(YEAR));
    story.world.runFor(SECONDS);
    assertLogFollows(story, voters.getFirst());
    voters.forEach(voter -> voter.clock().stepWall(-YEAR));
    story.world.runFor(SECONDS);
    story.write();
    assertThat(problem(story)).contains("stuck", "reset-time");

    List<Reply> replies = new ArrayList<>();
    node(story.leader()).writePath().resetTime("", false, replies::add);
    story.await(() -> !replies.isEmpty());

    assertThat(replies.getFirst().getError()).isEqualTo(ErrorCode.OK);
    assertLogFollows(story, voters.getFirst());
    assertThat(problem(story)).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "journal/assumptions.md", withExceptions = AssertionError.class)
  void aSoleVotersWrongClockIsIgnored() {
    Story story = new Story(1, 1, 1);
    story.leader().clock().stepWall(YEAR);

    assertLogFollows(story, story.cluster.machines().getLast());
  }

  /** Simulated clocks start up to two seconds apart, and drift. */
  private static void assertLogFollows(Story story, Machine right) {
    story.write();
    story.world.runFor(100 * MILLIS);
    assertThat(node(story.leader()).namespace().totals().timeMs())
        .isCloseTo(right.clock().wallMillis(), within(4000L));
  }

  private static void assertIdleLogFollows(Story story, Machine right) {
    for (int second = 0; second < 30; second++) {
      story.world.runFor(SECONDS);
      assertThat(node(right).namespace().totals().timeMs())
          .isCloseTo(right.clock().wallMillis(), within(5000L));
    }
  }

  private static String problem(Story story) {
    Node leader = node(story.leader());
    return leader.voter().clocks().problem(leader.namespace().totals().timeMs());
  }
}

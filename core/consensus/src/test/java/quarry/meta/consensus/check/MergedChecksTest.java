package quarry.meta.consensus.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.CheckMessage;
import quarry.meta.consensus.wire.Position;

class MergedChecksTest {
  private final MergedChecks checks = new MergedChecks();

  @Test
  void aChildIsAnsweredOnlyByACheckThatStartedAfterItAsked() {
    ask("early", 10, 4);
    ask("late", 20, 5);

    assertThat(answersAfter(3)).isEmpty();
    assertThat(answersAfter(4)).containsExactly("early 10");
    assertThat(answersAfter(5)).containsExactly("late 20");
  }

  @Test
  void oneAnswerCoversSeveralChecksOfAChild() {
    ask("child", 10, 4);
    ask("child", 11, 5);

    assertThat(answersAfter(5)).containsExactly("child 11");
  }

  private void ask(String child, long checkId, long ticket) {
    checks.add(
        new Peer(child, child), CheckMessage.newBuilder().setCheckId(checkId).build(), ticket);
  }

  private List<String> answersAfter(long ownCheckId) {
    List<String> answers = new ArrayList<>();
    checks.onAnswered(ownCheckId, Position.getDefaultInstance());
    checks.flush((child, answer) -> answers.add(child.id() + " " + answer.getCheckId()));
    return answers;
  }
}

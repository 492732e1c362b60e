package quarry.meta.faults.check;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.faults.check.Story.BUCKET;
import static quarry.meta.faults.check.Story.NODE;
import static quarry.meta.faults.check.Story.item;
import static quarry.meta.protocol.wire.ErrorCode.OK;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Freshness;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Step;

/** What wrong clocks and release 0.1.0 excuse, and what they do not. */
class ClocksAndReleasesTest {
  private static final long END_US = 100_000_000;
  private static final Item A = item("f/a", "e1", 1);

  private final Story story = new Story();

  @Test
  void theLogsTimeMayNotRunAhead() throws IOException {
    stepClocks(0);
    story.put(19, A);
    assertThat(story.broken()).isEmpty();

    story.put(21, item("f/b", "e2", 2));
    assertThat(story.broken()).containsExactly("log's");
  }

  @Test
  void theLogsTimeMayFallBehindOnlyAmongOtherFaults() throws IOException {
    story.nowUs = 3_000_000;
    story.put(1, A);
    story.stat(Freshness.DEFAULT, 1, A.key(), A);
    stepClocks(0);
    assertThat(story.broken()).isEmpty();

    stepClocks(1);
    assertThat(story.broken()).containsExactly("log's");
  }

  @Test
  void onlyAnOldNodeMayLeaveAnIndexUnconfirmed() throws IOException {
    story.put(2, A);
    story.client = "json-1";
    story.add(new Event.Stat(story.call(OK, 1), Freshness.DEFAULT, BUCKET, List.of(), List.of()));
    story.add(new Event.OldRelease("voter-1", 0, END_US));
    story.add(new Event.OldRelease(NODE, 0, 1));
    assertThat(story.broken()).containsExactly("P2");

    story.add(new Event.OldRelease(NODE, 0, END_US));
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void theJavaClientMustGetAFreshIndexEvenFromAnOldNode() throws IOException {
    story.put(2, A);
    story.add(new Event.Stat(story.call(OK, 1), Freshness.DEFAULT, BUCKET, List.of(), List.of()));
    story.add(new Event.OldRelease(NODE, 0, END_US));

    assertThat(story.broken()).containsExactly("P2");
  }

  @Test
  void onlyAnOldNodesOwn504MayBeFollowedByItsWrite() throws IOException {
    story.client = "json-1";
    story.got504(Step.put(A));
    story.put(1, item("f/a", "e2", 2));
    story.logged(2, "f/a", A.at("f/a", 3));
    story.add(new Event.OldRelease("listener-2", 0, END_US));
    assertThat(story.broken()).containsExactly("P7");

    story.add(new Event.OldRelease(NODE, 0, END_US));
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void anOldNodesStatsMustBeFresh() throws IOException {
    story.put(2, A);
    story.stat(Freshness.DEFAULT, 1, A.key());
    story.add(new Event.OldRelease(NODE, 0, END_US));

    assertThat(story.broken()).containsExactly("P2");
  }

  private void stepClocks(long servingUs) {
    story.add(new Event.Fault("step-clocks", List.of(NODE), 0, END_US, List.of(), servingUs));
  }
}

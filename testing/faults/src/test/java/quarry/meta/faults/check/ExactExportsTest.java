package quarry.meta.faults.check;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.faults.check.Story.BUCKET;
import static quarry.meta.faults.check.Story.item;
import static quarry.meta.protocol.wire.ErrorCode.OK;
import static quarry.meta.protocol.wire.ErrorCode.UNAVAILABLE;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.meta.faults.history.Contents;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Event.Export.Asked;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Step;

/** The log puts A at index 1 and B at 2, and deletes A at 3. Entries are 100 ms apart. */
class ExactExportsTest {
  private static final Item A = item("f/a", "e1", 1);
  private static final Item B = item("f/b", "e2", 2);
  private static final Asked LIVE = new Asked(false, null, null, null, false);

  private final Story story = new Story();

  @BeforeEach
  void write() {
    story.put(1, A);
    story.put(2, B);
    story.write(OK, 3, 3, Step.delete(A.key()));
    story.logged(3, A.key(), null);
  }

  @Test
  void rightExportsPass() throws IOException {
    export(atIndex(2), 2, A, B);
    export(atTime(199), 1, A);
    export(atTime(200), 2, A, B);
    export(deletedAfter(2), 3, A);
    export(deletedAfter(3), 3);
    export(LIVE, 3, B);
    story.add(new Event.Export(story.call(UNAVAILABLE, 0), LIVE, Map.of(), "no leader"));

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void anExportMayNotKeepADeletedObject() throws IOException {
    export(atIndex(3), 3, A, B);

    assertThat(story.broken()).containsExactly("P4");
  }

  @Test
  void anExportMayNotChangeAnObject() throws IOException {
    export(atIndex(1), 1, item(A.key(), "other", 1));

    assertThat(story.broken()).containsExactly("P4");
  }

  @Test
  void anExportMayNotBeOfAnotherIndex() throws IOException {
    export(atIndex(2), 1, A);

    assertThat(story.broken()).containsExactly("P4");
  }

  @Test
  void aTimeIncludesItsOwnEntries() throws IOException {
    export(atTime(200), 1, A);

    assertThat(story.broken()).containsExactly("P4");
  }

  @Test
  void aTimeExcludesLaterEntries() throws IOException {
    export(atTime(199), 2, A, B);

    assertThat(story.broken()).containsExactly("P4");
  }

  @Test
  void aDeleteMayNotBeMissed() throws IOException {
    export(deletedAfter(2), 3);

    assertThat(story.broken()).containsExactly("P4");
  }

  @Test
  void aLiveExportIsFresh() throws IOException {
    export(LIVE, 2, A, B);

    assertThat(story.broken()).containsExactly("P4");
  }

  @Test
  void anArchiveMayNotRefuseWhatItHolds() throws IOException {
    story.add(new Event.Export(story.call(UNAVAILABLE, 0), atIndex(2), Map.of(), "damaged"));

    assertThat(story.broken()).containsExactly("P4");
  }

  @Test
  void aFailedAuditFailsTheRun() throws IOException {
    story.add(new Event.Audit("archive --verify", "damaged"));

    assertThat(story.broken()).containsExactly("progress");
  }

  private void export(Asked asked, long index, Item... items) {
    Contents contents = Contents.EMPTY;
    for (Item item : items) {
      contents = contents.with(item);
    }
    story.add(new Event.Export(story.call(OK, index), asked, Map.of(BUCKET, contents), ""));
  }

  private static Asked atIndex(long index) {
    return new Asked(true, index, null, null, false);
  }

  private static Asked atTime(long timeMs) {
    return new Asked(true, null, timeMs, null, false);
  }

  private static Asked deletedAfter(long index) {
    return new Asked(true, index, null, BUCKET, true);
  }
}

package quarry.meta.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.meta.faults.history.Contents;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Item;
import quarry.meta.protocol.wire.ErrorCode;

/** The log puts A at index 1 and B at 2. */
class ExactRestoresTest {
  private static final Item A = Story.item("f/a", "e1", 1);
  private static final Item B = Story.item("f/b", "e2", 2);

  private final Story story = new Story();

  @BeforeEach
  void write() {
    story.put(1, A);
    story.put(2, B);
  }

  @Test
  void rightRestoresPass() throws IOException {
    restore(1L, 1, A);
    restore(null, 2, A, B);
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void aRestoreMayNotLoseAnObject() throws IOException {
    restore(null, 2, A);
    assertThat(story.broken()).containsExactly("restores");
  }

  @Test
  void aRestoreMayNotChangeAVersion() throws IOException {
    restore(null, 2, A, B.at(B.key(), 3));
    assertThat(story.broken()).containsExactly("restores");
  }

  @Test
  void aBackupMayNotMissAnAcknowledgedWrite() throws IOException {
    restore(null, 1, A);
    assertThat(story.broken()).containsExactly("restores");
  }

  @Test
  void anArchiveMayNotGiveAnotherIndex() throws IOException {
    restore(1L, 2, A, B);
    assertThat(story.broken()).containsExactly("restores");
  }

  private void restore(@Nullable Long asked, long index, Item... items) {
    Contents found = Contents.EMPTY;
    for (Item item : items) {
      found = found.withVersioned(item);
    }
    story.add(
        new Event.Restore(story.call(ErrorCode.OK, index), asked, Map.of(Story.BUCKET, found)));
  }
}

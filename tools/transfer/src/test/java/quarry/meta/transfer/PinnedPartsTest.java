package quarry.meta.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.protocol.wire.Part;

class PinnedPartsTest {
  private static final long LOSES_PIN = 99;

  private final List<Long> fetched = new ArrayList<>();
  @TempDir private Path dir;

  @Test
  void aNewPinReadsOnlyTheUploadsThatAreMissing() throws IOException {
    try (PinnedParts parts = new PinnedParts(dir)) {
      assertThatThrownBy(() -> read(parts, 7, 3, 5, LOSES_PIN, 4)).hasMessage("lost");
      assertThat(parts.progress()).isEqualTo(3);

      // Upload 3 is gone, 8 is new, and 7 has been renamed and copied.
      read(parts, 8, 5, 7, 4, 7);

      assertThat(fetched).containsExactly(7L, 3L, 5L, 8L, 4L);
      for (long id : List.of(8L, 5L, 7L, 4L)) {
        assertThat(parts.of(id)).extracting(Part::getSize).containsExactly(id);
      }
    }
  }

  @Test
  void anotherBranchsUploadIsReadAgain() throws IOException {
    try (PinnedParts parts = new PinnedParts(dir)) {
      read(parts, 7);
      parts.forget();
      read(parts, 7);

      assertThat(fetched).containsExactly(7L, 7L);
    }
  }

  private void read(PinnedParts parts, long... uploadIds) throws IOException {
    parts.expect(uploadIds.clone());
    for (long id : uploadIds) {
      parts.fetchIfMissing(id, () -> fetch(id));
    }
  }

  private List<Part> fetch(long id) {
    if (id == LOSES_PIN) {
      throw new IllegalStateException("lost");
    }
    fetched.add(id);
    return List.of(Part.newBuilder().setNumber(1).setSize(id).build());
  }
}

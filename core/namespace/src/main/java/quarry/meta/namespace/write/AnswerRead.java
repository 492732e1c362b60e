package quarry.meta.namespace.write;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.state.StoredAnswers;

/**
 * The search for an earlier answer under a write's idempotency key. It goes past the row cache,
 * since nearly every key comes only once. The pipeline's thread and a reading thread use it in
 * turn.
 */
final class AnswerRead {
  final UUID id;

  /**
   * A second row, which few answers have, holds what an answer's own has no room for. Under an
   * SDK's id it says that a retry has come. Under a chosen key it has the hash of the sorted
   * content.
   */
  final UUID noteId;

  boolean isRead;
  StoredAnswers.@Nullable Earlier stored;
  StoredAnswers.@Nullable Earlier storedNote;

  AnswerRead(UUID id) {
    this.id = id;
    this.noteId = new UUID(id.getMostSignificantBits(), ~id.getLeastSignificantBits());
  }

  void load(NamespaceView view) {
    stored = StoredAnswers.find(view, id);
    storedNote = stored == null ? null : StoredAnswers.find(view, noteId);
    isRead = true;
  }
}

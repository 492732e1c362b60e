package quarry.meta.namespace.write;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.RememberedAnswer;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.state.StoredAnswers;
import quarry.meta.protocol.wire.Request;

/**
 * The search for an earlier answer under a write's idempotency key. It goes past the row cache,
 * since nearly every key comes only once. The pipeline's thread and a reading thread use it in
 * turn.
 */
final class AnswerRead {
  final UUID id;

  /** Under a chosen key, a second row has the hash of the sorted content, if that is another. */
  final UUID noteId;

  boolean isRead;
  StoredAnswers.@Nullable Earlier stored;
  StoredAnswers.@Nullable Earlier storedNote;

  AnswerRead(Request request) {
    this.id = RememberedAnswer.idOf(request);
    this.noteId = new UUID(id.getMostSignificantBits(), ~id.getLeastSignificantBits());
  }

  void load(NamespaceView view) {
    stored = StoredAnswers.find(view, id);
    storedNote = stored == null ? null : StoredAnswers.find(view, noteId);
    isRead = true;
  }
}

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

  /**
   * A second row holds what an answer's own has no room for. Under an SDK's id it has the time at
   * which the newest call was signed. Under a chosen key it has the hash of the sorted content, if
   * that is another.
   */
  final UUID noteId;

  /** A third row exists while a retry has lately come under an SDK's id. */
  final UUID retryId;

  boolean isRead;
  StoredAnswers.@Nullable Earlier stored;
  StoredAnswers.@Nullable Earlier storedNote;
  StoredAnswers.@Nullable Earlier storedRetry;

  AnswerRead(Request request) {
    this.id = RememberedAnswer.idOf(request);
    this.noteId = new UUID(id.getMostSignificantBits(), ~id.getLeastSignificantBits());
    this.retryId = new UUID(~id.getMostSignificantBits(), id.getLeastSignificantBits());
  }

  void load(NamespaceView view) {
    stored = StoredAnswers.find(view, id);
    storedNote = stored == null ? null : StoredAnswers.find(view, noteId);
    storedRetry = stored == null ? null : StoredAnswers.find(view, retryId);
    isRead = true;
  }
}

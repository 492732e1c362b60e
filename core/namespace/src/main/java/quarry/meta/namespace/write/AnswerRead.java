package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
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

  /** The same search under the key that release 0.4.0 gives the call, if that is another. */
  final @Nullable AnswerRead former;

  boolean isRead;
  StoredAnswers.@Nullable Earlier stored;
  StoredAnswers.@Nullable Earlier storedNote;
  StoredAnswers.@Nullable Earlier storedRetry;

  static AnswerRead of(Request request) {
    ByteString formerKey = request.getIdempotency().getFormerKey();
    return new AnswerRead(
        RememberedAnswer.idOf(request),
        formerKey.isEmpty()
            ? null
            : new AnswerRead(RememberedAnswer.idOf(request, formerKey), null));
  }

  private AnswerRead(UUID id, @Nullable AnswerRead former) {
    this.former = former;
    this.id = id;
    this.noteId = new UUID(id.getMostSignificantBits(), ~id.getLeastSignificantBits());
    this.retryId = new UUID(~id.getMostSignificantBits(), id.getLeastSignificantBits());
  }

  void load(NamespaceView view) {
    stored = StoredAnswers.find(view, id);
    storedNote = stored == null ? null : StoredAnswers.find(view, noteId);
    storedRetry = stored == null ? null : StoredAnswers.find(view, retryId);
    if (former != null) {
      former.load(view);
    }
    isRead = true;
  }
}

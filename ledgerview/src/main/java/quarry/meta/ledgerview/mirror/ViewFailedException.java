package quarry.meta.ledgerview.mirror;

import quarry.meta.ledgerview.view.StoredObject;
import quarry.meta.protocol.Texts;

/** A view threw, or emitted a row that does not fit its table. The message names the object. */
final class ViewFailedException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  ViewFailedException(String view, StoredObject object, Throwable cause) {
    super(
        Texts.escape(
            "the key '%s' in bucket %s makes %s fail: %s"
                .formatted(object.key(), object.bucket(), view, cause)),
        cause);
  }
}

package quarry.meta.ledgerview.mirror;

import quarry.meta.ledgerview.view.StoredObject;
import quarry.meta.protocol.Texts;

/** A view threw, or emitted a row that does not fit its table. The message names the object. */
final class ViewFailedException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  ViewFailedException(String view, StoredObject object, Throwable cause) {
    super(
        Texts.escape(
            "%s fails on the key '%s' in bucket %s: %s"
                .formatted(view, object.key(), object.bucket(), cause)),
        cause);
  }
}

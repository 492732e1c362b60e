package quarry.meta.ledgerview.billing;

import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.Change;

/** A bucket passes from one owner to another. An empty name stands for none. */
public record OwnerChange(String before, String after) {
  /** Null if the change leaves the owner as it is. */
  public static @Nullable OwnerChange in(Change change) {
    if (change.getKind() != Change.Kind.BUCKET_UPDATED) {
      return null;
    }
    String before = change.getConfigBefore().getOwner();
    String after = change.getConfigAfter().getOwner();
    return before.equals(after) ? null : new OwnerChange(before, after);
  }
}

package quarry.meta.protocol;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Reply;

/** A reader of the change stream never gets, and never passes, a change of a kind unknown to it. */
public final class ChangeKinds {
  /** What a reader knows if it names no kinds. Frozen, since readers of 0.5.0 name none. */
  public static final Set<Change.Kind> OF_THIRD_LEVEL =
      Collections.unmodifiableSet(EnumSet.range(Change.Kind.OBJECT, Change.Kind.PARTS_FREED));

  /** Those, and old versions. Frozen too. */
  public static final Set<Change.Kind> OF_FOURTH_LEVEL =
      Collections.unmodifiableSet(EnumSet.range(Change.Kind.OBJECT, Change.Kind.OLD_VERSION));

  private ChangeKinds() {}

  public static Set<Change.Kind> knownTo(ReadChanges read) {
    return read.getKnownKindsCount() == 0
        ? OF_THIRD_LEVEL
        : EnumSet.copyOf(read.getKnownKindsList());
  }

  public static Reply refusalOf(Change.Kind unknown) {
    return Replies.error(
            ErrorCode.INVALID_ARGUMENT,
            "the next change is of the kind "
                + unknown
                + ", which this reader has not said that it knows; upgrade the reader")
        .toBuilder()
        .setCause(Cause.UNKNOWN_CHANGE_KIND)
        .build();
  }
}

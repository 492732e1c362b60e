package quarry.meta.namespace.codec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Why the removal of a whole set of parts has not begun. From format level 4 the reason is the
 * value of a {@link RowKind#WAITING_REMOVAL}. Level 3 stores it as a {@link RowKind#PART_REMOVAL}
 * that names part number 0, which no part has.
 */
@SuppressWarnings("ImmutableEnumChecker") // No array is modified.
public enum RemovalWait {
  /** A tenant's blobs, until the leader has proved that no uncounted bucket holds them. */
  FOR_PROOF(1, new byte[] {1, 1}),

  /** Blobs that an import may yet name, until the bucket's migration ends. */
  FOR_MIGRATION(2, new byte[] {0});

  private final byte[] value;
  private final byte[] thirdLevelValue;

  RemovalWait(int code, byte[] thirdLevelValue) {
    this.value = new byte[] {(byte) code};
    this.thirdLevelValue = thirdLevelValue;
  }

  /** Returns what a removal of either kind waits for, or null if it may go on. */
  public static @Nullable RemovalWait of(RowKey removal, byte[] stored) {
    for (RemovalWait wait : values()) {
      if (Arrays.equals(stored, wait.valueIn(removal))) {
        return wait;
      }
    }
    if (removal.kind() == RowKind.WAITING_REMOVAL) {
      throw new MalformedException("a removal of parts waits for an unknown reason");
    }
    return null;
  }

  /** Returns the kind of row in which a cluster at this level stores a wait. */
  public static RowKind kindAt(int formatLevel) {
    return formatLevel >= RowKind.WAITING_REMOVAL.level()
        ? RowKind.WAITING_REMOVAL
        : RowKind.PART_REMOVAL;
  }

  public byte[] valueIn(RowKey removal) {
    return removal.kind() == RowKind.WAITING_REMOVAL ? value : thirdLevelValue;
  }
}

package quarry.meta.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.backup.Overlay;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * Finds the objects whose last change is one of some deletes, as they were just before it. The
 * delete's own {@code before} will not do, since it has no inline body. A rename is never one of
 * them: its data is still in use under the new key.
 *
 * @param afterIndex the deletes are after this entry
 * @param throughIndex and up to this one
 * @param by the name of the credential that made them, or null for any
 */
record Deletions(long afterIndex, long throughIndex, @Nullable String by) implements Overlay {
  // A value is one of these, and then the last record that was written, if the replay saw one.
  private static final byte OTHER = 0;
  private static final byte CHOSEN = 1;

  /** The value of a change that takes its key out of the result. */
  static byte[] leftOut() {
    return new byte[] {OTHER};
  }

  /** Whether this change of an object, or this removal of a bucket, is one of the deletes. */
  boolean include(long index, Change change) {
    return !change.hasAfter()
        && change.getMovedTo().isEmpty()
        && index > afterIndex
        && index <= throughIndex
        && (by == null || by.equals(change.getBy()));
  }

  /**
   * Returns an entry's changes, and among them its deletes of absent keys. Unless such a delete is
   * one of these, somebody has meant the key to be gone.
   */
  List<Change> changesIn(ChangeEntry entry) {
    List<Change> changes = new ArrayList<>(entry.getChangesList());
    for (Change absent : entry.getAbsentDeletesList().reversed()) {
      if (!include(entry.getIndex(), absent)) {
        changes.add(absent.getOrdinal(), absent);
      }
    }
    return changes;
  }

  /** Whether the entry's node may have left out a delete that {@link #changesIn} would give. */
  boolean mayMissDeleteIn(ChangeEntry entry) {
    return !entry.getShowsAbsentDeletes()
        && entry.getIndex() > (by == null ? throughIndex : afterIndex);
  }

  @Override
  public byte[] valueOf(long index, Change change) {
    byte[] value = new byte[1 + change.getAfter().getSerializedSize()];
    value[0] = include(index, change) ? CHOSEN : OTHER;
    change.getAfter().toByteString().copyTo(value, 1);
    return value;
  }

  @Override
  public byte[] combine(byte[] earlier, byte[] later) {
    if (later[0] != CHOSEN || later.length > 1) {
      return later;
    }
    // Only an object that exists can be deleted, so the earlier change wrote it.
    byte[] deleted = earlier.clone();
    deleted[0] = CHOSEN;
    return deleted;
  }

  @Override
  public boolean keepsUnchanged() {
    return false;
  }

  @Override
  public ObjectRecord.@Nullable Builder resolve(@Nullable ObjectRecord old, byte[] value)
      throws IOException {
    if (value[0] != CHOSEN) {
      return null;
    } else if (value.length > 1) {
      return ObjectRecord.newBuilder().mergeFrom(value, 1, value.length - 1);
    } else if (old == null) {
      throw new IOException("the archive is damaged: it deletes an object that it never had");
    }
    return old.toBuilder();
  }
}

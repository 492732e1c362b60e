package quarry.meta.protocol;

import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * Finds the data that format level 2 lacks, and that a program of release 0.3.0 would drop from its
 * copy. Exports and archives that hold any take a version that such a program does not read.
 */
public final class NewData {
  private NewData() {}

  public static boolean isIn(ObjectRecord record) {
    return !record.getAttributes().isEmpty()
        || record.getPlacedMs() != 0
        || record.getUploadId() != 0
        || record.getPartCount() != 0
        || record.getPartListCount() > 0;
  }

  public static boolean isIn(BucketObjects run) {
    return run.getObjectsList().stream().anyMatch(NewData::isIn);
  }

  /** Takes a full entry. */
  public static boolean isIn(ChangeEntry entry) {
    return entry.getOtherRowsCount() > 0 || entry.getChangesList().stream().anyMatch(NewData::isIn);
  }

  private static boolean isIn(Change change) {
    return change.getKindValue() > Change.Kind.BUCKET_DELETED_VALUE
        || change.getFreesCount() > 0
        || isIn(change.getBefore())
        || isIn(change.getAfter());
  }
}

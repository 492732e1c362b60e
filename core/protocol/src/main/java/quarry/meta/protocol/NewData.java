package quarry.meta.protocol;

import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * Finds the data that format level 2 lacks, and that a program of release 0.3.0 would drop from its
 * copy. Exports that hold any take a version that such a program does not read.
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
}

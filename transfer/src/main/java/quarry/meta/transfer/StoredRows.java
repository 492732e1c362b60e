package quarry.meta.transfer;

import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;

/** Compares a row with the record that is already stored under its key. */
final class StoredRows {
  private StoredRows() {}

  /**
   * If the row describes the stored object, fills in what it lacks. An inventory has no locations,
   * metadata or bodies, and must not wipe them because an object has moved to another class.
   */
  static Put completed(Put row, ObjectRecord present) {
    if (!describes(row, present)) {
      return row;
    }
    // Merging takes each field that the row has, and would append its metadata to the other.
    ObjectRecord.Builder merged = present.toBuilder().clearVersion();
    if (row.getRecord().getUserMetadataCount() > 0) {
      merged.clearUserMetadata();
    }
    merged.mergeFrom(row.getRecord());
    if (row.getKeepModified()) {
      merged.setModifiedMs(row.getRecord().getModifiedMs());
    }
    return row.toBuilder().setRecord(merged).setKeepModified(true).build();
  }

  /** Whether storing a completed row would change nothing but the version. */
  static boolean addsNothing(Put row, ObjectRecord present) {
    return comparable(row.getRecord()).equals(comparable(present));
  }

  /** Without an etag, only the time can tell another object of the same size from this one. */
  private static boolean describes(Put row, ObjectRecord present) {
    ObjectRecord record = row.getRecord();
    return record.getSize() == present.getSize()
        && (record.getEtag().isEmpty()
            ? !row.getKeepModified() || record.getModifiedMs() == present.getModifiedMs()
            : record.getEtag().equals(present.getEtag()));
  }

  private static ObjectRecord comparable(ObjectRecord record) {
    return record.toBuilder()
        .clearKey()
        .clearVersion()
        .setStorageClass(StorageClasses.of(record))
        .build();
  }
}

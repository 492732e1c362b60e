package quarry.meta.protocol;

import quarry.meta.protocol.wire.ObjectRecord;

/** The default storage class, which a record may leave empty to save space. */
public final class StorageClasses {
  public static final String STANDARD = "STANDARD";

  private StorageClasses() {}

  /** Returns the class as users see it, which is never empty. */
  public static String of(ObjectRecord record) {
    return record.getStorageClass().isEmpty() ? STANDARD : record.getStorageClass();
  }
}

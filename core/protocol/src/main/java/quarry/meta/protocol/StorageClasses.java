package quarry.meta.protocol;

import java.util.Set;
import quarry.meta.protocol.wire.ObjectRecord;

/** The storage classes that every cluster knows. A record may leave the default one empty. */
public final class StorageClasses {
  public static final String STANDARD = "STANDARD";

  /** As in S3's API reference. */
  public static final Set<String> OF_S3 =
      Set.of(
          STANDARD,
          "STANDARD_IA",
          "ONEZONE_IA",
          "INTELLIGENT_TIERING",
          "GLACIER",
          "GLACIER_IR",
          "DEEP_ARCHIVE",
          "REDUCED_REDUNDANCY",
          "EXPRESS_ONEZONE",
          "OUTPOSTS",
          "SNOW",
          "FSX_OPENZFS",
          "FSX_ONTAP");

  private StorageClasses() {}

  /** Returns the class as users see it, which is never empty. */
  public static String of(ObjectRecord record) {
    return record.getStorageClass().isEmpty() ? STANDARD : record.getStorageClass();
  }
}

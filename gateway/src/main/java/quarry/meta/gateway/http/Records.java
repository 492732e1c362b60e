package quarry.meta.gateway.http;

import quarry.meta.protocol.wire.ObjectRecord;

/** How both dialects show a record's defaults. */
public final class Records {
  public static final String STANDARD = "STANDARD";

  private Records() {}

  public static String storageClass(ObjectRecord record) {
    return record.getStorageClass().isEmpty() ? STANDARD : record.getStorageClass();
  }
}

package quarry.meta.protocol;

import quarry.meta.protocol.wire.Tombstone;

/**
 * Tells an import's records from those of clients. During a migration, a batch whose puts are
 * conditional on deletes leaves one receipt for the version that they all get. It is kept, read and
 * removed as a tombstone. A record without a receipt counts as a client's, so losing one is safe.
 */
public final class ImportReceipts {
  private ImportReceipts() {}

  /** Returns the key whose tombstone is the receipt. */
  public static String key(long version) {
    return "\0imported\0" + version;
  }

  public static Tombstone of(long version) {
    return Tombstone.newBuilder().setVersion(version).setMarker(true).build();
  }
}

package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Tombstone;

/**
 * The state that a row meets: a record, a tombstone, or what earlier rows have come to.
 *
 * @param located the latest state that gave the object's location or parts
 */
record Present(KeyState state, Writer writer, KeyState located) {
  /** Who brought the state, and so whose clock dated it. */
  enum Writer {
    /** Its times are the store's, like the rows'. */
    IMPORT,
    /** A client, since the migration began. No row undoes that. */
    CLIENT,
    /** Only a migration tells the two apart. */
    UNKNOWN
  }

  Present(KeyState state, Writer writer) {
    this(state, writer, state);
  }

  /** Whether a record needs a receipt to count as an import's. */
  static boolean isFromMigration(ObjectRecord record, DeleteTracking tracking) {
    return tracking.getState() == DeleteTracking.State.MIGRATING
        && record.getVersion() > tracking.getVersion();
  }

  static Present ofRecord(
      ByteString key, ObjectRecord record, DeleteTracking tracking, boolean hasReceipt) {
    Writer other = isFromMigration(record, tracking) ? Writer.CLIENT : Writer.UNKNOWN;
    return new Present(KeyState.stored(key, record), hasReceipt ? Writer.IMPORT : other);
  }

  static Present ofTombstone(Tombstone tombstone) {
    return new Present(
        KeyState.marker(tombstone.getTimeMs()),
        tombstone.getMarker() ? Writer.IMPORT : Writer.CLIENT);
  }
}

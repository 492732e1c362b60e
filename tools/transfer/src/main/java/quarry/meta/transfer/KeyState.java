package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * What a row, or the cluster, says of a key: that it holds an object, or that it was deleted.
 *
 * @param record for a delete marker, only the key and the time
 * @param dated whether the record has a time
 * @param toTheMinute whether that time may have lost its seconds
 */
record KeyState(ObjectRecord record, boolean dated, boolean deleted, boolean toTheMinute) {
  static final int MINUTE_MS = 60_000;

  /** Spells a stat's record as a row would: an empty class in a row is one that is not known. */
  static KeyState stored(ByteString key, ObjectRecord record) {
    ObjectRecord.Builder spelt =
        record.toBuilder().setKey(key).setStorageClass(StorageClasses.of(record)).clearVersion();
    // Nothing shows whether a whole minute came from a row that had no seconds.
    return new KeyState(spelt.build(), true, false, record.getModifiedMs() % MINUTE_MS == 0);
  }

  /** Takes the time in the tombstone of an earlier import's delete marker, which may be 0. */
  static KeyState marker(long timeMs) {
    ObjectRecord record = ObjectRecord.newBuilder().setModifiedMs(timeMs).build();
    return new KeyState(record, timeMs != 0, true, timeMs % MINUTE_MS == 0);
  }

  KeyState at(ByteString location) {
    return new KeyState(
        record.toBuilder().setLocation(location).build(), dated, deleted, toTheMinute);
  }

  /** Returns it with the time at which the object came to its key, which a rename may not keep. */
  KeyState onArrival() {
    return record.getPlacedMs() > record.getModifiedMs()
        ? new KeyState(
            record.toBuilder().setModifiedMs(record.getPlacedMs()).build(), true, deleted, false)
        : this;
  }

  String key() {
    return record.getKey().toStringUtf8();
  }
}

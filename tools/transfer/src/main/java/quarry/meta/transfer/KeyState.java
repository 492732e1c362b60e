package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.time.Instant;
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

  /**
   * As a record's {@code placedMs}: neither its row nor its file had a time, so it has that of the
   * import. The key took the object at some unknown time before that.
   */
  static final long PLACED_EARLIER = 1;

  /** Spells a stat's record as a row would: an empty class in a row is one that is not known. */
  static KeyState stored(ByteString key, ObjectRecord record) {
    ObjectRecord.Builder spelt =
        record.toBuilder().setKey(key).setStorageClass(StorageClasses.of(record)).clearVersion();
    // Nothing shows whether a whole minute came from a row that had no seconds.
    return new KeyState(
        spelt.build(), true, record.getDeleteMarker(), record.getModifiedMs() % MINUTE_MS == 0);
  }

  /** Returns it without its place among its key's versions. */
  KeyState withoutId() {
    return with(record.toBuilder().clearVersionId().clearNullRank().clearLatest().build());
  }

  /** Takes the time in the tombstone of an earlier import's delete marker, which may be 0. */
  static KeyState marker(long timeMs) {
    ObjectRecord record = ObjectRecord.newBuilder().setModifiedMs(timeMs).build();
    return new KeyState(record, timeMs != 0, true, timeMs % MINUTE_MS == 0);
  }

  /** Whether a put of it would leave that record, apart from what the cluster assigns. */
  boolean isStoredAs(KeyState other) {
    return !deleted
        && hasBlobsOf(other)
        && (!dated || record.getModifiedMs() == other.record.getModifiedMs())
        && stored(record.getKey(), record).unassigned().equals(other.unassigned());
  }

  private ObjectRecord unassigned() {
    return record.toBuilder()
        .clearModifiedMs()
        .clearPlacedMs()
        .clearUploadId()
        .clearPartCount()
        .build();
  }

  KeyState with(ObjectRecord other) {
    return new KeyState(other, dated, deleted, toTheMinute);
  }

  /** Returns it with the times that a newer row gives. */
  KeyState timedAs(KeyState row) {
    KeyState timed = row.dated ? row : this;
    return timed.with(
        record.toBuilder()
            .setModifiedMs(timed.record.getModifiedMs())
            .setPlacedMs(row.record.getPlacedMs())
            .build());
  }

  /** Is 0 if it has no time. */
  long arrivalMs() {
    return Math.max(record.getPlacedMs(), record.getModifiedMs());
  }

  boolean isInFuture() {
    return Age.isInFuture(Instant.ofEpochMilli(arrivalMs()));
  }

  /** Whether its time is only the latest at which the key can have taken it. */
  boolean mayBeEarlier() {
    return record.getPlacedMs() == PLACED_EARLIER;
  }

  boolean hasBlobs() {
    return !record.getLocation().isEmpty() || partCount() > 0;
  }

  boolean hasData() {
    return hasBlobs() || record.hasBody();
  }

  boolean hasHeaders() {
    return !record.getContentType().isEmpty() || record.getUserMetadataCount() > 0;
  }

  /** A stored record's parts equal a row's only if they have been read. */
  boolean hasBlobsOf(KeyState other) {
    return record.getLocation().equals(other.record.getLocation())
        && partCount() == other.partCount()
        && record.getPartListList().equals(other.record.getPartListList());
  }

  boolean hasHeadersOf(KeyState other) {
    return record.getContentType().equals(other.record.getContentType())
        && record.getUserMetadataList().equals(other.record.getUserMetadataList());
  }

  boolean hasBodyOf(KeyState other) {
    return record.hasBody() == other.record.hasBody()
        && record.getBody().equals(other.record.getBody());
  }

  private int partCount() {
    return Math.max(record.getPartCount(), record.getPartListCount());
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

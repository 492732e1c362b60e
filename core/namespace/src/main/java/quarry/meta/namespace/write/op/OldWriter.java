package quarry.meta.namespace.write.op;

import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;

/**
 * Judges the puts of a program that may not know all fields of a record. It changes or moves an
 * object by putting back the fields that it has read, and must not lose the others that way.
 */
final class OldWriter {
  private OldWriter() {}

  /**
   * Refuses a put that would erase the old record's attributes. They are not carried over, since
   * the caller may mean to remove them. Returns the time of placing to carry over, or 0.
   */
  static long admit(Put put, byte @Nullable [] old) throws WriteRefusal {
    ObjectRecord record = put.getRecord();
    if (old == null || !Records.hasFlaggedFields(old) || Records.size(old) != record.getSize()) {
      return 0;
    }
    ObjectRecord stored = Records.decode(old);
    if (!stored.getEtag().equals(record.getEtag())) {
      return 0;
    }
    boolean keepsTime = put.getKeepModified() && record.getModifiedMs() == stored.getModifiedMs();
    // Otherwise the same bytes were uploaded again, which makes a new object.
    boolean isWriteBack =
        keepsTime
            || put.hasIfVersion()
            || put.hasIfMatch()
            || record.getLocation().equals(stored.getLocation());
    if (isWriteBack) {
      requireAttributes(stored, record);
    }
    return keepsTime && record.getPlacedMs() == 0 ? stored.getPlacedMs() : 0;
  }

  /** Takes a stored record, and another of the same object. */
  static void requireAttributes(ObjectRecord stored, ObjectRecord put) throws WriteRefusal {
    if (!stored.getAttributes().isEmpty() && put.getAttributes().isEmpty()) {
      throw new WriteRefusal(
          ErrorCode.INVALID_ARGUMENT,
          "the put of %s repeats a stored object, but would erase its attributes; give them, or give empty attributes to remove them"
              .formatted(put.getKey().toStringUtf8()));
    }
  }
}

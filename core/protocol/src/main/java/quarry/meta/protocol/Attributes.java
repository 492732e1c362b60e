package quarry.meta.protocol;

import com.google.protobuf.CodedOutputStream;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;

/** The limit that a record's attributes share with its user metadata. */
public final class Attributes {
  /** What the metadata alone can take. */
  private static final int SHARED_BYTES =
      Limits.USER_METADATA_BYTES + Limits.METADATA_FRAMING_BYTES;

  public static final String NO_ROOM =
      "The attributes and the user metadata take over %d bytes with their framing; use fewer entries"
          .formatted(SHARED_BYTES);

  private Attributes() {}

  /** Whether the record's attributes fit beside its user metadata. */
  public static boolean fit(ObjectRecord record) {
    if (record.getAttributes().isEmpty()) {
      return true;
    }
    int bytes =
        CodedOutputStream.computeBytesSize(
            ObjectRecord.ATTRIBUTES_FIELD_NUMBER, record.getAttributes());
    for (MetadataEntry entry : record.getUserMetadataList()) {
      bytes += CodedOutputStream.computeMessageSize(ObjectRecord.USER_METADATA_FIELD_NUMBER, entry);
    }
    return bytes <= SHARED_BYTES;
  }
}

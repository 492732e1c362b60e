package quarry.meta.gateway.s3;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quarry.meta.gateway.http.ByteBuilder;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * A listing's {@code RestoreStatus}, from the header {@code x-amz-restore} in an object's record.
 */
final class RestoreStatus {
  /** With this setting, a store says that a record without the header has no restore. */
  private static final String SETTING = "s3-restores";

  private static final Set<String> RESTORABLE =
      Set.of("GLACIER", "DEEP_ARCHIVE", "INTELLIGENT_TIERING");

  private static final Pattern HEADER =
      Pattern.compile("ongoing-request=\"(true|false)\"(?:, *expiry-date=\"([^\"]*)\")?");

  private RestoreStatus() {}

  static boolean mayHaveOne(String storageClass) {
    return RESTORABLE.contains(storageClass);
  }

  static boolean isAlwaysRecordedIn(BucketRecord bucket) {
    ByteString setting = bucket.getSettingsOrDefault(SETTING, ByteString.EMPTY);
    return setting.toStringUtf8().strip().equals("recorded");
  }

  /** Appends the element, if the object has one. Returns false if the record does not tell. */
  static boolean write(ObjectRecord record, boolean isAlwaysRecorded, ByteBuilder out) {
    for (MetadataEntry entry : record.getUserMetadataList()) {
      if (entry.getName().equals(":x-amz-restore")) {
        Matcher header = HEADER.matcher(entry.getValue());
        if (!header.matches()) {
          return false;
        }
        out.add("<RestoreStatus><IsRestoreInProgress>").add(header.group(1));
        out.add("</IsRestoreInProgress>");
        Dates.parseHttp(header.group(2)).ifPresent(second -> writeExpiry(second, out));
        out.add("</RestoreStatus>");
        return true;
      }
    }
    return isAlwaysRecorded || UserMetadata.isDeclaredWhole(record.getUserMetadataList());
  }

  private static void writeExpiry(long epochSecond, ByteBuilder out) {
    String time = Instant.ofEpochSecond(epochSecond).toString().replace("Z", ".000Z");
    out.add("<RestoreExpiryDate>").add(time).add("</RestoreExpiryDate>");
  }
}

package quarry.meta.gateway.s3;

import java.time.Instant;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quarry.meta.gateway.http.ByteBuilder;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * A listing's {@code RestoreStatus}, from the header {@code x-amz-restore} in an object's record.
 */
final class RestoreStatus {
  /** Their objects cannot be read until they are restored. */
  private static final Set<String> ARCHIVES = Set.of("GLACIER", "DEEP_ARCHIVE");

  private static final Pattern HEADER =
      Pattern.compile("ongoing-request=\"(true|false)\"(?:, *expiry-date=\"([^\"]*)\")?");

  private RestoreStatus() {}

  static boolean mayHaveOne(String storageClass) {
    return ARCHIVES.contains(storageClass) || storageClass.equals("INTELLIGENT_TIERING");
  }

  /** Appends the element, if the object has one. Returns false if the record does not tell. */
  static boolean write(ObjectRecord record, ByteBuilder out) {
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
    return !ARCHIVES.contains(record.getStorageClass())
        || UserMetadata.isDeclaredWhole(record.getUserMetadataList());
  }

  private static void writeExpiry(long epochSecond, ByteBuilder out) {
    String time = Instant.ofEpochSecond(epochSecond).toString().replace("Z", ".000Z");
    out.add("<RestoreExpiryDate>").add(time).add("</RestoreExpiryDate>");
  }
}

package quarry.meta.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;

/** The rules for names, keys and records. */
final class FieldRules {
  static final int MIN_BUCKET_LENGTH = 3;
  private static final Pattern IP_ADDRESS = Pattern.compile("[0-9]{1,3}(\\.[0-9]{1,3}){3}");

  private FieldRules() {}

  static void require(boolean condition, String reason) throws InvalidRequest {
    if (!condition) {
      throw new InvalidRequest(reason);
    }
  }

  /** S3's rules. On the path of every read, so no pattern runs for an ordinary name. */
  static void bucket(CharSequence name) throws InvalidRequest {
    int length = name.length();
    if (length < MIN_BUCKET_LENGTH || length > Limits.BUCKET_BYTES) {
      throw badBucket(name, "must have 3 to 63 characters");
    }
    boolean dotted = false;
    for (int i = 0; i < length; i++) {
      char c = name.charAt(i);
      if (c == '.' || c == '-') {
        if (i == 0 || i == length - 1) {
          throw badBucket(name, "must begin and end with a letter or digit");
        }
        dotted |= c == '.';
      } else if ((c < 'a' || c > 'z') && (c < '0' || c > '9')) {
        throw badBucket(name, "may hold only lowercase letters, digits, dots and hyphens");
      }
    }
    if (dotted && name.toString().contains("..")) {
      throw badBucket(name, "must not hold two dots in a row");
    }
    if (dotted && name.charAt(0) <= '9' && IP_ADDRESS.matcher(name).matches()) {
      throw badBucket(name, "must not look like an IP address");
    }
  }

  static boolean isBucket(CharSequence name) {
    try {
      bucket(name);
      return true;
    } catch (InvalidRequest invalid) {
      return false;
    }
  }

  private static InvalidRequest badBucket(CharSequence name, String rule) {
    return new InvalidRequest(
        ErrorCode.INVALID_BUCKET_NAME,
        "The bucket name " + Texts.quote(name.toString()) + " " + rule);
  }

  static void key(String field, ByteString key) throws InvalidRequest {
    if (key.isEmpty()) {
      throw new InvalidRequest(field + " is empty");
    }
    if (key.size() > Limits.KEY_BYTES) {
      throw new InvalidRequest(
          ErrorCode.KEY_TOO_LONG, tooLong(field, key.size(), Limits.KEY_BYTES));
    }
    utf8(field, key, Limits.KEY_BYTES);
  }

  static void utf8(String field, ByteString text, int maxBytes) throws InvalidRequest {
    length(field, text.size(), maxBytes);
    if (!text.isValidUtf8()) {
      throw new InvalidRequest(field + " is not valid UTF-8");
    }
  }

  /** Checks text that may end up in an HTTP header or a log line, and returns its bytes. */
  static int label(String field, String text, int maxBytes) throws InvalidRequest {
    int bytes = 0;
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if ((c < ' ' && c != '\t') || c == 0x7F) {
        throw new InvalidRequest(field + " holds a control character: " + Texts.quote(text));
      }
      bytes += c < 0x80 ? 1 : c < 0x800 || Character.isSurrogate(c) ? 2 : 3;
    }
    length(field, bytes, maxBytes);
    return bytes;
  }

  static void length(String field, int bytes, int maxBytes) throws InvalidRequest {
    if (bytes > maxBytes) {
      throw new InvalidRequest(tooLong(field, bytes, maxBytes));
    }
  }

  static void time(String field, long millis) throws InvalidRequest {
    if (millis < 0 || millis > Limits.TIME_MS) {
      throw new InvalidRequest(field + " must lie between the years 1970 and 9999");
    }
  }

  static void record(ObjectRecord record) throws InvalidRequest {
    key("key", record.getKey());
    require(
        !record.getPartial(),
        "The record comes from a listing, which left out its location, content type, metadata or"
            + " body; stat it, or list with fullRecords");
    require(
        !record.getBodyOmitted(),
        "The record comes from a write's reply, which left out its inline body; stat the object"
            + " before you replace or delete it");
    require(record.getSize() >= 0, "size must be from 0 to 2^63 - 1");
    label("etag", record.getEtag(), Limits.ETAG_BYTES);
    label("storageClass", record.getStorageClass(), Limits.STORAGE_CLASS_BYTES);
    label("contentType", record.getContentType(), Limits.CONTENT_TYPE_BYTES);
    length("location", record.getLocation().size(), Limits.LOCATION_BYTES);
    if (record.getUserMetadataCount() > 0) {
      userMetadata(record);
    }
    length("attributes", record.getAttributes().size(), Limits.ATTRIBUTES_BYTES);
    require(Attributes.fit(record), Attributes.NO_ROOM);
    time("placedMs", record.getPlacedMs());
    if (record.hasBody()) {
      int bytes = record.getBody().size();
      length("The inline body", bytes, Limits.INLINE_BODY_BYTES);
      if (bytes != record.getSize()) {
        throw new InvalidRequest(
            "size is " + record.getSize() + ", but the inline body has " + bytes + " bytes");
      }
    }
    if (record.getUploadId() != 0 || record.getPartListCount() > 0) {
      UploadRules.record(record);
    }
    // They would be stored unchecked, past every limit.
    known(record);
  }

  /** Refuses a message with a field that this release would ignore. */
  static <M extends Message> M known(M message) throws InvalidRequest {
    if (!message.getUnknownFields().isEmpty()) {
      throw new InvalidRequest(
          "%s has unknown fields, numbered %s"
              .formatted(
                  message.getDescriptorForType().getName(),
                  message.getUnknownFields().asMap().keySet()));
    }
    return message;
  }

  private static void userMetadata(ObjectRecord record) throws InvalidRequest {
    Set<String> names = new HashSet<>();
    int bytes = 0;
    for (MetadataEntry entry : record.getUserMetadataList()) {
      require(!entry.getName().isEmpty(), "A user metadata name is empty");
      known(entry);
      bytes += label("A user metadata name", entry.getName(), Limits.USER_METADATA_BYTES);
      bytes += label("A user metadata value", entry.getValue(), Limits.USER_METADATA_BYTES);
      length("User metadata", bytes, Limits.USER_METADATA_BYTES);
      if (!names.add(entry.getName())) {
        throw new InvalidRequest("User metadata has " + Texts.quote(entry.getName()) + " twice");
      }
    }
  }

  private static String tooLong(String field, int bytes, int maxBytes) {
    return field + " has " + bytes + " bytes; the limit is " + maxBytes;
  }
}

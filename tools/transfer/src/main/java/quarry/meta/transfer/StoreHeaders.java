package quarry.meta.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.CharacterCodingException;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.codec.DecoderException;
import org.apache.commons.codec.net.BCodec;
import org.apache.commons.codec.net.QCodec;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;

/** Puts the headers of an old store's HEAD into the object's record. */
final class StoreHeaders {
  /** States that a record has all of its object's headers. */
  static final MetadataEntry WHOLE =
      MetadataEntry.newBuilder().setName(":headers").setValue("whole").build();

  private static final String METADATA = "x-amz-meta-";

  /** These describe the object itself. Others describe the reply, or the old store's own index. */
  private static final Pattern KEPT =
      Pattern.compile(
          "cache-control|content-(disposition|encoding|language)|expires"
              + "|x-amz-(server-side-encryption[a-z-]*|restore|archive-status|tagging-count|website-redirect-location)");

  private static final Pattern ENCODED_WORDS =
      Pattern.compile("(=\\?[^?\\s]+\\?[BbQq]\\?[^?\\s]*\\?=\\s*)++");

  private StoreHeaders() {}

  static boolean areIn(ObjectRecord record) {
    return record.getUserMetadataList().contains(WHOLE);
  }

  /** Whether the record's headers say that its object has tags. */
  static boolean showTags(ObjectRecord record) {
    return record.getUserMetadataList().stream()
        .anyMatch(
            header ->
                header.getName().equals(":x-amz-tagging-count") && !header.getValue().equals("0"));
  }

  /**
   * Returns the record with these headers. Throws if they are not its object's, or cannot be kept.
   */
  static ObjectRecord addedTo(ObjectRecord record, Map<String, String> headers) throws BadRow {
    if (!headers.getOrDefault("etag", "").replace("\"", "").equals(record.getEtag())
        || !Long.toString(record.getSize()).equals(headers.get("content-length"))) {
      throw new BadRow("the store has another etag or size; import its newer row");
    } else if (headers.containsKey("x-amz-object-lock-mode")
        || "ON".equals(headers.get("x-amz-object-lock-legal-hold"))) {
      throw new BadRow("the object is locked, and nothing would enforce that");
    } else if (!headers.getOrDefault("x-amz-tagging-count", "0").equals("0")
        && record.getAttributes().isEmpty()) {
      throw new BadRow("the object has tags, and its record has no attributes to hold them");
    } else if (headers.containsKey("x-amz-missing-meta")) {
      throw new BadRow("the store does not send all of the object's metadata");
    }
    ObjectRecord.Builder whole =
        record.toBuilder()
            .setContentType(text(headers.getOrDefault("content-type", "")))
            .setStorageClass(headers.getOrDefault("x-amz-storage-class", StorageClasses.of(record)))
            .clearUserMetadata()
            .addUserMetadata(WHOLE);
    for (Map.Entry<String, String> header : headers.entrySet()) {
      String name = header.getKey();
      if (name.startsWith(METADATA)) {
        whole
            .addUserMetadataBuilder()
            .setName(text(name.substring(METADATA.length())))
            .setValue(decoded(text(header.getValue())));
      } else if (KEPT.matcher(name).matches()) {
        whole.addUserMetadataBuilder().setName(":" + name).setValue(text(header.getValue()));
      }
    }
    return whole.build();
  }

  /** An HTTP client gives each byte of a header as one character. */
  private static String text(String bytes) throws BadRow {
    try {
      return UTF_8.newDecoder().decode(ISO_8859_1.encode(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new BadRow("a header of the object is not UTF-8; import a row that has its headers");
    }
  }

  /** S3 sends text outside ASCII as the encoded words of RFC 2047, and a record holds the text. */
  private static String decoded(String value) throws BadRow {
    if (!ENCODED_WORDS.matcher(value).matches()) {
      return value;
    }
    StringBuilder text = new StringBuilder();
    try {
      for (String word : value.strip().split("(?<=\\?=)\\s*(?==\\?)", -1)) {
        boolean isBase64 = word.matches("=\\?[^?]+\\?[Bb]\\?.*");
        text.append(isBase64 ? new BCodec().decode(word) : new QCodec().decode(word));
      }
    } catch (DecoderException e) {
      throw new BadRow("a value of the object's metadata is wrongly encoded");
    }
    return text.toString();
  }
}

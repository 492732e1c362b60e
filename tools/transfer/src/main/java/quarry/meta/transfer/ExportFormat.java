package quarry.meta.transfer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HexFormat;
import java.util.OptionalLong;
import quarry.meta.backup.BackupSource;
import quarry.meta.client.Cursor;
import quarry.meta.namespace.state.SkippedVersions;
import quarry.meta.namespace.state.SkippedVersions.Descent;
import quarry.meta.protocol.NewData;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * An export: JSON Lines with a first line that names the format, a line for each bucket, a line for
 * each object, and a last line that counts those, so that a cut is noticed.
 */
final class ExportFormat {
  static final String NAME = "quarry-meta-export";
  private static final int PLAIN_VERSION = 1;

  /** It has {@link NewData}, whose fields release 0.3.0 would skip. */
  private static final int NEW_DATA_VERSION = 2;

  /**
   * The log that an export is of, and the index at which it was true.
   *
   * @param historyId 0 if the export names none
   * @param hash of the log at the index; 0 if the export names none
   * @param deletesKnownThrough its rows reflect the deletes of absent keys only up to this index
   * @param isLost whether the cluster has the export's history, but no longer its place in the log
   * @param newestVersion of its objects, if it has {@code gaps}
   */
  record Origin(
      String clusterId,
      long historyId,
      long index,
      long hash,
      long deletesKnownThrough,
      boolean isLost,
      SkippedVersions gaps,
      long newestVersion) {
    Origin(String clusterId, long historyId, long index) {
      this(clusterId, historyId, index, 0, index, false, SkippedVersions.UNKNOWN, 0);
    }

    Cursor cursor() {
      return new Cursor(clusterId, historyId, index, hash);
    }

    Origin asLost() {
      return new Origin(
          clusterId, historyId, index, hash, deletesKnownThrough, true, gaps, newestVersion);
    }

    /** Whether nothing shows that the two are of different logs. */
    boolean mayShareLogWith(Origin other) {
      return clusterId.equals(other.clusterId)
          && isLost == other.isLost
          && (historyId == other.historyId || historyId == 0 || other.historyId == 0)
          && descent(other) != Descent.OTHER_BRANCH;
    }

    /** Whether, of the two, the log at the higher index has had all the other's objects. */
    Descent descent(Origin other) {
      return index < other.index
          ? other.descent(this)
          : gaps.descentFrom(other.gaps, other.newestVersion);
    }

    boolean sharesLogWith(Origin other) {
      return mayShareLogWith(other) && historyId != 0 && historyId == other.historyId;
    }
  }

  private ExportFormat() {}

  static void writeStart(
      JsonGenerator out, BackupSource source, boolean hasNewData, long newestVersion)
      throws IOException {
    out.writeStartObject();
    out.writeStringField("format", NAME);
    out.writeNumberField("version", hasNewData ? NEW_DATA_VERSION : PLAIN_VERSION);
    out.writeStringField("clusterId", source.clusterId());
    if (source.historyId() != 0) {
      out.writeStringField("historyId", HexFormat.of().toHexDigits(source.historyId()));
    }
    out.writeNumberField("index", source.index());
    Cursor place = source.cursor();
    if (place.hash() != 0) {
      out.writeStringField("hash", HexFormat.of().toHexDigits(place.hash()));
      if (place.index() != source.index()) {
        out.writeNumberField("hashIndex", place.index());
      }
    }
    if (source.deletesKnownThrough() != source.index()) {
      out.writeNumberField("deletesKnownThrough", source.deletesKnownThrough());
    }
    SkippedVersions gaps = SkippedVersions.of(source.settings().get(SkippedVersions.SETTING));
    if (!gaps.equals(SkippedVersions.UNKNOWN)) {
      out.writeStringField("newestVersion", HexFormat.of().toHexDigits(newestVersion));
      out.writeStringField("skippedVersions", gaps.text());
    }
    endLine(out);
  }

  static boolean isStart(JsonNode line) throws IOException {
    if (!line.path("format").asText().equals(NAME)) {
      return false;
    }
    int version = line.path("version").asInt();
    if (version != PLAIN_VERSION && version != NEW_DATA_VERSION) {
      throw new IOException("this program reads versions 1 and 2 of the export format only");
    }
    return true;
  }

  static Origin originOf(JsonNode start) throws IOException {
    long index = Math.max(0, start.path(start.has("hashIndex") ? "hashIndex" : "index").asLong());
    SkippedVersions gaps = new SkippedVersions(start.path("skippedVersions").asText(""));
    if (!gaps.isWellFormed()) {
      throw new IOException("the export's skippedVersions is damaged");
    }
    return new Origin(
        start.path("clusterId").asText(),
        hexOf(start, "historyId"),
        index,
        hexOf(start, "hash"),
        Math.clamp(start.path("deletesKnownThrough").asLong(index), 0, index),
        false,
        gaps,
        hexOf(start, "newestVersion"));
  }

  private static long hexOf(JsonNode start, String field) throws IOException {
    String digits = start.path(field).asText("0");
    if (!digits.matches("\\p{XDigit}{1,16}")) {
      throw new IOException("the export's " + field + " is not in hex, or has over 16 digits");
    }
    return HexFormat.fromHexDigitsToLong(digits);
  }

  static void writeEnd(JsonGenerator out, long rows, long objects, OptionalLong digest)
      throws IOException {
    out.writeStartObject();
    out.writeStringField("end", NAME);
    out.writeNumberField("rows", rows);
    out.writeNumberField("objects", objects);
    if (digest.isPresent()) {
      out.writeStringField("digest", HexFormat.of().toHexDigits(digest.getAsLong()));
    }
    endLine(out);
  }

  static boolean isEnd(JsonNode line, long rowsRead) throws IOException {
    if (!line.path("end").asText().equals(NAME)) {
      return false;
    } else if (rowsRead < 0) {
      throw new IOException("the export's first line is missing");
    } else if (line.path("rows").asLong(-1) != rowsRead) {
      throw new IOException(
          "the export was written with " + line.path("rows") + " rows, but has " + rowsRead);
    }
    return true;
  }

  /** Only an export of everything has the log's digest in its last line. */
  static boolean isOfWhole(JsonNode end) {
    return end.has("digest");
  }

  static void writeBucket(JsonGenerator out, BucketRecord bucket) throws IOException {
    out.writeStartObject();
    out.writeStringField("bucket", bucket.getName());
    out.writeNumberField("createdMs", bucket.getCreatedMs());
    if (!BucketConfigs.isEmpty(BucketConfigs.of(bucket))) {
      out.writeObjectField("bucketConfig", BucketConfigs.toJson(bucket));
    }
    endLine(out);
  }

  static void writeObject(JsonGenerator out, String bucket, ObjectRecord record)
      throws IOException {
    out.writeStartObject();
    out.writeStringField("bucket", bucket);
    out.writeFieldName("key");
    out.writeUTF8String(record.getKey().toByteArray(), 0, record.getKey().size());
    out.writeNumberField("size", record.getSize());
    out.writeStringField("etag", record.getEtag());
    out.writeNumberField("modifiedMs", record.getModifiedMs());
    if (record.getPlacedMs() != 0) {
      out.writeNumberField("placedMs", record.getPlacedMs());
    }
    if (!record.getStorageClass().isEmpty()) {
      out.writeStringField("storageClass", record.getStorageClass());
    }
    if (!record.getContentType().isEmpty()) {
      out.writeStringField("contentType", record.getContentType());
    }
    if (!record.getLocation().isEmpty()) {
      out.writeBinaryField("location", record.getLocation().toByteArray());
    }
    if (record.getUserMetadataCount() > 0) {
      out.writeObjectFieldStart("userMetadata");
      for (MetadataEntry entry : record.getUserMetadataList()) {
        out.writeStringField(entry.getName(), entry.getValue());
      }
      out.writeEndObject();
    }
    if (!record.getAttributes().isEmpty()) {
      out.writeBinaryField("attributesBase64", record.getAttributes().toByteArray());
    }
    if (record.getPartCount() > 0) {
      out.writeNumberField("partCount", record.getPartCount());
      PartLists.write(out, record.getPartListList());
    }
    if (record.hasBody()) {
      out.writeBinaryField("body", record.getBody().toByteArray());
    }
    endLine(out);
  }

  private static void endLine(JsonGenerator out) throws IOException {
    out.writeEndObject();
    out.writeRaw('\n');
  }
}

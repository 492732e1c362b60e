package quarry.meta.transfer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HexFormat;
import java.util.OptionalLong;
import quarry.meta.backup.BackupSource;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryClient;
import quarry.meta.follow.StoredCursors;
import quarry.meta.namespace.state.LastMigration;
import quarry.meta.protocol.NewData;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * An export: JSON Lines with a first line that names the format, a line for each bucket, a line for
 * each object or version, and a last line that counts those, so that a cut is noticed.
 */
final class ExportFormat {
  static final String NAME = "quarry-meta-export";
  static final int PLAIN_VERSION = 1;

  /** It has {@link NewData}, whose fields release 0.3.0 would skip. */
  private static final int NEW_DATA_VERSION = 2;

  /** It has a versioned bucket, whose old versions release 0.5.0 would leave out. */
  private static final int VERSIONS_VERSION = 3;

  /**
   * The log that an export is of, and the index at which it was true.
   *
   * @param historyId 0 if the export names none
   * @param hash of the log at the index; 0 if the export names none
   * @param lastMigration see {@link LastMigration}; 0 if the export names none
   * @param mayMissDeletes whether an old node has kept some deletes of absent keys from it
   * @param isOwn whether it is known to be of the log of the cluster that is importing it
   */
  record Origin(
      String clusterId,
      long historyId,
      long index,
      long hash,
      long lastMigration,
      boolean mayMissDeletes,
      boolean isOwn) {
    /**
     * Finds out whether it is the cluster's own. Another history, or a branch that the voters have
     * lost, is as good as another cluster. An export that names no history counts as of this one.
     */
    Origin placedIn(QuarryClient cluster) {
      boolean own =
          clusterId.equals(cluster.clusterId())
              && (historyId == 0 || historyId == cluster.historyId())
              && !StoredCursors.isLost(
                  new Cursor(clusterId, cluster.historyId(), index, hash), cluster);
      return new Origin(clusterId, historyId, index, hash, lastMigration, mayMissDeletes, own);
    }
  }

  private ExportFormat() {}

  static int versionFor(boolean hasNewData, boolean hasVersions) {
    return hasVersions ? VERSIONS_VERSION : hasNewData ? NEW_DATA_VERSION : PLAIN_VERSION;
  }

  static void writeStart(JsonGenerator out, BackupSource source, int version) throws IOException {
    out.writeStartObject();
    out.writeStringField("format", NAME);
    out.writeNumberField("version", version);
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
    long lastMigration = LastMigration.in(source.settings());
    if (lastMigration != 0) {
      out.writeStringField("lastMigration", HexFormat.of().toHexDigits(lastMigration));
    }
    endLine(out);
  }

  static boolean isStart(JsonNode line) throws IOException {
    if (!line.path("format").asText().equals(NAME)) {
      return false;
    }
    int version = line.path("version").asInt();
    if (version < PLAIN_VERSION || version > VERSIONS_VERSION) {
      throw new IOException("this program reads versions 1 to 3 of the export format only");
    }
    return true;
  }

  static Origin originOf(JsonNode start) throws IOException {
    long index = Math.max(0, start.path(start.has("hashIndex") ? "hashIndex" : "index").asLong());
    return new Origin(
        start.path("clusterId").asText(),
        hexOf(start, "historyId"),
        index,
        hexOf(start, "hash"),
        hexOf(start, "lastMigration"),
        start.has("deletesKnownThrough"),
        false);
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
    if (record.getVersionId() != VersionIds.NULL || record.getNullRank() != 0) {
      writeVersion(out, record);
    }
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

  private static void writeVersion(JsonGenerator out, ObjectRecord record) throws IOException {
    out.writeStringField("versionId", VersionIds.format(record.getVersionId()));
    if (record.getVersionId() == VersionIds.NULL) {
      out.writeNumberField("nullRank", record.getNullRank());
    }
    out.writeBooleanField("isLatest", record.getLatest());
    if (record.getDeleteMarker()) {
      out.writeBooleanField("isDeleteMarker", true);
    }
  }

  private static void endLine(JsonGenerator out) throws IOException {
    out.writeEndObject();
    out.writeRaw('\n');
  }
}

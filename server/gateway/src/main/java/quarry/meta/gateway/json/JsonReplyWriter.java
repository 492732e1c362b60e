package quarry.meta.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import quarry.meta.gateway.http.ListedPage;
import quarry.meta.gateway.http.UploadIds;
import quarry.meta.protocol.BirthTokens;
import quarry.meta.protocol.CursorTokens;
import quarry.meta.protocol.SplitMessage;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.BirthToken;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketPage;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ListParts;
import quarry.meta.protocol.wire.LogCursor;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.ScanPage;
import quarry.meta.protocol.wire.StatResult;
import quarry.meta.protocol.wire.StatResults;
import quarry.meta.protocol.wire.SummaryPage;
import quarry.meta.protocol.wire.UploadPage;
import quarry.meta.protocol.wire.VersionPage;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/** Writes one successful reply's fields into an open JSON object. */
final class JsonReplyWriter {
  interface Element<T> {
    void write(T element) throws IOException;
  }

  interface KeyedRecord {
    void write(ByteString key, ObjectRecord record) throws IOException;
  }

  // Encoded once, since a page has each of them a thousand times.
  private static final SerializedString KEY = new SerializedString("key");
  private static final SerializedString SIZE = new SerializedString("size");
  private static final SerializedString ETAG = new SerializedString("etag");
  private static final SerializedString STORAGE_CLASS = new SerializedString("storageClass");
  private static final SerializedString MODIFIED_MS = new SerializedString("modifiedMs");
  private static final SerializedString VERSION = new SerializedString("version");
  private static final SerializedString VERSION_ID = new SerializedString("versionId");
  private static final SerializedString IS_LATEST = new SerializedString("isLatest");
  private static final SerializedString IS_DELETE_MARKER = new SerializedString("isDeleteMarker");

  private final JsonGenerator out;

  JsonReplyWriter(JsonGenerator out) {
    this.out = out;
  }

  void write(Request request, ByteString body) throws IOException {
    switch (request.getOperationCase()) {
      case STAT -> record("object", request.getStat().getKey(), ObjectRecord.parseFrom(body));
      case STAT_MANY ->
          recordsOrNulls(
              "objects",
              request.getStatMany().getKeysList(),
              SplitMessage.of(body, StatResults.RESULTS_FIELD_NUMBER).parts(),
              this::record);
      case LIST_OBJECTS -> page(ListedPage.of(body), this::listed);
      case LIST_BUCKETS -> buckets(BucketPage.parseFrom(body));
      case STAT_BUCKET -> BucketFields.write(out, BucketRecord.parseFrom(body));
      case SUMMARIZE -> summary(SummaryPage.parseFrom(body));
      case STAT_VERSION -> {
        out.writeFieldName("object");
        version(request.getStatVersion().getKey(), ObjectRecord.parseFrom(body), false);
      }
      case LIST_VERSIONS -> versions(VersionPage.parseFrom(body));
      case LIST_UPLOADS -> uploads(UploadPage.parseFrom(body));
      case LIST_PARTS -> parts(request.getListParts(), PartPage.parseFrom(body));
      case READ_INDEX -> {
        if (request.getReadIndex().getBirthToken()) {
          out.writeStringField("birthToken", BirthTokens.format(BirthToken.parseFrom(body)));
        }
      }
      case OPEN_PIN -> pin(Pin.parseFrom(body));
      case SCAN -> scan(ScanPage.parseFrom(body));
      case WRITE ->
          written(request.getWrite(), SplitMessage.of(body, WriteResult.PREVIOUS_FIELD_NUMBER));
      default -> {} // The index says it all.
    }
  }

  private void written(Write write, SplitMessage reply) throws IOException {
    WriteResult result = WriteResult.parseFrom(reply.rest());
    if (write.hasBeginUpload()) {
      out.writeStringField("uploadId", UploadIds.format(result.getVersion()));
    } else if (result.getVersion() != 0) {
      out.writeNumberField("version", result.getVersion());
      out.writeNumberField("modifiedMs", result.getModifiedMs());
    }
    if (result.hasVersionId() || write.getDelete().hasVersionId()) {
      versionId(result.hasVersionId() ? result.getVersionId() : write.getDelete().getVersionId());
    }
    if (result.getDeleteMarker()) {
      out.writeBooleanField("isDeleteMarker", true);
    }
    if (result.getPreviousGone()) {
      out.writeBooleanField("previousGone", true);
    } else if (write.getReturnPrevious()) {
      List<ByteString> keys = Writes.operations(write).stream().map(Writes::target).toList();
      if (write.hasBatch()) {
        recordsOrNulls("previous", keys, reply.parts(), this::record);
      } else {
        StatResult previous = StatResult.parseFrom(reply.parts().getFirst());
        if (previous.hasRecord()) {
          record("previous", keys.getFirst(), previous.getRecord());
        }
      }
    }
  }

  void recordsOrNulls(
      String name, List<ByteString> keys, List<ByteString> results, KeyedRecord writer)
      throws IOException {
    out.writeArrayFieldStart(name);
    for (int i = 0; i < keys.size(); i++) {
      StatResult result = StatResult.parseFrom(results.get(i));
      if (result.hasRecord()) {
        writer.write(keys.get(i), result.getRecord());
      } else {
        out.writeNull();
      }
    }
    out.writeEndArray();
  }

  void page(ListedPage page, Element<ListedPage> objects) throws IOException {
    out.writeArrayFieldStart("objects");
    List<ByteString> prefixes = new ArrayList<>();
    while (page.next()) {
      if (page.isPrefix()) {
        prefixes.add(page.name.copy());
      } else {
        objects.write(page);
      }
    }
    out.writeEndArray();
    array("prefixes", prefixes, this::text);
    if (!page.continuationToken().isEmpty()) {
      out.writeStringField("continuationToken", page.continuationToken());
    }
  }

  private void listed(ListedPage page) throws IOException {
    ObjectRecord object = page.record();
    if (object != null) {
      record(object.getKey(), object);
      return;
    }
    out.writeStartObject();
    s3Fields(page);
    out.writeFieldName(VERSION);
    out.writeNumber(page.version());
    out.writeEndObject();
  }

  /** What an S3 listing shows. Jobs get these fields, so add no other. */
  void s3Fields(ByteString key, ObjectRecord record) throws IOException {
    out.writeFieldName(KEY);
    text(key);
    out.writeNumberField("size", record.getSize());
    out.writeStringField("etag", record.getEtag());
    out.writeStringField("storageClass", StorageClasses.of(record));
    out.writeNumberField("modifiedMs", record.getModifiedMs());
  }

  /** The same, for the page's present object. */
  void s3Fields(ListedPage page) throws IOException {
    out.writeFieldName(KEY);
    text(page.name);
    out.writeFieldName(SIZE);
    out.writeNumber(page.size());
    out.writeFieldName(ETAG);
    text(page.etag());
    out.writeFieldName(STORAGE_CLASS);
    text(page.storageClass());
    out.writeFieldName(MODIFIED_MS);
    out.writeNumber(page.modifiedMs());
  }

  private void versions(VersionPage page) throws IOException {
    array("versions", page.getVersionsList(), version -> version(version.getKey(), version, true));
    array("prefixes", page.getPrefixesList(), this::text);
    if (!page.getContinuationToken().isEmpty()) {
      out.writeStringField("continuationToken", page.getContinuationToken());
    }
  }

  /** Unlike {@link #record}, it names the null version too. */
  private void version(ByteString key, ObjectRecord version, boolean isListed) throws IOException {
    out.writeStartObject();
    recordFields(key, version);
    versionId(version.getVersionId());
    if (isListed) {
      out.writeFieldName(IS_LATEST);
      out.writeBoolean(version.getLatest());
    }
    out.writeFieldName(IS_DELETE_MARKER);
    out.writeBoolean(version.getDeleteMarker());
    out.writeEndObject();
  }

  private void versionId(long id) throws IOException {
    out.writeFieldName(VERSION_ID);
    out.writeString(VersionIds.format(id));
  }

  private void uploads(UploadPage page) throws IOException {
    array("uploads", page.getUploadsList(), upload -> record(upload.getKey(), upload));
    if (!page.getContinuationToken().isEmpty()) {
      out.writeStringField("continuationToken", page.getContinuationToken());
    }
  }

  private void parts(ListParts asked, PartPage page) throws IOException {
    record(asked.getUploadId() == 0 ? "object" : "upload", asked.getKey(), page.getRecord());
    array("parts", page.getPartsList(), this::part);
    if (page.getTruncated() && page.getPartsCount() > 0) {
      out.writeStringField(
          "continuationToken", String.valueOf(page.getPartsList().getLast().getNumber()));
    }
  }

  private void part(Part part) throws IOException {
    out.writeStartObject();
    out.writeNumberField("partNumber", part.getNumber());
    out.writeNumberField("offset", part.getOffset());
    out.writeNumberField("size", part.getSize());
    out.writeStringField("etag", part.getEtag());
    binaryUnlessEmpty("location", part.getLocation());
    out.writeEndObject();
  }

  private void buckets(BucketPage page) throws IOException {
    array(
        "buckets",
        page.getBucketsList(),
        bucket -> {
          out.writeStartObject();
          BucketFields.write(out, bucket);
          out.writeEndObject();
        });
    out.writeBooleanField("truncated", page.getTruncated());
  }

  void summary(SummaryPage page) throws IOException {
    out.writeNumberField("objects", page.getObjects());
    out.writeNumberField("bytes", new BigInteger(1, page.getBytes().toByteArray()));
    out.writeNumberField("folders", page.getFolders());
    out.writeNumberField("markers", page.getMarkers());
    out.writeNumberField("markerBytes", new BigInteger(1, page.getMarkerBytes().toByteArray()));
    if (!page.getContinuationToken().isEmpty()) {
      out.writeStringField("continuationToken", page.getContinuationToken());
    }
  }

  private void pin(Pin pin) throws IOException {
    pinAndRanges(pin);
    out.writeNumberField("estimatedObjects", pin.getEstimatedObjects());
    cursor(pin.getCursor());
  }

  void pinAndRanges(Pin pin) throws IOException {
    out.writeStringField("pin", HexFormat.of().toHexDigits(pin.getPinId()));
    array("splits", pin.getSplitsList(), split -> out.writeBinary(split.toByteArray()));
    binaryUnlessEmpty("from", pin.getFrom());
    binaryUnlessEmpty("to", pin.getTo());
  }

  private void cursor(LogCursor cursor) throws IOException {
    out.writeStringField("clusterId", cursor.getClusterId());
    if (cursor.getHistoryId() != 0) {
      out.writeStringField("historyId", HexFormat.of().toHexDigits(cursor.getHistoryId()));
    }
    out.writeStringField("cursor", CursorTokens.format(cursor));
  }

  private void scan(ScanPage page) throws IOException {
    array("buckets", page.getBucketsList(), this::bucketObjects);
    binaryUnlessEmpty("next", page.getNext());
  }

  private void bucketObjects(BucketObjects bucket) throws IOException {
    out.writeStartObject();
    out.writeStringField("bucket", bucket.getBucket());
    array("objects", bucket.getObjectsList(), object -> record(object.getKey(), object));
    out.writeEndObject();
  }

  /** Adds the steps that write a page of changes. None parses or writes more than one change. */
  static void addChanges(ByteString body, List<Json.Content> steps) throws IOException {
    SplitMessage reply = SplitMessage.of(body, ChangePage.ENTRIES_FIELD_NUMBER);
    steps.add(out -> out.writeArrayFieldStart("entries"));
    for (ByteString entry : reply.parts()) {
      SplitMessage changes = SplitMessage.of(entry, ChangeEntry.CHANGES_FIELD_NUMBER);
      ByteString head = changes.rest();
      steps.add(out -> new JsonReplyWriter(out).beginEntry(ChangeEntry.parseFrom(head)));
      for (ByteString change : changes.parts()) {
        steps.add(out -> new JsonReplyWriter(out).change(Change.parseFrom(change)));
      }
      steps.add(out -> new JsonReplyWriter(out).endEntry());
    }
    ByteString rest = reply.rest();
    steps.add(out -> new JsonReplyWriter(out).endChanges(ChangePage.parseFrom(rest)));
  }

  private void beginEntry(ChangeEntry entry) throws IOException {
    out.writeStartObject();
    out.writeNumberField("index", entry.getIndex());
    out.writeNumberField("timeMs", entry.getTimeMs());
    out.writeArrayFieldStart("changes");
  }

  private void endEntry() throws IOException {
    out.writeEndArray();
    out.writeEndObject();
  }

  private void endChanges(ChangePage page) throws IOException {
    out.writeEndArray();
    out.writeNumberField("lastIndex", page.getLastIndex());
    cursor(page.getCursor());
  }

  private void change(Change change) throws IOException {
    out.writeStartObject();
    out.writeStringField("kind", KindNames.of(change));
    out.writeStringField("bucket", change.getBucket());
    if (!change.getKey().isEmpty()) {
      out.writeFieldName("key");
      text(change.getKey());
    }
    if (!change.getMovedTo().isEmpty()) {
      out.writeFieldName("movedTo");
      text(change.getMovedTo());
    }
    if (!change.getBy().isEmpty()) {
      out.writeStringField("by", change.getBy());
    }
    if (change.hasBefore()) {
      record("before", change.getKey(), change.getBefore());
    }
    if (change.hasAfter()) {
      record("after", change.getKey(), change.getAfter());
    }
    if (change.getFreesCount() > 0) {
      array("frees", change.getFreesList(), location -> out.writeBinary(location.toByteArray()));
    }
    if (change.hasConfigBefore()) {
      BucketFields.write(out, "configBefore", change.getConfigBefore());
    }
    if (change.hasConfigAfter()) {
      BucketFields.write(out, "configAfter", change.getConfigAfter());
    }
    out.writeEndObject();
  }

  private void record(String name, ByteString key, ObjectRecord record) throws IOException {
    out.writeFieldName(name);
    record(key, record);
  }

  private void record(ByteString key, ObjectRecord record) throws IOException {
    out.writeStartObject();
    recordFields(key, record);
    if (record.getVersionId() != VersionIds.NULL || record.getNullRank() != 0) {
      versionId(record.getVersionId());
    }
    if (record.getDeleteMarker()) {
      out.writeBooleanField("isDeleteMarker", true);
    }
    out.writeEndObject();
  }

  private void recordFields(ByteString key, ObjectRecord record) throws IOException {
    s3Fields(key, record);
    out.writeNumberField("version", record.getVersion());
    binaryUnlessEmpty("location", record.getLocation());
    if (!record.getContentType().isEmpty()) {
      out.writeStringField("contentType", record.getContentType());
    }
    if (record.getUserMetadataCount() > 0) {
      out.writeObjectFieldStart("userMetadata");
      for (MetadataEntry entry : record.getUserMetadataList()) {
        out.writeStringField(entry.getName(), entry.getValue());
      }
      out.writeEndObject();
    }
    binaryUnlessEmpty("attributes", record.getAttributes());
    if (record.getUploadId() != 0) {
      out.writeStringField("uploadId", UploadIds.format(record.getUploadId()));
      out.writeNumberField("partCount", record.getPartCount());
    }
    if (record.hasBody()) {
      out.writeBinaryField("body", record.getBody().toByteArray());
    } else if (record.getBodyOmitted()) {
      out.writeBooleanField("bodyOmitted", true);
    }
  }

  private void text(ListedPage.Span span) throws IOException {
    out.writeUTF8String(span.bytes(), span.offset(), span.length());
  }

  private void text(ByteString utf8) throws IOException {
    out.writeUTF8String(utf8.toByteArray(), 0, utf8.size());
  }

  private void binaryUnlessEmpty(String name, ByteString bytes) throws IOException {
    if (!bytes.isEmpty()) {
      out.writeBinaryField(name, bytes.toByteArray());
    }
  }

  private <T> void array(String name, List<T> elements, Element<T> writer) throws IOException {
    out.writeArrayFieldStart(name);
    for (T element : elements) {
      writer.write(element);
    }
    out.writeEndArray();
  }
}

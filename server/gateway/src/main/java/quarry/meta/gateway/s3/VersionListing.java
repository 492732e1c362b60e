package quarry.meta.gateway.s3;

import com.google.protobuf.ByteString;
import java.util.List;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ListVersions;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.VersionPage;

/** One page of ListObjectVersions. */
final class VersionListing {
  private final S3Call call;
  private final S3Request request;
  private final ListVersions asked;

  VersionListing(S3Call call) {
    this.call = call;
    this.request = call.request();
    if (request.has(RequestField.ENCODING_TYPE)
        && !"url".equals(request.get(RequestField.ENCODING_TYPE))) {
      throw Refusal.invalidArgument(RequestField.ENCODING_TYPE + " must be url");
    }
    ListVersions.Builder list =
        ListVersions.newBuilder()
            .setBucket(request.bucket())
            .setPrefix(utf8(RequestField.PREFIX))
            .setDelimiter(utf8(RequestField.DELIMITER))
            .setStartAfter(utf8(RequestField.KEY_MARKER))
            .setMaxKeys(
                Math.min(request.count(RequestField.MAX_KEYS, Limits.PAGE_KEYS), Limits.PAGE_KEYS))
            .setFullRecords(request.has(RequestField.OPTIONAL_ATTRIBUTES));
    String idMarker = request.getOrEmpty(RequestField.VERSION_ID_MARKER);
    Long afterId = VersionHeaders.parse(idMarker.isEmpty() ? null : idMarker);
    if (afterId != null && list.getStartAfter().isEmpty()) {
      throw Refusal.invalidArgument("version-id-marker needs a key-marker");
    }
    this.asked = (afterId == null ? list : list.setAfterVersionId(afterId)).build();
  }

  void start() {
    call.ask(
        Request.newBuilder().setListVersions(asked),
        body -> respond(VersionPage.parseFrom(body)),
        call.orWithoutVersions(() -> listObjects("")));
  }

  /** Each object is its key's only version. */
  private void listObjects(String token) {
    ListObjects.Builder list =
        ListObjects.newBuilder()
            .setBucket(asked.getBucket())
            .setPrefix(asked.getPrefix())
            .setDelimiter(asked.getDelimiter())
            .setStartAfter(asked.getStartAfter())
            .setMaxKeys(asked.getMaxKeys())
            .setFullRecords(asked.getFullRecords())
            .setContinuationToken(token);
    call.ask(
        Request.newBuilder().setListObjects(list),
        body -> {
          ObjectPage objects = ObjectPage.parseFrom(body);
          if (objects.getObjectsCount() + objects.getPrefixesCount() == 0
              && !objects.getContinuationToken().isEmpty()) {
            listObjects(objects.getContinuationToken());
            return;
          }
          VersionPage.Builder page =
              VersionPage.newBuilder()
                  .addAllPrefixes(objects.getPrefixesList())
                  .setContinuationToken(objects.getContinuationToken());
          objects
              .getObjectsList()
              .forEach(each -> page.addVersions(each.toBuilder().setLatest(true)));
          respond(page.build());
        });
  }

  private void respond(VersionPage page) {
    Xml xml = Xml.result("ListVersionsResult").element("Name", request.bucket());
    xml.element("Prefix", shown(asked.getPrefix()));
    xml.element("KeyMarker", shown(asked.getStartAfter()));
    xml.element("VersionIdMarker", request.getOrEmpty(RequestField.VERSION_ID_MARKER));
    boolean isTruncated = !page.getContinuationToken().isEmpty();
    if (isTruncated) {
      writeNextMarkers(xml, page.getVersionsList(), page.getPrefixesList());
    }
    xml.markup("<MaxKeys>").number(asked.getMaxKeys()).markup("</MaxKeys>");
    xml.element("Delimiter", asked.getDelimiter().isEmpty() ? null : shown(asked.getDelimiter()));
    xml.element("EncodingType", request.get(RequestField.ENCODING_TYPE));
    xml.element("IsTruncated", String.valueOf(isTruncated));
    ListedEntries entries =
        new ListedEntries(
            ListedEntries.Template.OBJECTS_WITH_OWNER,
            request.has(RequestField.ENCODING_TYPE),
            /* showsRestores= */ asked.getFullRecords(),
            /* areRestoresRecorded= */ false);
    entries.write(page);
    call.respond(xml.finish(entries).add(BucketReads.REGION_HEADER, BucketReads.REGION));
  }

  /**
   * A null version is marked by its rank, which outlasts it and is no version's id. A common prefix
   * has neither, but some clients send back whatever they got.
   */
  private void writeNextMarkers(Xml xml, List<ObjectRecord> versions, List<ByteString> prefixes) {
    boolean endsWithPrefix =
        versions.isEmpty()
            || (!prefixes.isEmpty()
                && ByteString.unsignedLexicographicalComparator()
                        .compare(prefixes.getLast(), versions.getLast().getKey())
                    > 0);
    xml.element(
        "NextKeyMarker", shown(endsWithPrefix ? prefixes.getLast() : versions.getLast().getKey()));
    ObjectRecord last = endsWithPrefix ? ObjectRecord.getDefaultInstance() : versions.getLast();
    long id = last.getVersionId();
    xml.element(
        "NextVersionIdMarker", VersionIds.format(id == VersionIds.NULL ? last.getNullRank() : id));
  }

  private ByteString utf8(RequestField parameter) {
    return ByteString.copyFromUtf8(request.getOrEmpty(parameter));
  }

  private String shown(ByteString name) {
    String text = name.toStringUtf8();
    return request.has(RequestField.ENCODING_TYPE) ? PercentCoding.encodePath(text) : text;
  }
}

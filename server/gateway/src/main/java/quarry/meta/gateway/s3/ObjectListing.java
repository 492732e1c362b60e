package quarry.meta.gateway.s3;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Request;

/**
 * One page of ListObjectsV2, ListObjects or ListObjectVersions. Each object has one version, so
 * they differ only in their markup, and in how they say where to go on.
 */
final class ObjectListing {
  private final Call call;
  private final S3Request request;
  private final Operation operation;
  private final boolean urlEncoded;
  private final int maxKeys;

  ObjectListing(Call call) {
    this.call = call;
    request = call.request();
    operation = request.operation();
    requireIfSet(Member.LIST_TYPE, "2");
    requireIfSet(Member.ENCODING_TYPE, "url");
    urlEncoded = request.has(Member.ENCODING_TYPE);
    maxKeys = Math.min(request.count(Member.MAX_KEYS, Limits.PAGE_KEYS), Limits.PAGE_KEYS);
    if (!request.getOrEmpty(Member.VERSION_ID_MARKER).isEmpty()) {
      S3Request.requireNullVersion(request.get(Member.VERSION_ID_MARKER));
      if (request.getOrEmpty(Member.KEY_MARKER).isEmpty()) {
        throw Refusal.invalidArgument("version-id-marker needs a key-marker");
      }
    }
  }

  private void requireIfSet(Member parameter, String onlyValue) {
    if (request.has(parameter) && !onlyValue.equals(request.get(parameter))) {
      throw Refusal.invalidArgument(parameter + " must be " + onlyValue);
    }
  }

  void start() {
    fetch(request.getOrEmpty(Member.CONTINUATION_TOKEN));
  }

  private void fetch(String token) {
    Member startAfter =
        switch (operation) {
          case LIST_OBJECTS_V2 -> Member.START_AFTER;
          case LIST_VERSIONS -> Member.KEY_MARKER;
          default -> Member.MARKER;
        };
    ListObjects.Builder list =
        ListObjects.newBuilder()
            .setBucket(request.bucket())
            .setPrefix(utf8(Member.PREFIX))
            .setDelimiter(utf8(Member.DELIMITER))
            .setStartAfter(utf8(startAfter))
            .setMaxKeys(maxKeys)
            .setContinuationToken(token);
    call.ask(
        Request.newBuilder().setListObjects(list), body -> respond(ObjectPage.parseFrom(body)));
  }

  private ByteString utf8(Member parameter) {
    return ByteString.copyFromUtf8(request.getOrEmpty(parameter));
  }

  private void respond(ObjectPage page) {
    int entries = page.getObjectsCount() + page.getPrefixesCount();
    boolean truncated = !page.getContinuationToken().isEmpty();
    if (truncated && entries == 0) {
      // Version 1 resumes from the last entry, and Hadoop takes an empty probe for a missing
      // folder.
      fetch(page.getContinuationToken());
      return;
    }
    String root = operation == Operation.LIST_VERSIONS ? "ListVersionsResult" : "ListBucketResult";
    Xml xml = Xml.result(root, entries).element("Name", request.bucket());
    xml.element("Prefix", shown(request.getOrEmpty(Member.PREFIX)));
    switch (operation) {
      case LIST_OBJECTS_V2 -> writeV2Position(xml, page, entries);
      case LIST_VERSIONS -> writeVersionsPosition(xml, page);
      default -> writeV1Position(xml, page);
    }
    xml.markup("<MaxKeys>").number(maxKeys).markup("</MaxKeys>");
    xml.element("Delimiter", shownUnlessEmpty(Member.DELIMITER));
    xml.element("EncodingType", request.get(Member.ENCODING_TYPE));
    xml.element("IsTruncated", String.valueOf(truncated));
    writeEntries(xml, page);
    FullHttpResponse response = xml.finish(HttpResponseStatus.OK);
    response.headers().add(BucketReads.REGION_HEADER, BucketReads.REGION);
    call.respond(response);
  }

  private void writeV2Position(Xml xml, ObjectPage page, int entries) {
    xml.element("StartAfter", shownUnlessEmpty(Member.START_AFTER));
    xml.element("ContinuationToken", request.get(Member.CONTINUATION_TOKEN));
    if (!page.getContinuationToken().isEmpty()) {
      xml.element("NextContinuationToken", page.getContinuationToken());
    }
    xml.markup("<KeyCount>").number(entries).markup("</KeyCount>");
  }

  private void writeV1Position(Xml xml, ObjectPage page) {
    xml.element("Marker", shown(request.getOrEmpty(Member.MARKER)));
    if (!page.getContinuationToken().isEmpty() && !request.getOrEmpty(Member.DELIMITER).isEmpty()) {
      xml.element("NextMarker", shown(lastEntry(page).toStringUtf8()));
    }
  }

  private void writeVersionsPosition(Xml xml, ObjectPage page) {
    xml.element("KeyMarker", shown(request.getOrEmpty(Member.KEY_MARKER)));
    xml.element("VersionIdMarker", request.getOrEmpty(Member.VERSION_ID_MARKER));
    if (!page.getContinuationToken().isEmpty()) {
      xml.element("NextKeyMarker", shown(lastEntry(page).toStringUtf8()));
      xml.element("NextVersionIdMarker", S3Request.NULL_VERSION);
    }
  }

  private static ByteString lastEntry(ObjectPage page) {
    ByteString key =
        page.getObjectsCount() == 0 ? ByteString.EMPTY : page.getObjectsList().getLast().getKey();
    ByteString prefix =
        page.getPrefixesCount() == 0 ? ByteString.EMPTY : page.getPrefixesList().getLast();
    Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
    return order.compare(key, prefix) > 0 ? key : prefix;
  }

  private void writeEntries(Xml xml, ObjectPage page) {
    boolean withOwner =
        operation != Operation.LIST_OBJECTS_V2
            || Boolean.parseBoolean(request.get(Member.FETCH_OWNER));
    boolean versions = operation == Operation.LIST_VERSIONS;
    String opening = versions ? "<Version><Key>" : "<Contents><Key>";
    String afterKey =
        versions
            ? "</Key><VersionId>null</VersionId><IsLatest>true</IsLatest><LastModified>"
            : "</Key><LastModified>";
    String closing =
        "</StorageClass>"
            + (withOwner ? Xml.OWNER : "")
            + (versions ? "</Version>" : "</Contents>");
    for (ObjectRecord object : page.getObjectsList()) {
      xml.markup(opening).text(shown(object.getKey().toStringUtf8()));
      xml.markup(afterKey).time(object.getModifiedMs());
      xml.markup("</LastModified><ETag>&quot;").text(object.getEtag());
      xml.markup("&quot;</ETag><Size>").number(object.getSize());
      xml.markup("</Size><StorageClass>").text(StorageClasses.of(object));
      xml.markup(closing);
    }
    for (ByteString prefix : page.getPrefixesList()) {
      xml.markup("<CommonPrefixes><Prefix>").text(shown(prefix.toStringUtf8()));
      xml.markup("</Prefix></CommonPrefixes>");
    }
  }

  private String shown(String key) {
    return urlEncoded ? PercentCoding.encodePath(key) : key;
  }

  private @Nullable String shownUnlessEmpty(Member parameter) {
    String value = request.getOrEmpty(parameter);
    return value.isEmpty() ? null : shown(value);
  }
}

package quarry.meta.gateway.s3;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Comparator;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Exchange;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Request;

/** One page of ListObjectsV2 or ListObjects. They differ only in how they say where to go on. */
final class ObjectListing {
  private static final Set<String> V1_PARAMETERS =
      Set.of("prefix", "delimiter", "max-keys", "encoding-type", "marker");
  private static final Set<String> V2_PARAMETERS =
      Set.of(
          "list-type",
          "prefix",
          "delimiter",
          "max-keys",
          "encoding-type",
          "start-after",
          "continuation-token",
          "fetch-owner");

  private final Exchange exchange;
  private final Target target;
  private final boolean v2;
  private final boolean urlEncoded;
  private final int maxKeys;

  ObjectListing(Exchange exchange, Target target) {
    this.exchange = exchange;
    this.target = target;
    v2 = isSet("list-type", "2");
    target.allowOnly(v2 ? V2_PARAMETERS : V1_PARAMETERS);
    urlEncoded = isSet("encoding-type", "url");
    maxKeys = Math.min(target.count("max-keys", Limits.PAGE_KEYS), Limits.PAGE_KEYS);
  }

  private boolean isSet(String name, String onlyValue) {
    String value = target.parameter(name);
    if (value != null && !value.equals(onlyValue)) {
      throw Refusal.invalidArgument(name + " must be " + onlyValue);
    }
    return value != null;
  }

  void start() {
    fetch(target.parameterOrEmpty("continuation-token"));
  }

  private void fetch(String token) {
    ListObjects.Builder list =
        ListObjects.newBuilder()
            .setBucket(target.bucket())
            .setPrefix(utf8("prefix"))
            .setDelimiter(utf8("delimiter"))
            .setStartAfter(utf8(v2 ? "start-after" : "marker"))
            .setMaxKeys(maxKeys)
            .setContinuationToken(token);
    exchange.call(
        Request.newBuilder().setListObjects(list).build(),
        body -> respond(ObjectPage.parseFrom(body)));
  }

  private ByteString utf8(String parameter) {
    return ByteString.copyFromUtf8(target.parameterOrEmpty(parameter));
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
    Xml xml = Xml.result("ListBucketResult", entries).element("Name", target.bucket());
    xml.element("Prefix", shown(target.parameterOrEmpty("prefix")));
    if (v2) {
      writeV2Position(xml, page, entries);
    } else {
      writeV1Position(xml, page);
    }
    xml.markup("<MaxKeys>").number(maxKeys).markup("</MaxKeys>");
    xml.element("Delimiter", shownUnlessEmpty("delimiter"));
    xml.element("EncodingType", target.parameter("encoding-type"));
    xml.element("IsTruncated", String.valueOf(truncated));
    writeEntries(xml, page);
    exchange.respond(xml.finish(HttpResponseStatus.OK));
  }

  private void writeV2Position(Xml xml, ObjectPage page, int entries) {
    xml.element("StartAfter", shownUnlessEmpty("start-after"));
    xml.element("ContinuationToken", target.parameter("continuation-token"));
    if (!page.getContinuationToken().isEmpty()) {
      xml.element("NextContinuationToken", page.getContinuationToken());
    }
    xml.markup("<KeyCount>").number(entries).markup("</KeyCount>");
  }

  private void writeV1Position(Xml xml, ObjectPage page) {
    xml.element("Marker", shown(target.parameterOrEmpty("marker")));
    if (!page.getContinuationToken().isEmpty() && !target.parameterOrEmpty("delimiter").isEmpty()) {
      xml.element("NextMarker", shown(lastEntry(page).toStringUtf8()));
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
    String owner = "true".equals(target.parameter("fetch-owner")) ? Xml.OWNER : "";
    for (ObjectRecord object : page.getObjectsList()) {
      xml.markup("<Contents><Key>").text(shown(object.getKey().toStringUtf8()));
      xml.markup("</Key><LastModified>").time(object.getModifiedMs());
      xml.markup("</LastModified><ETag>&quot;").text(object.getEtag());
      xml.markup("&quot;</ETag><Size>").number(object.getSize());
      xml.markup("</Size><StorageClass>").text(StorageClasses.of(object));
      xml.markup("</StorageClass>").markup(owner).markup("</Contents>");
    }
    for (ByteString prefix : page.getPrefixesList()) {
      xml.markup("<CommonPrefixes><Prefix>").text(shown(prefix.toStringUtf8()));
      xml.markup("</Prefix></CommonPrefixes>");
    }
  }

  private String shown(String key) {
    return urlEncoded ? PercentCoding.encodePath(key) : key;
  }

  private @Nullable String shownUnlessEmpty(String parameter) {
    String value = target.parameterOrEmpty(parameter);
    return value.isEmpty() ? null : shown(value);
  }
}

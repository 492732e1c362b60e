package quarry.meta.gateway.s3;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.ListedPage;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Response;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.PageForm;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.StatBucket;

/** One page of ListObjectsV2 or ListObjects. */
final class ObjectListing {
  /** What a URL decoder would change, and what XML cannot carry. */
  private static final Pattern NEEDS_CODING =
      Pattern.compile("[%+\\ufffe\\uffff[\\x00-\\x1f&&[^\\t\\n\\r]]]");

  /** With this setting, a store says who owns every object of a bucket. */
  private static final String OWNER_SETTING = "s3-owner";

  private final S3Call call;
  private final S3Request request;
  private final Operation operation;
  private final boolean urlEncoded;
  private final int maxKeys;
  private ListedEntries.Template template;

  /** Set once a page has had an object that may have been restored. */
  private boolean needsRecords;

  /** Set once the bucket is known to have every restore in its records. */
  private boolean areRestoresRecorded;

  ObjectListing(S3Call call) {
    this.call = call;
    request = call.request();
    operation = request.operation();
    template = templateOf(request);
    requireIfSet(RequestField.LIST_TYPE, "2");
    requireIfSet(RequestField.ENCODING_TYPE, "url");
    urlEncoded = request.has(RequestField.ENCODING_TYPE);
    maxKeys = Math.min(request.count(RequestField.MAX_KEYS, Limits.PAGE_KEYS), Limits.PAGE_KEYS);
  }

  private void requireIfSet(RequestField parameter, String onlyValue) {
    if (request.has(parameter) && !onlyValue.equals(request.get(parameter))) {
      throw Refusal.invalidArgument(parameter + " must be " + onlyValue);
    }
  }

  void start() {
    String token = request.getOrEmpty(RequestField.CONTINUATION_TOKEN);
    if (!call.isProxied() || !template.equals(ListedEntries.Template.OBJECTS_WITH_OWNER)) {
      fetch(token);
      return;
    }
    statBucket(bucket -> fetchWithStoresOwner(bucket, token));
  }

  private void statBucket(Consumer<BucketRecord> then) {
    StatBucket.Builder stat = StatBucket.newBuilder().setBucket(request.bucket()).setDetails(true);
    call.ask(
        Request.newBuilder().setStatBucket(stat),
        body -> then.accept(BucketRecord.parseFrom(body)));
  }

  private void fetchIfRestoresAreRecorded(BucketRecord bucket, String token) {
    // A second visit means that a record's header cannot be read.
    if (areRestoresRecorded || !RestoreStatus.isAlwaysRecordedIn(bucket)) {
      call.respond(ProxiedHead.unknownHeaders());
    } else {
      areRestoresRecorded = true;
      fetch(token);
    }
  }

  /** The store cannot go on from a node's token, so a node begins only what it can finish. */
  private boolean mayLaterLackRestore(ListedPage page) {
    return request.has(RequestField.OPTIONAL_ATTRIBUTES)
        && !areRestoresRecorded
        && operation == Operation.LIST_OBJECTS_V2
        && request.getOrEmpty(RequestField.CONTINUATION_TOKEN).isEmpty()
        && !page.continuationToken().isEmpty();
  }

  /**
   * A marker of version 1 does not say which side gave it. Only in a proved bucket do both sides
   * list the same records, so that either can go on from the other's.
   */
  private void fetchWithStoresOwner(BucketRecord bucket, String token) {
    ByteString owner = bucket.getSettingsOrDefault(OWNER_SETTING, ByteString.EMPTY);
    ListedEntries.Template owned = ListedEntries.Template.ownedBy(owner.toStringUtf8());
    if (owned == null || !bucket.getProved()) {
      call.respond(ProxiedHead.unknownOwner());
    } else {
      template = owned;
      fetch(token);
    }
  }

  private void fetch(String token) {
    RequestField startAfter =
        operation == Operation.LIST_OBJECTS_V2 ? RequestField.START_AFTER : RequestField.MARKER;
    ListObjects.Builder list =
        ListObjects.newBuilder()
            .setBucket(request.bucket())
            .setPrefix(utf8(RequestField.PREFIX))
            .setDelimiter(utf8(RequestField.DELIMITER))
            .setStartAfter(utf8(startAfter))
            .setMaxKeys(maxKeys)
            .setFullRecords(needsRecords)
            .setContinuationToken(token);
    Request.Builder question = Request.newBuilder().setListObjects(list);
    call.ask(
        needsRecords ? question : question.setPageForm(PageForm.GROUPED_PAGE),
        body -> respond(ListedPage.of(body), token));
  }

  private ByteString utf8(RequestField parameter) {
    return ByteString.copyFromUtf8(request.getOrEmpty(parameter));
  }

  private void respond(ListedPage page, String token) {
    ListedEntries listed =
        new ListedEntries(
            template,
            urlEncoded,
            request.has(RequestField.OPTIONAL_ATTRIBUTES),
            areRestoresRecorded);
    int entries = listed.write(page);
    if (listed.mayHaveRestores && !needsRecords) {
      needsRecords = true;
      fetch(token);
      return;
    } else if ((listed.lacksRestore || mayLaterLackRestore(page)) && call.isProxied()) {
      statBucket(bucket -> fetchIfRestoresAreRecorded(bucket, token));
      return;
    }
    boolean truncated = !page.continuationToken().isEmpty();
    if (truncated && entries == 0) {
      // Version 1 resumes from the last entry, and Hadoop takes an empty probe for a missing
      // folder.
      fetch(page.continuationToken());
      return;
    }
    Xml xml = Xml.result("ListBucketResult");
    xml.element("Name", request.bucket()).element("Prefix", shownPrefix());
    if (operation == Operation.LIST_OBJECTS_V2) {
      writeV2Position(xml, page, entries);
    } else {
      writeV1Position(xml, page);
    }
    xml.markup("<MaxKeys>").number(maxKeys).markup("</MaxKeys>");
    xml.element("Delimiter", shownUnlessEmpty(RequestField.DELIMITER));
    xml.element("EncodingType", request.get(RequestField.ENCODING_TYPE));
    xml.element("IsTruncated", String.valueOf(truncated));
    Response response = xml.finish(listed);
    // Only the store knows a bucket's region.
    call.respond(
        call.isProxied() ? response : response.add(BucketReads.REGION_HEADER, BucketReads.REGION));
  }

  private void writeV2Position(Xml xml, ListedPage page, int entries) {
    xml.element("StartAfter", shownUnlessEmpty(RequestField.START_AFTER));
    xml.element("ContinuationToken", request.get(RequestField.CONTINUATION_TOKEN));
    if (!page.continuationToken().isEmpty()) {
      xml.element("NextContinuationToken", page.continuationToken());
    }
    xml.markup("<KeyCount>").number(entries).markup("</KeyCount>");
  }

  private void writeV1Position(Xml xml, ListedPage page) {
    xml.element("Marker", shown(request.getOrEmpty(RequestField.MARKER)));
    if (!page.continuationToken().isEmpty()
        && !request.getOrEmpty(RequestField.DELIMITER).isEmpty()) {
      xml.element("NextMarker", shown(page.name.copy().toStringUtf8()));
    }
  }

  private static ListedEntries.Template templateOf(S3Request request) {
    return request.operation() == Operation.LIST_OBJECTS
            || Boolean.parseBoolean(request.get(RequestField.FETCH_OWNER))
        ? ListedEntries.Template.OBJECTS_WITH_OWNER
        : ListedEntries.Template.OBJECTS;
  }

  /**
   * In version 1 the Java SDK decodes this element, and boto3 does not. Both get it right if it is
   * encoded only where it must be.
   */
  private String shownPrefix() {
    String prefix = request.getOrEmpty(RequestField.PREFIX);
    return operation == Operation.LIST_OBJECTS && !NEEDS_CODING.matcher(prefix).find()
        ? prefix
        : shown(prefix);
  }

  private String shown(String key) {
    return urlEncoded ? PercentCoding.encodePath(key) : key;
  }

  private @Nullable String shownUnlessEmpty(RequestField parameter) {
    String value = request.getOrEmpty(parameter);
    return value.isEmpty() ? null : shown(value);
  }
}

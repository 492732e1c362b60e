package quarry.meta.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.EnumSet;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.ReplyErrors;
import quarry.meta.gateway.http.Response;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ListVersions;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.VersionPage;

/** HeadObject and GetObject. Both are one stat, unless they ask for a part or may meet a marker. */
final class ObjectReads {
  /** Each sets the header whose name follows {@code response-} in its own. */
  private static final RequestField[] OVERRIDES =
      EnumSet.range(RequestField.RESPONSE_CACHE_CONTROL, RequestField.RESPONSE_EXPIRES)
          .toArray(RequestField[]::new);

  /** Makes the answer to a GET. Without a range, that has the whole object. */
  interface Data {
    Response respond(
        HttpResponseStatus status,
        CharSequence type,
        ObjectRecord record,
        @Nullable ByteRange range);
  }

  private ObjectReads() {}

  static void serve(S3Call call, Data data) {
    S3Request request = call.request();
    int part = request.count(RequestField.PART_NUMBER, 1);
    if (part < 1 || part > Limits.PARTS) {
      throw Refusal.invalidArgument("partNumber must be from 1 to " + Limits.PARTS);
    }
    if (request.has(RequestField.PART_NUMBER) && request.has(RequestField.RANGE)) {
      throw new Refusal(400, "InvalidRequest", "Range and partNumber exclude each other");
    }
    call.stat(
        request.bucket(),
        request.key(),
        request.versionId(),
        record -> serveRecord(call, record, data),
        refusal -> onMiss(call, refusal, data));
  }

  private static void serveRecord(S3Call call, ObjectRecord record, Data data) {
    S3Request request = call.request();
    int part = request.count(RequestField.PART_NUMBER, 1);
    if (request.has(RequestField.PART_NUMBER) && part <= record.getPartCount()) {
      PartReads.find(
          call,
          record,
          part,
          (current, found) ->
              call.respond(
                  answer(request, current, found, data)
                      .add("x-amz-mp-parts-count", record.getPartCount())),
          () -> serve(call, data));
    } else if (call.isProxied() && request.operation() == Operation.HEAD_OBJECT) {
      call.respond(ProxiedHead.answer(record, () -> answer(request, record, null, data)));
    } else {
      call.respond(answer(request, record, null, data));
    }
  }

  /**
   * Where a marker may hide the key, the stat's miss is dropped. The whole answer then comes from
   * one read of the key's latest version, and so is true at one index.
   */
  private static boolean onMiss(S3Call call, Reply miss, Data data) {
    S3Request request = call.request();
    if (miss.getCause() == Cause.DELETE_MARKER) {
      throw VersionHeaders.ofNamedMarker(miss);
    } else if (!miss.getMayBeHidden()) {
      return false;
    }
    ListVersions.Builder first =
        ListVersions.newBuilder()
            .setBucket(request.bucket())
            .setPrefix(request.key())
            .setMaxKeys(1)
            .setFullRecords(true);
    call.ask(
        Request.newBuilder().setListVersions(first),
        body -> {
          ObjectRecord latest =
              VersionPage.parseFrom(body).getVersionsList().stream()
                  .filter(each -> each.getKey().equals(request.key()))
                  .findFirst()
                  .orElseThrow(() -> ReplyErrors.toRefusal(miss));
          if (latest.getDeleteMarker()) {
            throw VersionHeaders.hiddenBy(latest, miss);
          }
          serveRecord(call, latest, data);
        });
    return true;
  }

  private static Response answer(
      S3Request request, ObjectRecord record, @Nullable Part part, Data data) {
    if (!ReadConditions.OF_OBJECT.isUnchanged(request, record)) {
      throw Refusal.preconditionFailed();
    }
    Response response =
        ReadConditions.OF_OBJECT.isCurrentAtCaller(request, record)
            ? Response.empty(HttpResponseStatus.NOT_MODIFIED)
            : content(request, record, part, data);
    if (!record.getEtag().isEmpty()) {
      response.add(HttpHeaderNames.ETAG, Etags.header(record.getEtag()));
    }
    response.add(HttpHeaderNames.LAST_MODIFIED, Dates.http(record.getModifiedMs()));
    response.add(HttpHeaderNames.ACCEPT_RANGES, HttpHeaderValues.BYTES);
    String storageClass = StorageClasses.of(record);
    if (!storageClass.equals(StorageClasses.STANDARD)) {
      response.add(
          RequestField.STORAGE_CLASS.toString(), EncodedWords.encodeIfNeeded(storageClass));
    }
    UserMetadata.write(record.getUserMetadataList(), response);
    if (record.getVersionId() != VersionIds.NULL) {
      // An id that was copied from an earlier store's headers names nothing here.
      response.set(VersionHeaders.ID, VersionIds.format(record.getVersionId()));
    }
    for (RequestField override : OVERRIDES) {
      String value = request.get(override);
      if (value != null) {
        override(response, override.toString(), value);
      }
    }
    return response;
  }

  private static void override(Response response, String parameter, String text) {
    // Netty writes each character of a header as one byte.
    String value = new String(text.strip().getBytes(UTF_8), ISO_8859_1);
    if (HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0) {
      throw Refusal.invalidArgument(parameter + " holds a control character");
    }
    response.set(parameter.substring("response-".length()), value);
  }

  private static Response content(
      S3Request request, ObjectRecord record, @Nullable Part part, Data data) {
    ByteRange range =
        part == null
            ? range(request, record)
            : new ByteRange(part.getOffset(), part.getOffset() + part.getSize() - 1);
    HttpResponseStatus status =
        range == null || range.length() == 0
            ? HttpResponseStatus.OK
            : HttpResponseStatus.PARTIAL_CONTENT;
    CharSequence type =
        record.getContentType().isEmpty()
            ? HttpHeaderValues.APPLICATION_OCTET_STREAM
            : EncodedWords.encodeIfNeeded(record.getContentType());
    Response response =
        request.operation() == Operation.HEAD_OBJECT
            ? Response.head(status, type, range == null ? record.getSize() : range.length())
            : data.respond(status, type, record, range);
    if (range != null && range.length() > 0) {
      String span = "bytes " + range.first() + '-' + range.last() + '/' + record.getSize();
      response.add(HttpHeaderNames.CONTENT_RANGE, span);
    }
    return response;
  }

  /** A caller resuming a download gets the whole object unless it is still the same one. */
  private static @Nullable ByteRange range(S3Request request, ObjectRecord record) {
    if (request.has(RequestField.PART_NUMBER)) {
      if (request.count(RequestField.PART_NUMBER, 1) > 1) {
        throw new Refusal(416, "InvalidPartNumber", "the object has fewer parts");
      }
      return record.getSize() == 0 ? null : new ByteRange(0, record.getSize() - 1);
    }
    String ifRange = request.get(RequestField.IF_RANGE);
    return ifRange == null || Etags.matchesStrongly(ifRange, record.getEtag())
        ? ByteRange.parse(request.get(RequestField.RANGE), record.getSize())
        : null;
  }

  /** A node's {@link Data}. */
  static Response inline(
      HttpResponseStatus status,
      CharSequence type,
      ObjectRecord record,
      @Nullable ByteRange range) {
    ByteString body = record.getBody();
    if (body.size() != record.getSize()) {
      throw ReplyErrors.dataIsElsewhere();
    }
    ByteString sent =
        range == null ? body : body.substring((int) range.first(), (int) range.last() + 1);
    return Response.of(status, type, sent.toByteArray());
  }
}

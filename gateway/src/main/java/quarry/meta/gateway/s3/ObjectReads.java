package quarry.meta.gateway.s3;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Exchange;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Responses;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

/** HeadObject and GetObject. Both are one stat. */
final class ObjectReads {
  private ObjectReads() {}

  static void serve(Exchange exchange, Target target) {
    target.allowOnly(Set.of());
    Stat.Builder stat =
        Stat.newBuilder().setBucket(target.bucket()).setKey(ByteString.copyFromUtf8(target.key()));
    exchange.call(
        Request.newBuilder().setStat(stat).build(),
        body -> exchange.respond(answer(exchange.head(), ObjectRecord.parseFrom(body))));
  }

  private static FullHttpResponse answer(HttpRequest request, ObjectRecord record) {
    requireUnchanged(request.headers(), record);
    FullHttpResponse response =
        isCurrentAtCaller(request.headers(), record)
            ? Responses.empty(HttpResponseStatus.NOT_MODIFIED)
            : content(request, record);
    HttpHeaders headers = response.headers();
    headers.add(HttpHeaderNames.ETAG, Etags.quote(UserMetadata.headerValue(record.getEtag())));
    headers.add(HttpHeaderNames.LAST_MODIFIED, Dates.http(record.getModifiedMs()));
    headers.add(HttpHeaderNames.ACCEPT_RANGES, HttpHeaderValues.BYTES);
    String storageClass = StorageClasses.of(record);
    if (!storageClass.equals(StorageClasses.STANDARD)) {
      headers.add("x-amz-storage-class", UserMetadata.headerValue(storageClass));
    }
    UserMetadata.write(record.getUserMetadataList(), headers);
    return response;
  }

  private static void requireUnchanged(HttpHeaders headers, ObjectRecord record) {
    String etags = headers.get(HttpHeaderNames.IF_MATCH);
    OptionalLong since = Dates.parseHttp(headers.get(HttpHeaderNames.IF_UNMODIFIED_SINCE));
    boolean changed =
        etags != null
            ? !Etags.matches(etags, record.getEtag())
            : since.isPresent() && isModifiedAfter(record, since.getAsLong());
    if (changed) {
      throw Refusal.preconditionFailed();
    }
  }

  private static boolean isCurrentAtCaller(HttpHeaders headers, ObjectRecord record) {
    String etags = headers.get(HttpHeaderNames.IF_NONE_MATCH);
    OptionalLong since = Dates.parseHttp(headers.get(HttpHeaderNames.IF_MODIFIED_SINCE));
    return etags != null
        ? Etags.matches(etags, record.getEtag())
        : since.isPresent() && !isModifiedAfter(record, since.getAsLong());
  }

  private static boolean isModifiedAfter(ObjectRecord record, long epochSecond) {
    return Dates.seconds(record.getModifiedMs()) > epochSecond;
  }

  private static FullHttpResponse content(HttpRequest request, ObjectRecord record) {
    ByteRange range = range(request.headers(), record);
    FullHttpResponse response =
        Responses.of(
            range == null ? HttpResponseStatus.OK : HttpResponseStatus.PARTIAL_CONTENT,
            HttpHeaderValues.APPLICATION_OCTET_STREAM,
            request.method().equals(HttpMethod.HEAD) ? new byte[0] : data(record, range));
    long length = range == null ? record.getSize() : range.length();
    response.headers().set(HttpHeaderNames.CONTENT_LENGTH, Long.toString(length));
    if (range != null) {
      String span = "bytes " + range.first() + '-' + range.last() + '/' + record.getSize();
      response.headers().add(HttpHeaderNames.CONTENT_RANGE, span);
    }
    return response;
  }

  /** A caller resuming a download gets the whole object unless it is still the same one. */
  private static @Nullable ByteRange range(HttpHeaders headers, ObjectRecord record) {
    String ifRange = headers.get(HttpHeaderNames.IF_RANGE);
    return ifRange == null || Etags.unquote(ifRange).equals(record.getEtag())
        ? ByteRange.parse(headers.get(HttpHeaderNames.RANGE), record.getSize())
        : null;
  }

  private static byte[] data(ObjectRecord record, @Nullable ByteRange range) {
    ByteString body = record.getBody();
    if (body.size() != record.getSize()) {
      throw new Refusal(
          403,
          "InvalidObjectState",
          "this object's data is in Quarry; quarry-meta holds only its metadata");
    }
    return (range == null ? body : body.substring((int) range.first(), (int) range.last() + 1))
        .toByteArray();
  }
}

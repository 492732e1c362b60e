package quarry.meta.gateway.s3;

import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import quarry.meta.gateway.http.Exchange;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Responses;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.DeleteBucket;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

/** The S3 operations that change something. One instance serves one request. */
final class Writes {
  private final Exchange exchange;
  private final Target target;
  private final HttpHeaders headers;

  Writes(Exchange exchange, Target target) {
    this.exchange = exchange;
    this.target = target;
    this.headers = exchange.head().headers();
  }

  /** The body may name a region. A cluster answers to every region, so that one is satisfied. */
  void createBucket(byte[] body) {
    target.allowOnly(Set.of());
    if (new String(body, UTF_8).contains("<Tags>")) {
      throw Refusal.notImplemented("bucket tags");
    }
    submit(
        Write.newBuilder().setCreateBucket(CreateBucket.getDefaultInstance()), Responses.empty(OK));
  }

  void deleteBucket() {
    target.allowOnly(Set.of());
    submit(
        Write.newBuilder().setDeleteBucket(DeleteBucket.getDefaultInstance()),
        Responses.empty(NO_CONTENT));
  }

  void putObject(byte[] body) {
    target.allowOnly(Set.of());
    if (body.length > Limits.INLINE_BODY_BYTES) {
      throw S3FrontEnd.tooLarge();
    }
    ObjectRecord record = record(body);
    Put.Builder put =
        Put.newBuilder()
            .setRecord(record)
            .setIfAbsent(headers.contains(HttpHeaderNames.IF_NONE_MATCH));
    ifMatch().ifPresent(put::setIfMatch);
    FullHttpResponse response = Responses.empty(OK);
    response.headers().set(HttpHeaderNames.ETAG, Etags.quote(record.getEtag()));
    submit(Write.newBuilder().setPut(put), response);
  }

  private ObjectRecord record(byte[] body) {
    ObjectRecord.Builder record =
        ObjectRecord.newBuilder()
            .setKey(ByteString.copyFromUtf8(target.key()))
            .setSize(body.length)
            .setEtag(HexFormat.of().formatHex(Checksum.digest("MD5").digest(body)))
            .setStorageClass(headers.get("x-amz-storage-class", ""))
            .setBody(ByteString.copyFrom(body));
    UserMetadata.read(headers)
        .forEach(
            (name, value) ->
                record.addUserMetadata(MetadataEntry.newBuilder().setName(name).setValue(value)));
    return record.build();
  }

  void deleteObject() {
    target.allowOnly(Set.of());
    if (headers.contains(HttpHeaderNames.IF_NONE_MATCH)) {
      throw Refusal.notImplemented("If-None-Match on a delete");
    }
    Delete.Builder delete = Delete.newBuilder().setKey(ByteString.copyFromUtf8(target.key()));
    ifMatch().ifPresent(delete::setIfMatch);
    submit(Write.newBuilder().setDelete(delete), Responses.empty(NO_CONTENT));
  }

  /** One atomic batch, which is more than S3 promises. */
  void deleteObjects(byte[] body) {
    target.allowOnly(Set.of("delete"));
    if (target.parameter("delete") == null) {
      throw Refusal.notImplemented("uploads from a form");
    }
    DeleteList list = DeleteList.parse(body);
    Batch.Builder batch = Batch.newBuilder();
    Xml result = Xml.result("DeleteResult", 0);
    for (String key : list.keys()) {
      batch.addOpsBuilder().getDeleteBuilder().setKey(ByteString.copyFromUtf8(key));
      if (!list.quiet()) {
        result.markup("<Deleted>").element("Key", key).markup("</Deleted>");
      }
    }
    submit(Write.newBuilder().setBatch(batch), result.finish(OK));
  }

  private Optional<String> ifMatch() {
    String header = headers.get(HttpHeaderNames.IF_MATCH);
    if ("*".equals(header)) {
      throw Refusal.notImplemented("If-Match: * on a write");
    }
    return Optional.ofNullable(header).map(Etags::unquote);
  }

  private void submit(Write.Builder write, FullHttpResponse onSuccess) {
    Request request = Request.newBuilder().setWrite(write.setBucket(target.bucket())).build();
    exchange.call(request, result -> exchange.respond(onSuccess));
  }
}

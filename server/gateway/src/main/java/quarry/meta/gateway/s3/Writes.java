package quarry.meta.gateway.s3;

import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.HexFormat;
import java.util.Optional;
import javax.xml.stream.XMLStreamException;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Responses;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.DeleteBucket;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

/** The S3 operations that change something. One instance serves one request. */
final class Writes {
  private final Call call;
  private final S3Request request;

  Writes(Call call) {
    this.call = call;
    this.request = call.request();
  }

  void createBucket(byte[] body) {
    CreateBucket create =
        body.length == 0
            ? CreateBucket.getDefaultInstance()
            : XmlBody.parse(body, "CreateBucketConfiguration", Writes::readConfiguration);
    FullHttpResponse response = Responses.empty(OK);
    response
        .headers()
        .add(HttpHeaderNames.LOCATION, PercentCoding.encodePath('/' + request.bucket()));
    submit(Write.newBuilder().setCreateBucket(create), response);
  }

  /** SDKs name their region unasked. A cluster answers to every region, so that is satisfied. */
  private static CreateBucket readConfiguration(XmlBody xml) throws XMLStreamException {
    while (xml.nextChild()) {
      if (!xml.name().equals("LocationConstraint")) {
        throw Refusal.notImplemented(xml.name() + " in CreateBucket");
      }
      xml.text();
    }
    return CreateBucket.getDefaultInstance();
  }

  void deleteBucket() {
    submit(
        Write.newBuilder().setDeleteBucket(DeleteBucket.getDefaultInstance()),
        Responses.empty(NO_CONTENT));
  }

  void putObject(Payload payload, int formatLevel) {
    if (payload.body().length > Limits.INLINE_BODY_BYTES) {
      throw Operation.PUT_OBJECT.tooLarge();
    }
    String ifNoneMatch = request.get(Member.IF_NONE_MATCH);
    if (ifNoneMatch != null && !ifNoneMatch.equals("*")) {
      throw Refusal.notImplemented("an If-None-Match on a put other than *");
    }
    ObjectRecord record = record(payload.body(), formatLevel);
    Put.Builder put = Put.newBuilder().setRecord(record).setIfAbsent(ifNoneMatch != null);
    ifMatch().ifPresent(put::setIfMatch);
    FullHttpResponse response = Responses.empty(OK);
    response.headers().add(HttpHeaderNames.ETAG, Etags.header(record.getEtag()));
    payload.checksums().forEach(response.headers()::add);
    if (!payload.checksums().isEmpty()) {
      response.headers().add(Member.CHECKSUM_TYPE.toString(), "FULL_OBJECT");
    }
    submit(Write.newBuilder().setPut(put), response);
  }

  private ObjectRecord record(byte[] body, int formatLevel) {
    // SDKs send a type unasked. To refuse it where it cannot be stored would stop every put.
    String contentType =
        formatLevel < FormatLevel.SECOND ? "" : request.getOrEmpty(Member.CONTENT_TYPE);
    return ObjectRecord.newBuilder()
        .setKey(ByteString.copyFromUtf8(request.key()))
        .setSize(body.length)
        .setEtag(HexFormat.of().formatHex(Checksum.digest("MD5").digest(body)))
        .setStorageClass(request.getOrEmpty(Member.STORAGE_CLASS))
        .setContentType(contentType)
        .addAllUserMetadata(UserMetadata.read(request))
        .setBody(ByteString.copyFrom(body))
        .build();
  }

  void deleteObject() {
    Delete.Builder delete = Delete.newBuilder().setKey(ByteString.copyFromUtf8(request.key()));
    ifMatch().ifPresent(delete::setIfMatch);
    submit(Write.newBuilder().setDelete(delete), Responses.empty(NO_CONTENT));
  }

  /** One atomic batch, which is more than S3 promises. */
  void deleteObjects(byte[] body) {
    DeleteList list = DeleteList.parse(body);
    Batch.Builder batch = Batch.newBuilder();
    list.objects().stream()
        .map(DeleteList.Entry::key)
        .distinct()
        .forEach(
            key -> batch.addOpsBuilder().getDeleteBuilder().setKey(ByteString.copyFromUtf8(key)));
    Xml result = Xml.result("DeleteResult", 0);
    if (!list.quiet()) {
      for (DeleteList.Entry object : list.objects()) {
        result.markup("<Deleted>").element("Key", object.key());
        result.element("VersionId", object.versionId()).markup("</Deleted>");
      }
    }
    submit(Write.newBuilder().setBatch(batch), result.finish(OK));
  }

  private Optional<String> ifMatch() {
    return Optional.ofNullable(request.get(Member.IF_MATCH)).map(Etags::single);
  }

  private void submit(Write.Builder write, FullHttpResponse onSuccess) {
    call.ask(
        Request.newBuilder().setWrite(write.setBucket(request.bucket())),
        result -> call.respond(onSuccess));
  }
}

package quarry.meta.gateway.s3;

import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.HexFormat;
import javax.xml.stream.XMLStreamException;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Response;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.DeleteBucket;
import quarry.meta.protocol.wire.Idempotency;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Write;

/** The S3 operations that change something. One instance serves one request. */
final class S3Writes {
  private final S3Call call;
  private final S3Request request;

  S3Writes(S3Call call) {
    this.call = call;
    this.request = call.request();
  }

  void createBucket(byte[] body) {
    // Other interfaces take such names, so that a bucket that has one can be restored or imported.
    if (request.bucket().contains(".-") || request.bucket().contains("-.")) {
      throw new Refusal(400, "InvalidBucketName", "a dot must not be next to a hyphen");
    }
    CreateBucket create =
        body.length == 0
            ? CreateBucket.getDefaultInstance()
            : XmlBody.parse(body, "CreateBucketConfiguration", S3Writes::readConfiguration);
    Response response = Response.empty(OK);
    response.add(HttpHeaderNames.LOCATION, PercentCoding.encodePath('/' + request.bucket()));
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
        Response.empty(NO_CONTENT));
  }

  void putObject(RequestBody payload) {
    byte[] body = payload.readAll(Limits.INLINE_BODY_BYTES);
    ObjectRecord.Builder record =
        described(request)
            .setSize(body.length)
            .setEtag(HexFormat.of().formatHex(BodyChecksum.digest("MD5").digest(body)))
            .setBody(ByteString.copyFrom(body));
    Put.Builder put = Put.newBuilder().setRecord(record).setIfAbsent(requiresAbsence(request));
    submit(Write.newBuilder().setPut(put), stored(record.getEtag(), payload));
  }

  static Response stored(String etag, RequestBody payload) {
    return payload.echoChecksums(Response.empty(OK).add(HttpHeaderNames.ETAG, Etags.header(etag)));
  }

  static boolean requiresAbsence(S3Request request) {
    String ifNoneMatch = request.get(RequestField.IF_NONE_MATCH);
    if (ifNoneMatch != null && !ifNoneMatch.equals(Etags.ANY)) {
      throw Refusal.notImplemented("an If-None-Match on a put other than *");
    }
    return ifNoneMatch != null;
  }

  /** Returns what the request's headers say of its object. */
  static ObjectRecord.Builder described(S3Request request) {
    return ObjectRecord.newBuilder()
        .setKey(request.key())
        .setStorageClass(request.getOrEmpty(RequestField.STORAGE_CLASS))
        .setContentType(request.contentType())
        .addAllUserMetadata(UserMetadata.read(request));
  }

  void deleteObject() {
    Delete.Builder delete = Delete.newBuilder().setKey(request.key());
    submit(Write.newBuilder().setDelete(delete), Response.empty(NO_CONTENT));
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
    Xml result = Xml.result("DeleteResult");
    if (!list.quiet()) {
      for (DeleteList.Entry object : list.objects()) {
        result.markup("<Deleted>").element("Key", object.key());
        result.element("VersionId", object.versionId()).markup("</Deleted>");
      }
    }
    submit(Write.newBuilder().setBatch(batch), result.finish(OK));
  }

  /** Only a put or a delete can have an {@code If-Match}. */
  private void submit(Write.Builder write, Response onSuccess) {
    String ifMatch = request.get(RequestField.IF_MATCH);
    String etag = ifMatch == null ? null : Etags.single(ifMatch);
    if (etag != null && write.hasPut()) {
      write.getPutBuilder().setIfMatch(etag);
    } else if (etag != null) {
      write.getDeleteBuilder().setIfMatch(etag);
    }
    // Nodes of every release must derive the same key, which covers a list of etags as its header.
    Idempotency key =
        SdkCalls.identify(
            call,
            write.setBucket(request.bucket()).build(),
            request.getOrEmpty(RequestField.IF_MATCH));
    if (ifMatch != null && etag == null) {
      requireAnyOf(ifMatch, write);
    }
    call.write(write, key, _ -> call.respond(onSuccess));
  }

  private static void requireAnyOf(String etags, Write.Builder write) {
    if (write.hasPut()) {
      write.getPutBuilder().setIfExists(true);
    } else {
      write.getDeleteBuilder().setIfExists(true);
    }
    if (!etags.equals(Etags.ANY)) {
      write.getTestBuilder().setEtagIn(Etags.strong(etags));
    }
  }
}

package quarry.meta.gateway.s3;

import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.HexFormat;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Response;
import quarry.meta.protocol.IdempotencyKeys;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.DeleteBucket;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Idempotency;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

/** The S3 operations that change something. One instance serves one request. */
final class S3Writes {
  /** Each that fails means that another write to the key succeeded. */
  static final int MAX_ATTEMPTS = 5;

  private interface ConditionalWrite {
    /** Null stands for no condition. */
    Write.Builder requiring(@Nullable String etag);
  }

  private final S3Call call;
  private final S3Request request;
  private int attempts;

  /** The same in every round. Null if the caller has sent no id. */
  private @Nullable Idempotency idempotency;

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
    if (payload.body().length > Limits.INLINE_BODY_BYTES) {
      throw Operation.PUT_OBJECT.tooLarge();
    }
    ObjectRecord record = record(payload.body());
    Put.Builder put = Put.newBuilder().setRecord(record).setIfAbsent(requiresAbsence(request));
    Response response = Response.empty(OK);
    response.add(HttpHeaderNames.ETAG, Etags.header(record.getEtag()));
    payload.checksums().forEach(response::add);
    if (!payload.checksums().isEmpty()) {
      response.add(RequestField.CHECKSUM_TYPE.toString(), "FULL_OBJECT");
    }
    submitIfMatch(
        etag -> Write.newBuilder().setPut(etag == null ? put : put.setIfMatch(etag)), response);
  }

  static boolean requiresAbsence(S3Request request) {
    String ifNoneMatch = request.get(RequestField.IF_NONE_MATCH);
    if (ifNoneMatch != null && !ifNoneMatch.equals(Etags.ANY)) {
      throw Refusal.notImplemented("an If-None-Match on a put other than *");
    }
    return ifNoneMatch != null;
  }

  private ObjectRecord record(byte[] body) {
    String contentType = request.getOrEmpty(RequestField.CONTENT_TYPE);
    return ObjectRecord.newBuilder()
        .setKey(request.key())
        .setSize(body.length)
        .setEtag(HexFormat.of().formatHex(BodyChecksum.digest("MD5").digest(body)))
        .setStorageClass(request.getOrEmpty(RequestField.STORAGE_CLASS))
        .setContentType(contentType)
        .addAllUserMetadata(UserMetadata.read(request))
        .setBody(ByteString.copyFrom(body))
        .build();
  }

  void deleteObject() {
    Delete.Builder delete = Delete.newBuilder().setKey(request.key());
    submitIfMatch(
        etag -> Write.newBuilder().setDelete(etag == null ? delete : delete.setIfMatch(etag)),
        Response.empty(NO_CONTENT));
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

  private void submitIfMatch(ConditionalWrite write, Response onSuccess) {
    String header = request.get(RequestField.IF_MATCH);
    String etag = header == null ? null : Etags.single(header);
    if (header == null || etag != null) {
      submit(write.requiring(etag), onSuccess);
      return;
    }
    identify(write.requiring(null));
    if (header.equals(Etags.ANY)) {
      writeIfExists(write, onSuccess);
    } else {
      compareAndWrite(header, write, onSuccess);
    }
  }

  /** From format level 3 the leader tests this itself, so no other write can make it fail. */
  private void writeIfExists(ConditionalWrite write, Response onSuccess) {
    Write.Builder any = write.requiring(null);
    if (any.hasPut()) {
      any.getPutBuilder().setIfExists(true);
    } else {
      any.getDeleteBuilder().setIfExists(true);
    }
    call.ask(
        toRequest(any, false),
        _ -> call.respond(onSuccess),
        refusal -> {
          if (refusal.getError() != ErrorCode.UPGRADE_REQUIRED) {
            return false;
          }
          compareAndWrite(Etags.ANY, write, onSuccess);
          return true;
        });
  }

  /**
   * The leader compares with one etag. So a list, or {@code *} below format level 3, is judged by a
   * stat, and the write requires the etag that was found. If that has changed, the new one may pass
   * too. All the rounds share the time of one write.
   */
  private void compareAndWrite(String header, ConditionalWrite write, Response onSuccess) {
    if (++attempts > MAX_ATTEMPTS) {
      throw conflict();
    }
    // An earlier attempt may be why the stat fails, and only the leader knows. So it is asked all
    // the same, with a condition that is at least as strict as the caller's.
    String stricter = idempotency == null ? null : Etags.anyPassing(header);
    call.stat(
        found -> {
          if (Etags.matchesStrongly(header, found.getEtag())) {
            tryEtag(found.getEtag(), header, write, onSuccess);
          } else if (stricter != null) {
            call.ask(toRequest(write.requiring(stricter), false), _ -> call.respond(onSuccess));
          } else {
            throw Refusal.preconditionFailed();
          }
        },
        refusal -> {
          ErrorCode error = refusal.getError();
          if (stricter == null
              || (error != ErrorCode.NO_SUCH_KEY && error != ErrorCode.NO_SUCH_BUCKET)) {
            return false;
          }
          tryEtag(stricter, header, write, onSuccess);
          return true;
        });
  }

  static Refusal conflict() {
    return new Refusal(
        409, "ConditionalRequestConflict", "other writes kept changing the object; try again");
  }

  /** Writes if the object has this etag, and begins another round if it has another. */
  private void tryEtag(String etag, String header, ConditionalWrite write, Response onSuccess) {
    call.ask(
        toRequest(write.requiring(etag), true),
        _ -> call.respond(onSuccess),
        refusal -> {
          if (refusal.getError() != ErrorCode.PRECONDITION_FAILED
              || refusal.getCause() == Cause.REPEATED) {
            return false;
          }
          compareAndWrite(header, write, onSuccess);
          return true;
        });
  }

  private void submit(Write.Builder write, Response onSuccess) {
    identify(write);
    call.ask(toRequest(write, false), _ -> call.respond(onSuccess));
  }

  /** Derives the key from what is asked, since each attempt has a signature and date of its own. */
  private void identify(Write.Builder write) {
    String id = request.getOrEmpty(RequestField.INVOCATION_ID);
    if (!id.isEmpty()) {
      String condition = request.getOrEmpty(RequestField.IF_MATCH);
      idempotency =
          IdempotencyKeys.ofInvocation(id, write.setBucket(request.bucket()).build(), condition);
    }
  }

  private Request.Builder toRequest(Write.Builder write, boolean isTentative) {
    Request.Builder asked = Request.newBuilder().setWrite(write.setBucket(request.bucket()));
    return idempotency == null
        ? asked
        : asked.setIdempotency(idempotency.toBuilder().setTentative(isTentative));
  }
}

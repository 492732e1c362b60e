package quarry.meta.gateway.s3;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Set;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.protocol.IdempotencyKeys;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/**
 * CopyObject, for inline objects. A stat judges the source, and the copy then requires the version
 * that was judged. One instance serves one request.
 */
final class ObjectCopy {
  private final S3Call call;
  private final S3Request request;
  private final Copy asked;
  private int attempts;
  private long triedVersion;

  ObjectCopy(S3Call call) {
    this.call = call;
    this.request = call.request();
    this.asked = parse(request);
  }

  private static Copy parse(S3Request request) {
    Target source = source(request.getOrEmpty(RequestField.COPY_SOURCE));
    String storageClass = request.get(RequestField.STORAGE_CLASS);
    Copy.Builder copy =
        Copy.newBuilder()
            .setFromBucket(source.bucket())
            .setKey(source.key())
            .setTo(request.key())
            .setStorageClass(storageClass == null ? StorageClasses.STANDARD : storageClass)
            .setIfAbsent(S3Writes.requiresAbsence(request));
    if (request.getOrEmpty(RequestField.METADATA_DIRECTIVE).equalsIgnoreCase("REPLACE")) {
      copy.getDescriptionBuilder()
          .setContentType(request.getOrEmpty(RequestField.CONTENT_TYPE))
          .addAllUserMetadata(UserMetadata.read(request));
    } else if (storageClass == null
        && source.bucket().equals(request.bucket())
        && source.key().equals(request.key())) {
      throw new Refusal(
          400, "InvalidRequest", "a copy onto itself must replace the metadata or the class");
    }
    String ifMatch = request.get(RequestField.IF_MATCH);
    if (ifMatch != null) {
      String etag = Etags.single(ifMatch);
      if (etag == null) {
        throw Refusal.notImplemented("an If-Match on a copy other than one strong etag");
      }
      copy.setIfTargetMatch(etag);
    }
    return copy.build();
  }

  /** The header is a path in the form of a URL's, with or without its first slash. */
  private static Target source(String header) {
    String url = new String(header.getBytes(UTF_8), ISO_8859_1);
    Target source = Target.parse(url.startsWith("/") ? url : '/' + url, "");
    if (source.key().isEmpty() || !Set.of("versionId").containsAll(source.query().keySet())) {
      throw Refusal.invalidArgument(RequestField.COPY_SOURCE + " must be BUCKET/KEY, URL-encoded");
    }
    S3Request.requireNullVersion(source.parameter("versionId"));
    return source;
  }

  void start() {
    Stat.Builder stat = Stat.newBuilder().setBucket(asked.getFromBucket()).setKey(asked.getKey());
    call.ask(Request.newBuilder().setStat(stat), body -> copy(ObjectRecord.parseFrom(body)));
  }

  private void copy(ObjectRecord source) {
    // If the source is as it was, the last attempt failed for its condition on the target.
    if (source.getVersion() == triedVersion
        || !ReadConditions.OF_COPY_SOURCE.isUnchanged(request, source)
        || ReadConditions.OF_COPY_SOURCE.isCurrentAtCaller(request, source)) {
      throw Refusal.preconditionFailed();
    } else if (source.getBody().size() != source.getSize()
        || !source.getLocation().isEmpty()
        || source.getPartCount() > 0) {
      // Sharing the blob would shut out a collector that knows nothing of copies.
      throw ObjectReads.dataIsElsewhere();
    } else if (++attempts > S3Writes.MAX_ATTEMPTS) {
      throw S3Writes.conflict();
    }
    triedVersion = source.getVersion();
    call.ask(
        toRequest(source),
        body ->
            call.respond(
                Xml.result("CopyObjectResult")
                    .markup("<LastModified>")
                    .time(WriteResult.parseFrom(body).getModifiedMs())
                    .markup("</LastModified>")
                    .element("ETag", '"' + source.getEtag() + '"')
                    .finish(OK)),
        refusal -> {
          if (refusal.getError() != ErrorCode.PRECONDITION_FAILED
              || refusal.getCause() == Cause.REPEATED) {
            return false;
          }
          start();
          return true;
        });
  }

  private Request.Builder toRequest(ObjectRecord source) {
    Write.Builder write = Write.newBuilder().setBucket(request.bucket()).setCopy(asked);
    Request.Builder out = Request.newBuilder();
    String id = request.getOrEmpty(RequestField.INVOCATION_ID);
    if (!id.isEmpty()) {
      // The key has the etag, which the reply gives and the leader does not remember. It lacks the
      // version, which a copy onto itself changes.
      out.setIdempotency(
          IdempotencyKeys.ofInvocation(id, write.build(), source.getEtag()).toBuilder()
              .setTentative(true));
    }
    write.getCopyBuilder().setIfVersion(source.getVersion());
    return out.setWrite(write);
  }
}

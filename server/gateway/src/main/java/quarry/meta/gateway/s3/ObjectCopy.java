package quarry.meta.gateway.s3;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.ReplyErrors;
import quarry.meta.gateway.http.Response;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Idempotency;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.RecordTest;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/**
 * CopyObject, for inline objects, or within one bucket of a store. One instance serves one request.
 */
final class ObjectCopy {
  private final S3Call call;
  private final S3Request request;
  private final Copy asked;
  private final @Nullable Long sourceId;
  private final RecordTest test;

  ObjectCopy(S3Call call) {
    this.call = call;
    this.request = call.request();
    this.asked = parse(request);
    this.sourceId = sourceId(request);
    // Sharing a blob would shut out a collector that knows nothing of copies.
    this.test =
        ReadConditions.OF_COPY_SOURCE
            .forWrite(request)
            .setHoldsData(!request.isInStore())
            .setLacksAttributes(!request.isInStore() && replacesAttributes(request))
            .build();
  }

  /** Attributes are opaque, so no part of them can be replaced while the rest is kept. */
  private static boolean replacesAttributes(S3Request request) {
    return !request.getOrEmpty(RequestField.ACL).isEmpty()
        || request.getOrEmpty(RequestField.TAGGING_DIRECTIVE).equalsIgnoreCase("REPLACE");
  }

  static Copy parse(S3Request request) {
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
          .setContentType(request.contentType())
          .addAllUserMetadata(UserMetadata.read(request));
    } else if (storageClass == null
        && sourceId(request) == null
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

  /** The header is a URL's path, with or without its first slash. As in S3, a plus is a space. */
  static Target source(String header) {
    String url = new String(header.getBytes(UTF_8), ISO_8859_1).replace("+", "%20");
    Target source = Target.parse(url.startsWith("/") ? url : '/' + url, "");
    if (source.key().isEmpty() || !Set.of("versionId").containsAll(source.query().keySet())) {
      throw Refusal.invalidArgument(RequestField.COPY_SOURCE + " must be BUCKET/KEY, URL-encoded");
    }
    return source;
  }

  /** Null unless the request names a version of its source. */
  static @Nullable Long sourceId(S3Request request) {
    return VersionHeaders.parse(
        source(request.getOrEmpty(RequestField.COPY_SOURCE)).parameter("versionId"));
  }

  /**
   * The leader judges the source. This stat only finds the etag that the copy is likely to have.
   */
  void start() {
    call.stat(
        asked.getFromBucket(),
        asked.getKey(),
        sourceId,
        this::copy,
        refusal -> {
          if (refusal.getError() != ErrorCode.NO_SUCH_KEY
              && refusal.getError() != ErrorCode.NO_SUCH_BUCKET) {
            return false;
          }
          copy(null);
          return true;
        });
  }

  private void copy(@Nullable ObjectRecord source) {
    Write.Builder write =
        Write.newBuilder().setBucket(request.bucket()).setCopy(asked).setTest(test);
    Long id = call.toSend(sourceId);
    if (id != null) {
      write.getCopyBuilder().setVersionId(id);
    }
    Idempotency key = SdkCalls.identify(call, write.build(), "");
    call.write(write, key, body -> onCopied(WriteResult.parseFrom(body), source), _ -> false);
  }

  /**
   * The result has no etag if this node had to send the write again. The target has it until it is
   * replaced, and so does a source that is the same as before the copy.
   */
  private void onCopied(WriteResult result, @Nullable ObjectRecord source) {
    if (result.hasEtag()) {
      respond(result, result.getEtag());
      return;
    }
    Runnable restoreIndex = call.keepIndex();
    Consumer<String> finish =
        etag -> {
          restoreIndex.run();
          respond(result, etag);
        };
    Runnable giveUp =
        () -> {
          throw ReplyErrors.outcomeUnknown();
        };
    Runnable trySource =
        source == null
            ? giveUp
            : () ->
                findEtag(
                    asked.getFromBucket(),
                    asked.getKey(),
                    sourceId,
                    source.getVersion(),
                    finish,
                    giveUp);
    findEtag(request.bucket(), request.key(), null, result.getVersion(), finish, trySource);
  }

  private void findEtag(
      String bucket,
      ByteString key,
      @Nullable Long versionId,
      long version,
      Consumer<String> then,
      Runnable otherwise) {
    call.stat(
        bucket,
        key,
        versionId,
        found -> {
          if (found.getVersion() == version) {
            then.accept(found.getEtag());
          } else {
            otherwise.run();
          }
        },
        _ -> {
          otherwise.run();
          return true;
        });
  }

  private void respond(WriteResult result, String etag) {
    call.respond(result(request, result, etag));
  }

  static Response result(S3Request request, WriteResult result, String etag) {
    boolean isPart = request.operation() == Operation.COPY_PART;
    Response response =
        Xml.result(isPart ? "CopyPartResult" : "CopyObjectResult")
            .markup("<LastModified>")
            .time(result.getModifiedMs())
            .markup("</LastModified>")
            .element("ETag", '"' + XmlText.label(etag) + '"')
            .finish(OK);
    Long sourceId = sourceId(request);
    if (sourceId != null) {
      response.add(VersionHeaders.SOURCE_ID, VersionIds.format(sourceId));
    }
    return VersionHeaders.add(result, response);
  }
}

package quarry.meta.gateway.s3;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpStatusClass;
import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.ReplyErrors;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.WriteConditions;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Idempotency;
import quarry.meta.protocol.wire.ListParts;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.PutPart;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/**
 * Answers an attempt that may be an SDK's retry. The invariant: a call with an id gets a final
 * refusal that depends on stored data only if none of its attempts has taken effect, or ever will.
 * One instance serves one request.
 */
final class StoreRetries {
  /** Derives what every attempt of a call has in common. Null if the request has no id. */
  interface CallKey {
    @Nullable Idempotency get() throws IOException;
  }

  private final S3Request request;
  private final StoreExchange exchange;

  StoreRetries(S3Request request, StoreExchange exchange) {
    this.request = request;
    this.exchange = exchange;
  }

  /**
   * Returns what to answer in place of a refusal. If the store made that itself, another attempt
   * may have been committed, or be under way. So it sends a write that must fail, under the call's
   * key. If the leader knows the key, the outcome is unknown. If not, it now bars the key.
   */
  Refusal confirm(Refusal refusal, CallKey key) throws IOException {
    if (!isFinal(refusal)
        || exchange.hasSentKey()
        || request.getOrEmpty(RequestField.INVOCATION_ID).isEmpty()) {
      return refusal;
    }
    Write.Builder doomed = Write.newBuilder().setBucket(request.bucket());
    doomed
        .getAbortUploadBuilder()
        .setKey(ByteString.copyFromUtf8(UUID.randomUUID().toString()))
        .setUploadId(1);
    Request asked = StoreExchange.requestOf(doomed.build(), key.get());
    Refusal ofLeader = ReplyErrors.toRefusal(asked, exchange.send(asked));
    return isFinal(ofLeader) ? refusal : ofLeader;
  }

  private static boolean isFinal(Refusal refusal) {
    return refusal.status().codeClass() == HttpStatusClass.CLIENT_ERROR;
  }

  /**
   * For a put or a part whose outcome is unknown. The leader lets a retry change nothing, and
   * cannot see that two attempts have the same bytes in different blobs. Returns a result if what
   * the write would leave is already there. A condition must not be won twice, so a conditional
   * write's outcome stays unknown.
   */
  @Nullable WriteResult repeat(Request commit) throws IOException {
    Write write = commit.getWrite();
    if (write.hasPutPart()) {
      return find(write.getPutPart());
    }
    return commit.hasIdempotency() && !WriteConditions.areIn(write)
        ? renew(write.getPut().getRecord(), commit.getIdempotency())
        : null;
  }

  /** The leader refuses a renewal that would keep a second version. */
  private @Nullable WriteResult renew(ObjectRecord wanted, Idempotency key) throws IOException {
    Stat.Builder stat = Stat.newBuilder().setBucket(request.bucket()).setKey(request.key());
    Reply reply = exchange.send(Request.newBuilder().setStat(stat).build());
    if (reply.getError() != ErrorCode.OK) {
      return null;
    }
    ObjectRecord found = ObjectRecord.parseFrom(reply.getBody());
    boolean isSame =
        found.getEtag().equals(wanted.getEtag())
            && found.getSize() == wanted.getSize()
            && found.getContentType().equals(wanted.getContentType())
            && found.getUserMetadataList().equals(wanted.getUserMetadataList())
            && StorageClasses.of(found).equals(StorageClasses.of(wanted));
    if (!isSame) {
      return null;
    }
    Write.Builder renew = Write.newBuilder().setBucket(request.bucket());
    renew
        .getCopyBuilder()
        .setKey(request.key())
        .setTo(request.key())
        .setIfVersion(found.getVersion());
    Reply renewed = exchange.send(StoreExchange.requestOf(renew.build(), key));
    return renewed.getError() == ErrorCode.OK ? WriteResult.parseFrom(renewed.getBody()) : null;
  }

  /** The result has the upload's time. */
  private @Nullable WriteResult find(PutPart put) throws IOException {
    int number = put.getPart().getNumber();
    ListParts.Builder list =
        ListParts.newBuilder()
            .setBucket(request.bucket())
            .setKey(request.key())
            .setUploadId(put.getUploadId())
            .setAfterNumber(number - 1)
            .setMaxParts(1);
    Reply reply = exchange.send(Request.newBuilder().setListParts(list).build());
    if (reply.getError() != ErrorCode.OK) {
      return null;
    }
    PartPage page = PartPage.parseFrom(reply.getBody());
    for (Part part : page.getPartsList()) {
      if (part.getNumber() == number && part.getEtag().equals(put.getPart().getEtag())) {
        return VersionHeaders.resultOf(page.getRecord());
      }
    }
    return null;
  }
}

package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/** Builds the replies to reads. */
final class ReadReplies {
  private ReadReplies() {}

  static Reply ok(long index, ByteString body) {
    return Reply.newBuilder().setIndex(index).setBody(body).build();
  }

  static Reply noSuchKey(long index) {
    return Reply.newBuilder().setIndex(index).setError(ErrorCode.NO_SUCH_KEY).build();
  }

  /** The miss of a stat, which says whether a delete marker may hide the key. */
  static Reply miss(long index, boolean mayBeHidden) {
    return noSuchKey(index).toBuilder().setMayBeHidden(mayBeHidden).build();
  }

  /**
   * For a read that found nothing. A record or an entry would have proved that its bucket exists.
   */
  static @Nullable Reply ifBucketExists(
      ByteString bucket, Reply reply, ReadContext context, Fetch rows) {
    byte[] key = Keys.bucket(bucket);
    return context.untilComplete(
        rows, () -> rows.get(key) != null ? reply : noSuchBucket(context.index()));
  }

  static Reply noSuchBucket(long index) {
    return Reply.newBuilder()
        .setIndex(index)
        .setError(ErrorCode.NO_SUCH_BUCKET)
        .setMessage("the bucket does not exist")
        .build();
  }
}

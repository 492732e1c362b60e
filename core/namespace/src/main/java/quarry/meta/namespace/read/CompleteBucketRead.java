package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.CompleteMark;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/**
 * Refuses a read unless its bucket is marked complete. The mark is looked up in the view that gives
 * the answer, so no change of the mark can fall between the two.
 */
final class CompleteBucketRead implements Read {
  private final Read read;
  private final ByteString bucket;

  CompleteBucketRead(Read read, String bucket) {
    this.read = read;
    this.bucket = ByteString.copyFromUtf8(bucket);
  }

  @Override
  public @Nullable Reply attempt(ReadContext context) {
    return lookUp(context, context.newFetch());
  }

  private @Nullable Reply lookUp(ReadContext context, Fetch rows) {
    boolean isComplete = rows.get(CompleteMark.key(bucket)) != null;
    if (rows.isIncomplete()) {
      return context.await(rows, () -> lookUp(context, rows));
    }
    return isComplete ? read.attempt(context) : refusal(context.index());
  }

  static Reply refusal(long index) {
    return Reply.newBuilder()
        .setIndex(index)
        .setError(ErrorCode.PRECONDITION_FAILED)
        .setCause(Cause.BUCKET_NOT_COMPLETE)
        .setMessage("the bucket is unknown or not marked complete, so only the store can answer")
        .build();
  }
}

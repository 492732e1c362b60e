package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Records;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/** Builds the replies to reads. */
final class ReadReplies {

  private ReadReplies() {}

  static Reply ok(long index, ByteString body) {
    return Reply.newBuilder().setIndex(index).setBody(body).build();
  }

  /** Answers a stat. A record proves that its bucket exists, so that is asked only on a miss. */
  static Reply stat(long index, byte @Nullable [] record, BooleanSupplier bucketExists) {
    if (record != null) {
      return ok(index, Records.toWire(record));
    }
    return bucketExists.getAsBoolean()
        ? Reply.newBuilder().setIndex(index).setError(ErrorCode.NO_SUCH_KEY).build()
        : noSuchBucket(index);
  }

  static Reply page(long index, ByteString page, BooleanSupplier bucketExists) {
    return !page.isEmpty() || bucketExists.getAsBoolean() ? ok(index, page) : noSuchBucket(index);
  }

  static Reply noSuchBucket(long index) {
    return Reply.newBuilder()
        .setIndex(index)
        .setError(ErrorCode.NO_SUCH_BUCKET)
        .setMessage("the bucket does not exist")
        .build();
  }
}

package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Stat;

/** Builds the replies to reads. */
final class ReadReplies {
  /** Returns the row of a stored key, or null if it is absent. */
  interface Rows {
    byte @Nullable [] get(byte[] key);
  }

  private ReadReplies() {}

  static Reply ok(long index, ByteString body) {
    return Reply.newBuilder().setIndex(index).setBody(body).build();
  }

  static Reply stat(long index, Stat request, Rows rows) {
    return stat(index, request, rows.get(keyOf(request)), rows);
  }

  static byte[] keyOf(Stat request) {
    return Keys.object(request.getBucket(), request.getKey());
  }

  /** A record proves that its bucket exists, so that is asked only on a miss. */
  static Reply stat(long index, Stat request, byte @Nullable [] record, Rows rows) {
    if (record != null) {
      return ok(index, Records.toWire(record));
    }
    return rows.get(Keys.bucket(request.getBucketBytes())) != null
        ? Reply.newBuilder().setIndex(index).setError(ErrorCode.NO_SUCH_KEY).build()
        : noSuchBucket(index);
  }

  static Reply bucket(long index, ByteString name, Rows rows) {
    byte[] row = rows.get(Keys.bucket(name));
    return row == null
        ? noSuchBucket(index)
        : Replies.ok(index, Records.decodeBucket(name, row, row.length));
  }

  static Reply page(long index, ByteString page, ListObjects request, Rows rows) {
    return !page.isEmpty() || rows.get(Keys.bucket(request.getBucketBytes())) != null
        ? ok(index, page)
        : noSuchBucket(index);
  }

  static Reply noSuchBucket(long index) {
    return Reply.newBuilder()
        .setIndex(index)
        .setError(ErrorCode.NO_SUCH_BUCKET)
        .setMessage("the bucket does not exist")
        .build();
  }
}

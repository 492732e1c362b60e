package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Stat;

/** A stat that may wait for the disk. */
final class StatRead implements Read {
  private final Stat stat;
  private final byte[] key;

  StatRead(Stat stat) {
    this.stat = stat;
    this.key = Keys.object(stat.getBucketBytes(), stat.getKey());
  }

  @Override
  public @Nullable Reply attempt(ReadContext context) {
    return lookUp(context, context.newFetch());
  }

  private @Nullable Reply lookUp(ReadContext context, Fetch rows) {
    byte[] record = rows.get(key);
    if (rows.isIncomplete()) {
      return context.await(rows, () -> lookUp(context, rows));
    }
    if (record != null) {
      return ReadReplies.ok(context.index(), Records.toWire(record));
    }
    ByteString bucket = stat.getBucketBytes();
    boolean mayBeHidden = context.view().versioned().mayInclude(key, 1, bucket.size());
    return ReadReplies.ifBucketExists(
        bucket, ReadReplies.miss(context.index(), mayBeHidden), context, rows);
  }
}

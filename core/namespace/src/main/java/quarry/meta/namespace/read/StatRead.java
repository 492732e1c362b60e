package quarry.meta.namespace.read;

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
    return record != null
        ? ReadReplies.ok(context.index(), Records.toWire(record))
        : ReadReplies.ifBucketExists(
            stat.getBucketBytes(), ReadReplies.noSuchKey(context.index()), context, rows);
  }
}

package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.StatMany;

/** Looks keys up a group at a time. The keys of a group wait for their pages together. */
final class StatManyRead extends LoopRead {
  /** Half of what the disk is given at once, so that other reads still find a place. */
  private static final int GROUP = 64;

  private final StatMany asked;

  /** The objects' rows, then the bucket's. */
  private final byte[] @Nullable [] rows;

  private int started;
  private int pending;

  StatManyRead(LoopReader reader, Request request, Consumer<Reply> done) {
    super(reader, request, done);
    this.asked = request.getStatMany();
    this.rows = new byte[asked.getKeysCount() + 1][];
  }

  @Override
  @Nullable Reply attempt() {
    pending = Math.min(GROUP, rows.length - started);
    Reply reply = null;
    for (int left = pending; left > 0 && reply == null; left--) {
      reply = lookUp(started++, newFetch());
    }
    return reply;
  }

  private @Nullable Reply lookUp(int position, Fetch fetch) {
    int keys = asked.getKeysCount();
    ByteString bucket = asked.getBucketBytes();
    rows[position] =
        fetch.get(
            position == keys ? Keys.bucket(bucket) : Keys.object(bucket, asked.getKeys(position)));
    if (fetch.isIncomplete()) {
      return await(fetch, () -> lookUp(position, fetch));
    }
    if (--pending > 0) {
      return null;
    }
    if (started < rows.length) {
      return pause(this::attempt);
    }
    return rows[keys] == null
        ? ReadReplies.noSuchBucket(index())
        : ReadReplies.statMany(index(), keys, i -> rows[i]);
  }
}

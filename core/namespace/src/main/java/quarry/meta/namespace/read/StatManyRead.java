package quarry.meta.namespace.read;

import static java.util.Objects.requireNonNull;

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

  /** One for each object, and then one for the bucket. */
  private final int lookups;

  private @Nullable FoundRecords found;
  private boolean hasBucket;
  private int started;
  private int pending;

  StatManyRead(LoopReader reader, Request request, Consumer<Reply> done) {
    super(reader, request, done);
    this.asked = request.getStatMany();
    this.lookups = asked.getKeysCount() + 1;
  }

  @Override
  @Nullable Reply attempt() {
    if (found == null) {
      found = new FoundRecords(asked.getKeysCount(), reads().maxReplyBytes());
    }
    pending = Math.min(GROUP, lookups - started);
    Reply reply = null;
    for (int left = pending; left > 0 && reply == null; left--) {
      reply = lookUp(started++, newFetch());
    }
    return reply;
  }

  private @Nullable Reply lookUp(int position, Fetch fetch) {
    int keys = asked.getKeysCount();
    ByteString bucket = asked.getBucketBytes();
    byte[] row =
        fetch.get(
            position == keys ? Keys.bucket(bucket) : Keys.object(bucket, asked.getKeys(position)));
    if (fetch.isIncomplete()) {
      return await(fetch, () -> lookUp(position, fetch));
    }
    FoundRecords records = requireNonNull(found);
    hasBucket |= position == keys && row != null;
    Reply refusal = position == keys ? null : records.add(position, row);
    if (refusal != null || --pending > 0) {
      return refusal;
    }
    if (started < lookups) {
      return pause(this::attempt);
    }
    return hasBucket ? records.reply(index()) : ReadReplies.noSuchBucket(index());
  }
}

package quarry.meta.namespace.read;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** A stat of an object or a bucket, which starts again each time that pages have arrived. */
final class StatRead extends LoopRead {
  private final byte[] key;
  private @Nullable Fetch fetch;

  StatRead(LoopReader reader, Request request, Consumer<Reply> done) {
    super(reader, request, done);
    this.key =
        request.hasStat()
            ? ReadReplies.keyOf(request.getStat())
            : Keys.bucket(request.getStatBucket().getBucketBytes());
  }

  byte[] key() {
    return key;
  }

  Fetch fetch() {
    if (fetch == null) {
      fetch = newFetch();
    }
    return fetch;
  }

  @Override
  @Nullable Reply attempt() {
    return conclude(fetch().get(key));
  }

  /** As {@link #attempt}, after its key has been looked up through its fetch. */
  @Nullable Reply conclude(byte @Nullable [] row) {
    Fetch rows = fetch();
    Reply reply =
        rows.isIncomplete()
            ? null
            : request.hasStat()
                ? ReadReplies.stat(index(), request.getStat(), row, rows::get)
                : ReadReplies.bucket(index(), request.getStatBucket().getBucketBytes(), _ -> row);
    return rows.isIncomplete() ? await(rows, this::attempt) : reply;
  }
}

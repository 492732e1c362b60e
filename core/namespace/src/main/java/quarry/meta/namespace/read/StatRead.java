package quarry.meta.namespace.read;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** A stat of an object or a bucket, which starts again each time that pages have arrived. */
final class StatRead extends LoopRead {
  private @Nullable Fetch fetch;

  StatRead(LoopReader reader, Request request, Consumer<Reply> done) {
    super(reader, request, done);
  }

  @Override
  @Nullable Reply attempt() {
    Fetch rows = fetch == null ? newFetch() : fetch;
    fetch = rows;
    Reply reply =
        request.hasStat()
            ? ReadReplies.stat(index(), request.getStat(), rows::get)
            : ReadReplies.bucket(index(), request.getStatBucket().getBucketBytes(), rows::get);
    return rows.isIncomplete() ? await(rows, this::attempt) : reply;
  }
}

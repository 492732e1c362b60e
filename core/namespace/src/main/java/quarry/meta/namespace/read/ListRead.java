package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** A page of a listing, which goes on from its last entry each time that it has had to wait. */
final class ListRead implements Read {
  /** Some 50 microseconds of objects, or 250 of directories. Then other reads get a turn. */
  private static final int ENTRIES_PER_TURN = 256;

  /** The most that a waiting read may hold without reserved room: some twenty entries. */
  private static final int MAX_UNRESERVED_BYTES = 4096;

  private final Request request;
  private final Tokens tokens;

  ListRead(Request request, Tokens tokens) {
    this.request = request;
    this.tokens = tokens;
  }

  @Override
  public @Nullable Reply attempt(ReadContext context) {
    ObjectLister listing = ObjectLister.of(request, tokens);
    return listing == null ? ObjectLister.BAD_TOKEN : advance(context, listing, context.newFetch());
  }

  private @Nullable Reply advance(ReadContext context, ObjectLister listing, Fetch rows) {
    boolean takesTurns = context.hasRoom() && !context.isOnWorker();
    ByteString page = listing.advance(rows, takesTurns ? ENTRIES_PER_TURN : Integer.MAX_VALUE);
    if (page != null) {
      return finish(context, page, rows);
    }
    if (!context.hasRoom() && listing.heldBytes() > MAX_UNRESERVED_BYTES) {
      context.restartWithRoom();
      return null;
    }
    Supplier<@Nullable Reply> next = () -> advance(context, listing, rows);
    return rows.isIncomplete() ? context.await(rows, next) : context.pause(next);
  }

  private @Nullable Reply finish(ReadContext context, ByteString page, Fetch rows) {
    PageEncoder.trimScratch(page);
    Reply found = ReadReplies.ok(context.index(), page);
    return page.isEmpty()
        ? ReadReplies.ifBucketExists(
            request.getListObjects().getBucketBytes(), found, context, rows)
        : found;
  }
}

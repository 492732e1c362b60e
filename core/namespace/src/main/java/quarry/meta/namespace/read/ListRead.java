package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** A page of a listing, which goes on from its last entry each time that it has had to wait. */
final class ListRead extends LoopRead {
  /** Some 50 microseconds of objects, or 250 of directories. Then other reads get a turn. */
  private static final int ENTRIES_PER_TURN = 256;

  /** The most that a waiting read may hold without reserved room: some twenty entries. */
  private static final int MAX_UNRESERVED_BYTES = 4096;

  /** With no delimiter, a listing that asks for more than this is likely to get it. */
  private static final int MAX_SHORT_KEYS = 200;

  private final @Nullable Runnable ifLarge;

  ListRead(LoopReader reader, Request request, Consumer<Reply> done, @Nullable Runnable ifLarge) {
    super(reader, request, done);
    this.ifLarge = ifLarge;
  }

  static boolean isLikelyLong(Request request) {
    return request.hasListObjects()
        && request.getListObjects().getDelimiter().isEmpty()
        && ObjectLister.maxKeys(request.getListObjects()) > MAX_SHORT_KEYS;
  }

  @Override
  @Nullable Reply attempt() {
    ObjectLister listing = ObjectLister.of(request, tokens());
    return listing == null ? ObjectLister.BAD_TOKEN : advance(listing, newFetch());
  }

  private @Nullable Reply advance(ObjectLister listing, Fetch rows) {
    int entries = ifLarge == null ? ENTRIES_PER_TURN : Integer.MAX_VALUE;
    ByteString page = listing.advance(rows, rows::isIncomplete, entries);
    if (page != null) {
      return finish(page, rows);
    }
    if (ifLarge != null && listing.heldBytes() > MAX_UNRESERVED_BYTES) {
      leave();
      ifLarge.run();
      return null;
    }
    Supplier<@Nullable Reply> next = () -> advance(listing, rows);
    return rows.isIncomplete() ? await(rows, next) : pause(next);
  }

  private @Nullable Reply finish(ByteString page, Fetch rows) {
    Reply reply = ReadReplies.page(index(), page, request.getListObjects(), rows::get);
    return rows.isIncomplete() ? await(rows, () -> finish(page, rows)) : reply;
  }
}

package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.cache.RowCache;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.resident.ResidentView;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.View;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

/**
 * Answers stats and short listings from memory, without waiting for anything: from the resident
 * rows if there are any, and otherwise from the caches. Any thread may call it.
 */
public final class QuickReads {
  /** Some 500 rows, or 50 microseconds. Longer listings would hold up the caller's other work. */
  private static final int MAX_LEAVES = 24;

  private static final int MAX_FLAT_KEYS = 200;

  private final AppliedState state;
  private final Tokens tokens;

  public QuickReads(AppliedState state, Tokens tokens) {
    this.state = state;
    this.tokens = tokens;
  }

  /** Returns null if the request needs {@link Reads}. */
  public @Nullable Reply read(Request request) {
    View view = state.views().peek();
    if (view == null) {
      return null;
    }
    try {
      return switch (request.getOperationCase()) {
        case STAT -> stat(view, request.getStat());
        case LIST_OBJECTS -> list(view, request.getListObjects());
        case READ_INDEX -> Replies.ok(view.index());
        default -> null;
      };
    } catch (NoDisk.NeedsDiskException _) {
      return null;
    }
  }

  private @Nullable Reply stat(View view, Stat request) {
    ByteString bucket = request.getBucketBytes();
    byte[] key = Keys.object(bucket, request.getKey());
    StoreView resident = residentRows(view);
    if (resident != null) {
      return ReadReplies.stat(view.index(), resident.get(key), () -> bucketExists(view, bucket));
    }
    byte[] cached = state.rowCache().get(new RowKey(key), view.index());
    return cached == null
        ? null
        : ReadReplies.stat(
            view.index(), RowCache.valueOf(cached), () -> bucketExists(view, bucket));
  }

  private @Nullable Reply list(View view, ListObjects request) {
    ByteString page = request.getPinId() == 0 ? page(view, request) : null;
    return page == null
        ? null
        : ReadReplies.page(view.index(), page, () -> bucketExists(view, request.getBucketBytes()));
  }

  private @Nullable ByteString page(View view, ListObjects request) {
    Listing listing = new Listing(request, tokens);
    StoreView resident = residentRows(view);
    if (resident == null) {
      byte[] cached = state.pageCache().get(listing.query(), view.index());
      return cached == null ? null : UnsafeByteOperations.unsafeWrap(cached);
    }
    boolean likelyLong = request.getDelimiter().isEmpty() && listing.maxKeys() > MAX_FLAT_KEYS;
    ByteString startAfter = likelyLong ? null : tokens.startAfter(request);
    return startAfter == null ? null : listing.page(resident, startAfter);
  }

  private boolean bucketExists(View view, ByteString name) {
    RowKey key = new RowKey(Keys.bucket(name));
    byte[] cached = state.rowCache().get(key, view.index());
    if (cached != null) {
      return RowCache.valueOf(cached) != null;
    }
    StoreView resident = residentRows(view);
    byte[] row = (resident == null ? NoDisk.INSTANCE : resident).get(key.bytes());
    state.rowCache().fill(key, row, view.index());
    return row != null;
  }

  private static @Nullable StoreView residentRows(View view) {
    ResidentView resident = view.resident();
    return resident == null ? null : resident.over(NoDisk.INSTANCE, MAX_LEAVES);
  }
}

package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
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

/**
 * Answers stats and short listings from memory, without waiting for anything: from the resident
 * rows where those have been copied, and otherwise from the caches. Any thread may call it.
 */
public final class QuickReads {
  /** Some 500 rows, or 50 microseconds. Longer listings would hold up the caller's other work. */
  private static final int MAX_LEAVES = 24;

  private static final int MAX_FLAT_KEYS = 200;

  private static final int MAX_TRIES = 4;

  /** An apply step normally publishes its view well within this. */
  private static final long RETRY_PAUSE_NANOS = 200_000;

  private final AppliedState state;
  private final Tokens tokens;

  public QuickReads(AppliedState state, Tokens tokens) {
    this.state = state;
    this.tokens = tokens;
  }

  /** Returns a reply to each request, or null for one that needs {@link Reads}. */
  public @Nullable Reply[] read(List<Request> requests) {
    @Nullable Reply[] replies = new Reply[requests.size()];
    View view = state.views().peek();
    if (view == null) {
      return replies;
    }
    byte[][] keys = new byte[replies.length][];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = firstKey(requests.get(i));
    }
    IntFunction<@Nullable Reply> stats = stats(view, requests, keys);
    for (int i = 0; i < keys.length; i++) {
      try {
        replies[i] =
            switch (requests.get(i).getOperationCase()) {
              case STAT -> stats.apply(i);
              case LIST_OBJECTS -> list(view, requests.get(i).getListObjects(), keys[i]);
              case READ_INDEX -> Replies.ok(view.index());
              default -> null;
            };
      } catch (NoDisk.NeedsDiskException _) {
        replies[i] = null;
      }
    }
    return replies;
  }

  /**
   * Answers a listing of any length from the resident rows, or returns null. If a write changes one
   * of its pages meanwhile it starts again, which is much cheaper than a cursor on the store. Not
   * for an event loop, since it may take a millisecond.
   */
  public @Nullable Reply readLong(ListObjects request) {
    ByteString startAfter = request.getPinId() == 0 ? tokens.startAfter(request) : null;
    for (int tries = 0; startAfter != null && tries < MAX_TRIES; tries++) {
      View view = state.views().peek();
      ResidentView resident = view == null ? null : view.resident();
      if (view == null || resident == null || !resident.isWhole()) {
        return null;
      }
      try {
        StoreView rows = resident.over(NoDisk.INSTANCE, Integer.MAX_VALUE);
        return reply(view, request, new Listing(request, tokens).page(rows, startAfter));
      } catch (NoDisk.NeedsDiskException _) {
        if (!resident.isOvertaken()) {
          return null;
        }
        if (view.equals(state.views().peek())) {
          LockSupport.parkNanos(RETRY_PAUSE_NANOS);
        }
      }
    }
    return null;
  }

  /** Returns the row that a request needs, or one that is likely to lie near its first. */
  private static byte[] firstKey(Request request) {
    return request.hasStat()
        ? Keys.object(request.getStat().getBucketBytes(), request.getStat().getKey())
        : firstKey(request.getListObjects());
  }

  static byte[] firstKey(ListObjects list) {
    return Keys.object(
        list.getBucketBytes(),
        list.getStartAfter().isEmpty() ? list.getPrefix() : list.getStartAfter());
  }

  /** Has the processor fetch the keys' rows, and returns what answers a stat by its position. */
  private IntFunction<@Nullable Reply> stats(View view, List<Request> requests, byte[][] keys) {
    ResidentView resident = view.resident();
    if (resident == null) {
      List<RowKey> rows = Arrays.stream(keys).map(RowKey::new).toList();
      state.rowCache().prefetch(rows);
      return i -> cachedStat(view, requests.get(i), rows.get(i));
    }
    int[] leaves = resident.locate(keys);
    return i ->
        resident.covers(keys[i])
            ? stat(view, requests.get(i), resident.get(leaves[i], keys[i], NoDisk.INSTANCE))
            : cachedStat(view, requests.get(i), new RowKey(keys[i]));
  }

  private @Nullable Reply cachedStat(View view, Request request, RowKey key) {
    byte[] cached = state.rowCache().get(key, view.index());
    return cached == null ? null : stat(view, request, RowCache.valueOf(cached));
  }

  private Reply stat(View view, Request request, byte @Nullable [] record) {
    return ReadReplies.stat(
        view.index(), record, () -> bucketExists(view, request.getStat().getBucketBytes()));
  }

  private @Nullable Reply list(View view, ListObjects request, byte[] firstKey) {
    ByteString page = request.getPinId() == 0 ? page(view, request, firstKey) : null;
    return page == null ? null : reply(view, request, page);
  }

  private Reply reply(View view, ListObjects request, ByteString page) {
    return ReadReplies.page(view.index(), page, () -> bucketExists(view, request.getBucketBytes()));
  }

  private @Nullable ByteString page(View view, ListObjects request, byte[] firstKey) {
    Listing listing = new Listing(request, tokens);
    StoreView resident = residentRows(view);
    if (resident == null || !view.isCopied(firstKey)) {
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

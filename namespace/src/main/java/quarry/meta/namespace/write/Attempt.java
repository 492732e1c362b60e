package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.cache.RowCache;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.View;
import quarry.meta.namespace.store.Cursor;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

/**
 * One write request, with the rows that its decision depends on. A reading thread fills those in,
 * and then hands it back to the pipeline's thread.
 */
final class Attempt {
  final Request request;
  final Consumer<Reply> done;

  /** The bucket's key, then the objects' in the order that the request names them. */
  final RowKey[] keys;

  /** As {@link RowCache#get} returns them, until they are {@link #resolved}. */
  private final byte[] @Nullable [] values;

  private final boolean[] resolved;

  /** For deleting a bucket: its first objects. */
  final List<RowKey> firstObjects = new ArrayList<>(0);

  Attempt(Request request, Consumer<Reply> done) {
    this.request = request;
    this.done = done;
    this.keys = keysOf(request.getWrite());
    this.values = new byte[keys.length][];
    this.resolved = new boolean[keys.length];
  }

  /** Returns what the store held for {@code keys[position]}. */
  byte @Nullable [] stored(int position) {
    return values[position];
  }

  /** Returns how many rows it may change; at least 1, so that every request has a weight. */
  int weight() {
    return Math.max(1, keys.length - 1);
  }

  /** Reads what the cache knows at {@code index}, and returns whether that was everything. */
  boolean readCached(RowCache cache, long index) {
    boolean complete = !request.getWrite().hasDeleteBucket();
    for (int i = 0; i < keys.length; i++) {
      byte[] cached = cache.get(keys[i], index);
      resolved[i] = cached != null;
      values[i] = cached == null ? null : RowCache.valueOf(cached);
      complete &= resolved[i];
    }
    return complete;
  }

  /**
   * Reads the rest.
   *
   * @param earlierChanges the most rows that can change between this view and the decision
   */
  void readStored(AppliedState state, View view, int earlierChanges) {
    for (int i = 0; i < keys.length; i++) {
      if (!resolved[i]) {
        values[i] = state.load(view, keys[i]);
      }
    }
    if (request.getWrite().hasDeleteBucket()) {
      // With one more than can be deleted meanwhile, a bucket cannot wrongly look empty.
      byte[] prefix = objectPrefix();
      try (Cursor cursor = view.rows().cursor(prefix, Keys.afterPrefix(prefix, prefix.length))) {
        while (firstObjects.size() <= earlierChanges && cursor.next()) {
          firstObjects.add(new RowKey(cursor.copyKey()));
        }
      }
    }
  }

  byte[] objectPrefix() {
    return Keys.object(request.getWrite().getBucketBytes(), ByteString.EMPTY);
  }

  private static RowKey[] keysOf(Write write) {
    if (write.hasOpenSession()) {
      return new RowKey[0];
    }
    List<ByteString> names = objectNames(write);
    ByteString bucket = write.getBucketBytes();
    RowKey[] keys = new RowKey[1 + names.size()];
    keys[0] = new RowKey(Keys.bucket(bucket));
    for (int i = 0; i < names.size(); i++) {
      keys[1 + i] = new RowKey(Keys.object(bucket, names.get(i)));
    }
    return keys;
  }

  private static List<ByteString> objectNames(Write write) {
    return switch (write.getKindCase()) {
      case PUT -> List.of(write.getPut().getRecord().getKey());
      case DELETE -> List.of(write.getDelete().getKey());
      case RENAME -> List.of(write.getRename().getKey(), write.getRename().getTo());
      case BATCH ->
          write.getBatch().getOpsList().stream()
              .map(op -> op.hasPut() ? op.getPut().getRecord().getKey() : op.getDelete().getKey())
              .toList();
      case CREATE_BUCKET, DELETE_BUCKET, OPEN_SESSION, KIND_NOT_SET -> List.of();
    };
  }
}

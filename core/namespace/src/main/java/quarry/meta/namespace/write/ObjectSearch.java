package quarry.meta.namespace.write;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.store.StoreCursor;

/**
 * Looks in a bucket for a stored object that no pending write deletes. It begins once every earlier
 * write in the bucket is decided, and no later one passes it, so each step may use a newer view.
 * The pipeline's thread and a reading thread use it in turn.
 */
final class ObjectSearch {
  /** Steps double up to this, so a search holds about as many keys as pending deletes do. */
  private static final int MAX_STEP_KEYS = 256;

  private final byte[] end;
  private final List<RowKey> keys = new ArrayList<>();
  private int stepKeys = 1;

  /** Null once the last key has been read. */
  private byte @Nullable [] from;

  ObjectSearch(byte[] prefix) {
    from = prefix;
    end = Keys.afterPrefix(prefix, prefix.length);
  }

  /** Reads the next few keys, unless it {@link #isAtEnd}. */
  void step(NamespaceView view) {
    keys.clear();
    try (StoreCursor cursor = view.rows().cursor(requireNonNull(from), end)) {
      while (keys.size() < stepKeys && cursor.next()) {
        keys.add(new RowKey(cursor.copyKey()));
      }
    }
    from = keys.size() < stepKeys ? null : Keys.after(keys.getLast().bytes());
    stepKeys = Math.min(2 * stepKeys, MAX_STEP_KEYS);
  }

  /** Whether the last step has met an object that is still there. */
  boolean hasFound(PendingRows pending) {
    return !keys.stream().allMatch(pending::isDeleted);
  }

  /** Leaves the last step's keys for the next to read again. The rows before them stay passed. */
  void takeBackKeys() {
    if (!keys.isEmpty()) {
      from = keys.getFirst().bytes();
      keys.clear();
    }
  }

  boolean isAtEnd() {
    return from == null;
  }
}

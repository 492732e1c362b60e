package quarry.meta.namespace.write;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.RowKey;

/**
 * Shared and exclusive locks on keys, granted in the order that they were asked for. A holder asks
 * for all of its locks before the next asks for any, so there is no deadlock.
 */
final class KeyLocks<T> {
  /** One exclusive holder of a key, or several shared ones that came in a row. */
  static final class Turn<T> {
    private final RowKey key;
    private final boolean isShared;
    private int holders;
    private @Nullable Turn<T> next;

    /** Null once the turn has come. */
    private @Nullable List<T> waiters;

    private Turn(RowKey key, boolean isShared) {
      this.key = key;
      this.isShared = isShared;
    }

    boolean hasCome() {
      return waiters == null;
    }
  }

  private final Map<RowKey, Turn<T>> lastTurns = new HashMap<>();
  private final Consumer<T> onGranted;

  /**
   * @param onGranted called once for each turn that had not come when it was taken
   */
  KeyLocks(Consumer<T> onGranted) {
    this.onGranted = onGranted;
  }

  /** Whether a turn at the key would come at once. */
  boolean isFree(RowKey key, boolean isShared) {
    // The table never shrinks, so probing it is a wait for memory even when it is empty.
    Turn<T> turn = lastTurns.isEmpty() ? null : lastTurns.get(key);
    return turn == null || (isShared && turn.isShared && turn.hasCome());
  }

  /** Returns the turn to release later. A holder asks for each key at most once. */
  Turn<T> acquire(T holder, RowKey key, boolean isShared) {
    Turn<T> turn = lastTurns.get(key);
    if (turn == null || !isShared || !turn.isShared) {
      Turn<T> earlier = turn;
      turn = new Turn<>(key, isShared);
      lastTurns.put(key, turn);
      if (earlier != null) {
        earlier.next = turn;
        turn.waiters = new ArrayList<>(1);
      }
    }
    turn.holders++;
    if (turn.waiters != null) {
      turn.waiters.add(holder);
    }
    return turn;
  }

  /** Gives up a turn that has come. */
  void release(Turn<T> turn) {
    if (--turn.holders > 0) {
      return;
    }
    Turn<T> next = turn.next;
    if (next == null) {
      lastTurns.remove(turn.key);
    } else if (next.waiters != null) {
      next.waiters.forEach(onGranted);
      next.waiters = null;
    }
  }
}

package quarry.meta.namespace.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.RowScope;

/**
 * The digest of the rows that an audit has read so far, which the apply step keeps up to date. So
 * the audit needs no pin, and may read each range of keys at another index.
 *
 * <p>The invariant: {@code sum} is the digest of the rows below {@code end} as of {@code index},
 * given what the audit read. Once {@code end} is past the last row, a sound store has the digest
 * that the leader logged at that index. The audit's thread has a low priority, so the apply step
 * never waits for it: each replaces the whole state by compare-and-set.
 */
public final class RunningDigest {
  /** Bounds the recent changes, and so how long the reading of one range may take. */
  private static final int MAX_RECENT_BYTES = 1 << 20;

  private static final int CHANGE_OVERHEAD_BYTES = 48;

  /**
   * @param gain what the change adds to the digest
   */
  private record Change(byte[] key, long gain) {}

  /** An apply step, with those before it. {@code bytes} covers them all. */
  private record Step(long index, List<Change> changes, long bytes, @Nullable Step earlier) {}

  /**
   * @param logged the leader's digest of all rows at {@code index}
   * @param recent every step after {@code recentAfter}, the latest first
   */
  private record State(
      byte[] end, long sum, long index, long logged, @Nullable Step recent, long recentAfter) {}

  /** Null once it is lost. */
  private final AtomicReference<@Nullable State> state;

  private volatile boolean lacksOldDigest;

  /** Call it between two apply steps, or with the position of a pin, which none will follow. */
  public RunningDigest(StorePosition at) {
    this.state =
        new AtomicReference<>(
            new State(
                RowScope.DATA.first(), 0, at.index(), at.totals().digest(), null, at.index()));
  }

  /** Returns the first key that is not yet in the digest, or null if the digest is lost. */
  public byte @Nullable [] end() {
    State now = state.get();
    return now == null ? null : now.end;
  }

  /** Whether it was lost because the log did not tell what a replaced row had added to it. */
  public boolean lacksOldDigest() {
    return lacksOldDigest;
  }

  /**
   * Adds the rows from {@link #end} up to a key. Returns false, and adds nothing, if the changes
   * since they were read are no longer known.
   *
   * @param digest that of those rows at {@code readAt}
   */
  public boolean extend(byte[] to, long digest, long readAt) {
    while (true) {
      State now = state.get();
      if (now == null || readAt < now.recentAfter) {
        return false;
      }
      long sum = now.sum + digest;
      for (Step step = now.recent; step != null && step.index > readAt; step = step.earlier) {
        sum += gainWithin(step.changes, now.end, to);
      }
      State next = new State(to, sum, now.index, now.logged, now.recent, now.recentAfter);
      if (state.compareAndSet(now, next)) {
        return true;
      }
    }
  }

  /** How the digest compares with the log's at one index. */
  public record Result(long index, boolean matches) {}

  /** Ends it, and compares it with the log's digest of all rows. Returns null if it was lost. */
  public @Nullable Result finish() {
    State last = state.getAndSet(null);
    return last == null ? null : new Result(last.index, last.sum == last.logged);
  }

  /** Takes each apply step before readers can see it. */
  void onApplying(List<Map.Entry<Long, Payload>> payloads, StorePosition after) {
    if (state.get() == null) {
      return;
    }
    List<Change> changes = new ArrayList<>();
    for (Map.Entry<Long, Payload> logged : payloads) {
      addChanges(logged.getValue(), changes);
    }
    state.updateAndGet(now -> now == null ? null : next(now, changes, after));
  }

  private static void addChanges(Payload payload, List<Change> changes) {
    for (int i = 0; i < payload.effects().size(); i++) {
      Effect effect = payload.effects().get(i);
      long gain = effect.key().digestWith(effect.after()) - payload.oldDigest(i);
      if (gain != 0) {
        changes.add(new Change(effect.key().bytes(), gain));
      }
    }
  }

  private @Nullable State next(State now, List<Change> changes, StorePosition after) {
    long logged = now.logged;
    long bytes = CHANGE_OVERHEAD_BYTES;
    for (Change change : changes) {
      logged += change.gain;
      bytes += CHANGE_OVERHEAD_BYTES + change.key.length;
    }
    if (logged != after.totals().digest()) {
      // Below format level 4, the log does not tell the digest of a replaced inline body.
      lacksOldDigest = true;
      return null;
    }
    long sum = now.sum + gainWithin(changes, RowScope.DATA.first(), now.end);
    long index = after.index();
    long allBytes = bytes + (now.recent == null ? 0 : now.recent.bytes);
    if (allBytes <= MAX_RECENT_BYTES) {
      Step step = new Step(index, changes, allBytes, now.recent);
      return new State(now.end, sum, index, logged, step, now.recentAfter);
    }
    return bytes <= MAX_RECENT_BYTES
        ? new State(now.end, sum, index, logged, new Step(index, changes, bytes, null), now.index)
        : new State(now.end, sum, index, logged, null, index);
  }

  private static long gainWithin(List<Change> changes, byte[] from, byte[] to) {
    long gain = 0;
    for (Change change : changes) {
      if (Arrays.compareUnsigned(change.key, to) < 0
          && Arrays.compareUnsigned(change.key, from) >= 0) {
        gain += change.gain;
      }
    }
    return gain;
  }
}

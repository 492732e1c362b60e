package quarry.meta.namespace.write;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Amount;
import quarry.meta.namespace.codec.BucketUsage;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.state.UsageJournal;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Chooses when each bucket's totals are logged. Replicas keep a {@link UsageJournal} of what those
 * rows lack, so the only aim is to keep that short. Time is counted in its notes. For the
 * pipeline's thread.
 */
final class TotalsLog {
  /** A row of the journal costs about as much as this many notes. */
  private static final int NOTES_PER_ENTRY = 8;

  /** How often the horizon moves while the journal turns over once. */
  private static final int HORIZONS_PER_TURN = 32;

  /** An entry may log a row for each of its effects, and this many more. */
  private static final int SPARE_ROWS = 32;

  // With few buckets in use, their rows cost little, and a long journal would outweigh a small
  // store.
  private static final int MIN_AGE = 256;
  private static final int AGE_PER_BUCKET = 16;

  private static final int INHERITED_PER_STEP = 256;
  private static final int HORIZON_WEIGHT = Effect.weight(UsageJournal.HORIZON, 2 * Long.BYTES);

  /** Since when an account's row has lacked something. */
  record Lag(BucketAccount account, long clock, long payload) {}

  private final PendingRows pending;
  private final int maxAge;
  private final int maxLagging;

  /** Oldest first. One has ended once its account no longer names it. */
  private final Deque<Lag> lags = new ArrayDeque<>();

  /** Buckets that are being counted. Replicas cannot tell which of their changes count. */
  private final List<BucketAccount> urgent = new ArrayList<>();

  /** What rows lacked when this leader began, until each is next logged. */
  private final Map<ByteString, Amount> inherited = new LinkedHashMap<>();

  private long clock;
  private long clockAtLastEntry;
  private long clockAtHorizon;
  private boolean isSettling;

  TotalsLog(AppliedState state, PendingRows pending, int maxAge, int maxLagging) {
    this.pending = pending;
    this.maxAge = maxAge;
    this.maxLagging = maxLagging;
    try (NamespaceView view = requireNonNull(state.views().acquire(), "the namespace is closed")) {
      clock = UsageJournal.replay(view.rows(), UsageJournal.horizon(view.rows()), inherited);
    }
    clockAtLastEntry = clock;
  }

  @Nullable Amount inherited(ByteString bucket) {
    return inherited.get(bucket);
  }

  /** Must be told of every effect that replicas may make a note of. */
  void onNote() {
    clock++;
  }

  void onChanged(BucketAccount account, Draft draft) {
    if (account.lag == null) {
      account.lag = new Lag(account, clock, draft.number());
      if (account.usage.isCounted()) {
        lags.add(account.lag);
      } else {
        urgent.add(account);
        draft.reserveWeight(account.weight());
      }
    }
  }

  /** A write has put or deleted the bucket's row. */
  void onLogged(ByteString bucket) {
    inherited.remove(bucket);
    clock++;
  }

  void closeEntry(Draft draft) {
    if (clock == clockAtLastEntry) {
      return;
    }
    clock += NOTES_PER_ENTRY;
    clockAtLastEntry = clock;
    urgent.stream()
        .filter(account -> account.lag != null && !account.usage.isCounted())
        .forEach(account -> log(account, draft));
    urgent.clear();
    logOldest(draft);
    if (inherited.isEmpty()
        && clock - clockAtHorizon > Math.max(Math.min(maxAge, MIN_AGE), age() / HORIZONS_PER_TURN)
        && hasRoom(draft, HORIZON_WEIGHT)) {
      clockAtHorizon = clock;
      long horizon = lags.isEmpty() ? draft.number() : lags.getFirst().payload - 1;
      pending.add(
          draft.add(new Effect(UsageJournal.HORIZON, null, UsageJournal.encodeHorizon(horizon))));
    }
  }

  /** Logs some of the inherited totals if they are due. Their rows must first be read. */
  void settleInherited(Consumer<PendingWrite> pipeline) {
    if (isSettling || clock < age() || inherited.isEmpty()) {
      return;
    }
    isSettling = true;
    List<ByteString> buckets = inherited.keySet().stream().limit(INHERITED_PER_STEP).toList();
    pipeline.accept(
        new PendingWrite(
            "",
            txn -> rewrite(buckets, txn),
            reply -> {
              if (reply.getError() == ErrorCode.OK) {
                buckets.forEach(inherited::remove);
              }
              isSettling = false;
            }));
  }

  private static Outcome rewrite(List<ByteString> buckets, Transaction txn) {
    txn.load(buckets.stream().map(BucketUsage::key).toList());
    for (ByteString bucket : buckets) {
      if (txn.get(BucketUsage.key(bucket)) != null) {
        txn.put(BucketUsage.key(bucket), txn.usage(bucket).encode());
      }
    }
    return new Outcome(ErrorCode.OK, 0, 0);
  }

  private void logOldest(Draft draft) {
    int rows = SPARE_ROWS + draft.effects().size();
    for (Lag lag = lags.peek(); lag != null; lags.remove(), lag = lags.peek()) {
      if (lag.equals(lag.account.lag)) {
        boolean isDue = clock - lag.clock >= age() || lags.size() > maxLagging;
        if (!isDue || rows-- == 0 || !hasRoom(draft, lag.account.weight())) {
          return;
        }
        log(lag.account, draft);
      }
    }
  }

  /** How far a bucket's row may lag. */
  private long age() {
    return Math.min(maxAge, MIN_AGE + (long) AGE_PER_BUCKET * (lags.size() + inherited.size()));
  }

  private static boolean hasRoom(Draft draft, int weight) {
    return draft.weight() + weight <= Limits.WRITE_WEIGHT;
  }

  private void log(BucketAccount account, Draft draft) {
    account.lag = null;
    inherited.remove(account.name);
    pending.add(draft.add(new Effect(account.row, null, account.usage.encode())));
  }
}

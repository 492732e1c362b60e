package quarry.meta.namespace.write;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import quarry.meta.namespace.codec.Amount;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.state.UsageJournal;

/**
 * Reads what buckets' rows lacked when this leader began. That can take a tenth of a second, and an
 * ordinary write only adds to the totals, so it happens on another thread while writes are decided.
 * Whoever needs a total sooner calls {@link #require}. For the pipeline's thread. See
 * journal/failover-waits.md.
 */
final class InheritedTotals {
  /** A journal of so few entries is read at once. */
  private static final int FEW_ENTRIES = 16;

  /** What each bucket's row lacked, and how many notes said so. */
  record Found(Map<ByteString, Amount> byBucket, long notes) {}

  private final AppliedState state;
  private final long lastPayload;
  private final long horizon;
  private final Consumer<Found> onFound;
  private boolean isKnown;

  /**
   * Call it before the leader's first decision.
   *
   * @param onFound called once. The journal's horizon must not move before that
   */
  InheritedTotals(AppliedState state, Consumer<Found> onFound) {
    this.state = state;
    this.onFound = onFound;
    try (NamespaceView view = acquire()) {
      this.lastPayload = view.position().totals().payloads();
      this.horizon = UsageJournal.horizon(view.rows());
    }
  }

  void start(PipelineHost host) {
    if (lastPayload - horizon <= FEW_ENTRIES) {
      require();
      return;
    }
    host.runSearch(
        () -> {
          try (NamespaceView view = state.views().acquire()) {
            if (view != null) {
              Found found = read(view);
              host.runOnPipeline(() -> accept(found));
            }
          }
        });
  }

  boolean isKnown() {
    return isKnown;
  }

  /** Reads them on this thread, unless they are known. */
  void require() {
    if (!isKnown) {
      try (NamespaceView view = acquire()) {
        accept(read(view));
      }
    }
  }

  private void accept(Found found) {
    if (!isKnown) {
      isKnown = true;
      onFound.accept(found);
    }
  }

  private Found read(NamespaceView view) {
    Map<ByteString, Amount> byBucket = new LinkedHashMap<>();
    long notes = UsageJournal.replayThrough(view.rows(), horizon, lastPayload, byBucket);
    return new Found(byBucket, notes);
  }

  private NamespaceView acquire() {
    return requireNonNull(state.views().acquire(), "the namespace is closed");
  }
}

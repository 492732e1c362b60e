package quarry.meta.namespace.write;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RemovalWait;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;

/**
 * Finds the stored removals that {@link PartRemover} does not know. A pass goes through all of them
 * before the next begins, so new ones cannot keep it from any. For the pipeline's thread.
 */
final class RemovalSearch {
  private static final int ROWS_PER_STEP = 4096;
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long NEVER = Long.MAX_VALUE;

  /** The removals that may go on, whether any other is withheld, and where the pass goes on. */
  record Found(List<RowKey> ready, boolean hasWithheld, @Nullable RowKey next) {}

  private final AppliedState state;
  private final PipelineHost host;

  // The first and the last payload that a pass has yet to see.
  private long firstWanted = NEVER;
  private long lastWanted;

  /** Null between passes. */
  private @Nullable RowKey next;

  private boolean isReading;
  private long notBeforeNanos;

  RemovalSearch(AppliedState state, PipelineHost host) {
    this.state = state;
    this.host = host;
    this.notBeforeNanos = host.nanoTime();
  }

  /** Asks for a pass that begins once the store has this payload. */
  void wantPassAt(long payload) {
    firstWanted = Math.min(firstWanted, payload);
    lastWanted = payload;
  }

  /** Starts the next step, if one is due. */
  void poll(Consumer<Found> onFound) {
    if (next == null && firstWanted != NEVER) {
      long applied = state.views().position().totals().payloads();
      if (applied >= firstWanted) {
        firstWanted = applied < lastWanted ? lastWanted : NEVER;
        next = new RowKey(RowKind.PART_REMOVAL.first());
      }
    }
    RowKey from = next;
    if (from != null && !isReading && host.nanoTime() - notBeforeNanos >= 0) {
      isReading = true;
      host.runScan(() -> step(from, onFound));
    }
  }

  /** On a reading thread. */
  private void step(RowKey from, Consumer<Found> onFound) {
    Found found = null;
    try (NamespaceView view = state.views().acquire()) {
      found = view == null ? null : read(view.rows(), from);
    } finally {
      Found result = found;
      host.runOnPipeline(() -> endStep(result, onFound));
    }
  }

  private void endStep(@Nullable Found found, Consumer<Found> onFound) {
    isReading = false;
    if (found == null) {
      notBeforeNanos = host.nanoTime() + RETRY_NANOS;
    } else {
      next = found.next;
      onFound.accept(found);
    }
  }

  private static Found read(StoreView store, RowKey from) {
    List<RowKey> ready = new ArrayList<>();
    boolean hasWithheld = false;
    try (StoreCursor rows = store.cursor(from.bytes(), RowKind.WAITING_REMOVAL.end())) {
      for (int seen = 0; rows.next(); seen++) {
        RowKey key = new RowKey(rows.copyKey());
        RemovalWait wait =
            RemovalWait.of(key, Arrays.copyOf(rows.valueBuffer(), rows.valueLength()));
        if (seen == ROWS_PER_STEP) {
          return new Found(ready, hasWithheld, key);
        } else if (wait == RemovalWait.FOR_PROOF) {
          hasWithheld = true;
        } else if (wait == null || !BlobRows.isDeferring(store.get(markOf(key).bytes()))) {
          ready.add(key);
        }
      }
    }
    return new Found(ready, hasWithheld, null);
  }

  static RowKey markOf(RowKey removal) {
    return BlobRows.markKey(Keys.bucketOf(removal.bytes()));
  }
}

package quarry.meta.namespace.write;

import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.state.RemovedBuckets;
import quarry.meta.namespace.state.Settings;
import quarry.meta.protocol.Feature;

/** Logs {@link RemovedBuckets#sinceMs} in the first entry of format level 3. */
final class RemovalHorizon {
  private final PipelineHost host;
  private final LeaderSettings settings;

  /** Whether an entry, or the cluster that a backup came from, may have removed a bucket. */
  private boolean hasPast;

  RemovalHorizon(PipelineHost host, LeaderSettings settings, Totals start) {
    this.host = host;
    this.settings = settings;
    this.hasPast = !start.equals(Totals.EMPTY);
  }

  void startEntry(Draft draft) {
    Settings decided = settings.decided();
    boolean isLogged = RemovedBuckets.sinceMs(decided).isPresent();
    if (Feature.DELETE_TRACKING.isOnAt(host.formatLevel())) {
      if (!isLogged) {
        settings.set(RemovedBuckets.withSinceMs(decided, hasPast ? draft.timeMs() : 0), draft);
      }
    } else if (isLogged) {
      // Release 0.3.0 has restored a backup from level 3, and recorded no removal since.
      settings.set(RemovedBuckets.withoutSince(decided), draft);
    }
    hasPast = true;
  }
}

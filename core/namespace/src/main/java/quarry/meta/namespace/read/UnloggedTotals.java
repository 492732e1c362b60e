package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import quarry.meta.namespace.codec.Amount;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.state.UsageJournal;
import quarry.meta.protocol.wire.Request;

/**
 * What each bucket's row lacks of its totals, as of one view. It reads the {@link UsageJournal}
 * only when somebody asks, and only as much as is new since the last time. For one thread at a
 * time.
 */
final class UnloggedTotals {
  /** With the longest name. */
  private static final int BYTES_PER_BUCKET = 200;

  private final long maxBuckets;
  private final Map<ByteString, Amount> byBucket = new HashMap<>();
  private long payload = -1;

  /** Too many buckets have notes after this horizon to keep them all between reads. */
  private long crowdedHorizon = -1;

  UnloggedTotals(long maxBytes) {
    this.maxBuckets = maxBytes / BYTES_PER_BUCKET;
  }

  /** Whether a request asks for totals. */
  static boolean areWantedBy(Request request) {
    return request.getStatBucket().getDetails() || request.getListBuckets().getDetails();
  }

  /** Reads the whole journal for some buckets, and holds nothing of the others. Takes any view. */
  static Map<ByteString, Amount> of(NamespaceView view, Set<ByteString> buckets) {
    Map<ByteString, Amount> found = new HashMap<>();
    UsageJournal.replay(view.rows(), UsageJournal.horizon(view.rows()), buckets::contains, found);
    return found;
  }

  /**
   * Takes no view that is older than the last. The map covers at least these buckets, and holds
   * until the next call.
   */
  Map<ByteString, Amount> at(NamespaceView view, Supplier<Set<ByteString>> buckets) {
    long wanted = view.position().totals().payloads();
    if (wanted == payload) {
      return byBucket;
    }
    long horizon = UsageJournal.horizon(view.rows());
    if (horizon != crowdedHorizon) {
      long from = payload;
      if (horizon > from) {
        byBucket.clear();
      }
      // A read that fails must not leave half of its notes behind.
      payload = -1;
      UsageJournal.replay(view.rows(), Math.max(horizon, from), _ -> hasRoom(horizon), byBucket);
    }
    if (horizon == crowdedHorizon) {
      byBucket.clear();
      return of(view, buckets.get());
    }
    payload = wanted;
    return byBucket;
  }

  private boolean hasRoom(long horizon) {
    if (byBucket.size() >= maxBuckets) {
      crowdedHorizon = horizon;
    }
    return horizon != crowdedHorizon;
  }
}

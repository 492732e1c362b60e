package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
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
  private final Map<ByteString, Amount> byBucket = new HashMap<>();
  private long payload = -1;

  /** Whether a request asks for totals. */
  static boolean areWantedBy(Request request) {
    return request.getStatBucket().getDetails() || request.getListBuckets().getDetails();
  }

  /** Takes no view that is older than the last. The map holds until the next call. */
  Map<ByteString, Amount> at(NamespaceView view) {
    long wanted = view.position().totals().payloads();
    if (wanted != payload) {
      long horizon = UsageJournal.horizon(view.rows());
      long from = payload;
      if (horizon > from) {
        byBucket.clear();
      }
      // A read that fails must not leave half of its notes behind.
      payload = -1;
      UsageJournal.replay(view.rows(), Math.max(horizon, from), byBucket);
      payload = wanted;
    }
    return byBucket;
  }
}

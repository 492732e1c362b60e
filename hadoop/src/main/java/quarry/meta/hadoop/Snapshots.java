package quarry.meta.hadoop;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;
import quarry.meta.client.UnavailableException;

/**
 * The open snapshots of one client. Hadoop's callers drop listings without closing them, so when a
 * node has no room for another, the idler half are given up. A listing that is still wanted goes on
 * in a new one. Thread-safe.
 */
final class Snapshots {
  /** With fewer, a refusal is too unlikely to be worth two round trips. */
  private static final int OPEN_BEFORE_PROBING = 8;

  private final Set<PinnedView> open = ConcurrentHashMap.newKeySet();

  /** Opens a snapshot, and divides a prefix into at most this many ranges. */
  PinnedView open(Session session, Statuses statuses, String prefix, int ranges) {
    if (open.size() >= OPEN_BEFORE_PROBING) {
      probeForRoom(session, statuses.bucket(), prefix);
    }
    try {
      Snapshot snapshot = session.snapshot(statuses.bucket(), prefix, ranges, PinnedView.LEASE);
      PinnedView view = new PinnedView(snapshot, statuses, prefix, open::remove);
      open.add(view);
      return view;
    } catch (UnavailableException e) {
      makeRoomIfLacking(e);
      throw e;
    }
  }

  /** A call with retries would report the refusal only when its time was up. */
  private void probeForRoom(Session session, String bucket, String prefix) {
    try {
      session.withoutRetries().snapshot(bucket, prefix, 1).close();
    } catch (UnavailableException e) {
      makeRoomIfLacking(e);
    }
  }

  private void makeRoomIfLacking(UnavailableException refusal) {
    if (!refusal.isOutOfSnapshots()) {
      return;
    }
    long now = System.nanoTime();
    List<Map.Entry<PinnedView, Long>> idlestFirst =
        open.stream()
            .map(view -> Map.entry(view, view.usedNanos() - now))
            .sorted(Map.Entry.comparingByValue())
            .toList();
    idlestFirst.subList(0, idlestFirst.size() / 2).forEach(each -> each.getKey().close());
  }
}

package quarry.meta.hadoop;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import quarry.meta.client.ListPage;
import quarry.meta.client.ListQuery;
import quarry.meta.client.Lookup;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;

/** A bucket at one log index. Its lease is renewed until it is closed, however slow the caller. */
final class PinnedView implements View, AutoCloseable {
  private static final Duration LEASE = Duration.ofMinutes(1);
  private static final long RENEWAL_MS = LEASE.toMillis() / 3;

  private final Statuses statuses;
  private final Snapshot snapshot;
  private final Future<?> renewals;

  /** Opens a snapshot, and divides a prefix into at most this many ranges. */
  PinnedView(Session session, Statuses statuses, String prefix, int ranges) {
    this.statuses = statuses;
    this.snapshot = session.snapshot(statuses.bucket(), prefix, ranges, LEASE);
    ListQuery renewal = statuses.query(prefix).maxKeys(1);
    this.renewals =
        Workers.SNAPSHOTS.scheduleWithFixedDelay(
            () -> snapshot.listAsync(renewal), RENEWAL_MS, RENEWAL_MS, TimeUnit.MILLISECONDS);
  }

  List<Snapshot.Range> ranges() {
    return snapshot.ranges();
  }

  @Override
  public Statuses statuses() {
    return statuses;
  }

  @Override
  public CompletableFuture<ListPage> list(ListQuery query) {
    return snapshot.listAsync(query);
  }

  /** A snapshot has no stat, but a key sorts before every other key that begins with it. */
  @Override
  public CompletableFuture<Lookup> stat(String key) {
    return first(statuses.query(key))
        .thenApply(
            page ->
                new Lookup(
                    page.index(),
                    page.objects().stream().filter(o -> o.key().equals(key)).findFirst()));
  }

  @Override
  public void close() {
    renewals.cancel(false);
    Workers.SNAPSHOTS.execute(snapshot::close);
  }
}

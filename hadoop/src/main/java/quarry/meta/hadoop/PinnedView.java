package quarry.meta.hadoop;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import quarry.meta.client.ListPage;
import quarry.meta.client.ListQuery;
import quarry.meta.client.Lookup;
import quarry.meta.client.Snapshot;

/** A bucket at one log index. Its lease is renewed until it is closed, however slow the caller. */
final class PinnedView implements View, AutoCloseable {
  static final Duration LEASE = Duration.ofMinutes(1);
  private static final long RENEWAL_MS = LEASE.toMillis() / 3;

  private final Statuses statuses;
  private final Snapshot snapshot;
  private final Future<?> renewals;
  private final Consumer<PinnedView> onClosed;
  private final AtomicBoolean closed = new AtomicBoolean();
  private volatile long usedNanos = System.nanoTime();

  /** Takes over a snapshot that covers the prefix. */
  PinnedView(Snapshot snapshot, Statuses statuses, String prefix, Consumer<PinnedView> onClosed) {
    this.statuses = statuses;
    this.snapshot = snapshot;
    this.onClosed = onClosed;
    ListQuery renewal = statuses.query(prefix).maxKeys(1);
    this.renewals =
        Workers.SNAPSHOTS.scheduleWithFixedDelay(
            () -> snapshot.listAsync(renewal), RENEWAL_MS, RENEWAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Notes that somebody still wants this view. */
  void touch() {
    usedNanos = System.nanoTime();
  }

  long usedNanos() {
    return usedNanos;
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
    touch();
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
    if (!closed.getAndSet(true)) {
      onClosed.accept(this);
      renewals.cancel(false);
      Workers.SNAPSHOTS.execute(snapshot::close);
    }
  }
}

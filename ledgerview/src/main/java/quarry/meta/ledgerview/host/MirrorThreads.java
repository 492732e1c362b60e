package quarry.meta.ledgerview.host;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.ClockWatch;
import quarry.meta.follow.ParsedPages;
import quarry.meta.follow.Source;
import quarry.meta.follow.SourceReader;
import quarry.meta.follow.WallClock;
import quarry.meta.ledgerview.billing.MeterMirror;
import quarry.meta.ledgerview.billing.MeterOptions;
import quarry.meta.ledgerview.billing.PeriodUsage;
import quarry.meta.ledgerview.mirror.LogTail;
import quarry.meta.ledgerview.mirror.PageSpool;
import quarry.meta.ledgerview.mirror.SharedChanges;
import quarry.meta.ledgerview.mirror.SharedScans;
import quarry.meta.ledgerview.mirror.ViewMirror;
import quarry.meta.ledgerview.mirror.WrongDatabaseException;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.View;
import quarry.meta.remote.Location;

/**
 * Gives a thread to the log's tail, to each view's mirror, and with {@code bucket_usage} to the
 * meter's.
 */
public final class MirrorThreads {
  @FunctionalInterface
  private interface Loop {
    void run() throws InterruptedException;
  }

  private static final Duration PERIODS_LOOK = Duration.ofSeconds(10);

  private MirrorThreads() {}

  /**
   * Returns only by throwing: when the caller is interrupted, or a mirror cannot go on. All the
   * threads have ended by then.
   */
  public static void run(
      List<View> views,
      MeterOptions billing,
      @Nullable Location archive,
      Path scratch,
      Source source,
      Database database,
      MirrorMetrics metrics)
      throws InterruptedException, ExecutionException, IOException {
    WallClock clock = new WallClock(InstantSource.system());
    ClockNotes notes = new ClockNotes(clock, scratch, source.clusterId() + " " + database.name());
    try (PageSpool spool = new PageSpool(scratch, PageSpool.MAX_BYTES);
        ExecutorService threads =
            Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("view-", 1).factory())) {
      SharedChanges changes = new SharedChanges(source, spool);
      Source shared = new SharedScans(changes, MirrorThreads::nowMs);
      ParsedPages parsed = new ParsedPages();
      List<CompletableFuture<?>> running = new ArrayList<>();
      Semaphore pages = new Semaphore(0);
      LogTail tail = new LogTail(new SourceReader(shared, pages::release, parsed));
      running.add(start(tail::poll, pages, threads));
      for (View view : views) {
        Semaphore replies = new Semaphore(0);
        ViewMirror mirror =
            new ViewMirror(
                view,
                new SourceReader(shared, replies::release, parsed),
                database.store(view.table()),
                database.pacing(view.table()),
                scratch,
                InstantSource.system(),
                new ViewReporter(view.table().name(), metrics, changes.newHold()));
        running.add(start(mirror::poll, replies, threads));
      }
      if (views.stream().anyMatch(BucketUsage.class::isInstance)) {
        Semaphore replies = new Semaphore(0);
        threads.execute(new ClockWatch(source, clock)::repeat);
        threads.execute(() -> untilInterrupted(notes::repeat));
        MeterMirror mirror =
            new MeterMirror(
                new SourceReader(shared, replies::release, parsed),
                database.periods(),
                billing,
                InstantSource.system(),
                clock,
                new ViewReporter(PeriodUsage.VIEW, metrics, changes.newHold()));
        running.add(start(mirror::poll, replies, threads));
        threads.execute(() -> untilInterrupted(() -> watchPeriods(database, metrics)));
        threads.execute(() -> untilInterrupted(() -> PeriodAudit.repeat(database)));
        if (archive != null) {
          threads.execute(() -> untilInterrupted(() -> BackgroundRepair.repeat(database, archive)));
        }
      }
      threads.execute(() -> untilInterrupted(new ChecksumAudit(database, views)::repeat));
      try {
        CompletableFuture.anyOf(running.toArray(CompletableFuture<?>[]::new)).get();
      } catch (ExecutionException e) {
        if (e.getCause() instanceof WrongDatabaseException refusal) {
          throw refusal;
        } else if (e.getCause() instanceof QuarryException refusal) {
          throw refusal;
        }
        throw e;
      } finally {
        threads.shutdownNow();
      }
    }
  }

  private static CompletableFuture<?> start(
      LongUnaryOperator poll, Semaphore replies, Executor threads) {
    return CompletableFuture.runAsync(() -> untilInterrupted(() -> drive(poll, replies)), threads);
  }

  private static void drive(LongUnaryOperator poll, Semaphore replies) throws InterruptedException {
    while (true) {
      replies.drainPermits();
      long dueMs = poll.applyAsLong(nowMs());
      boolean _ = replies.tryAcquire(dueMs - nowMs(), TimeUnit.MILLISECONDS);
    }
  }

  /** From the database, since another mirror or an earlier run may have closed them. */
  private static void watchPeriods(Database database, MirrorMetrics metrics)
      throws InterruptedException {
    while (true) {
      Thread.sleep(PERIODS_LOOK);
      try (DatabaseSnapshot snapshot = database.read()) {
        metrics.lastIncompletePeriodEnded(snapshot.lastIncompletePeriodEndMs());
      } catch (RuntimeException e) {
        metrics.failed(PeriodUsage.VIEW);
      }
    }
  }

  private static void untilInterrupted(Loop loop) {
    try {
      loop.run();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}

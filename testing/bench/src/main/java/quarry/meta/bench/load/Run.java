package quarry.meta.bench.load;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.bench.report.Recorder;
import quarry.meta.bench.report.Result;
import quarry.meta.bench.report.Totals;

/** One shard's part in one run on a loaded cluster: warm-up, timed load, then the totals. */
public final class Run {
  /** Far beyond the client's deadline, by which every request has ended one way or another. */
  private static final Duration DRAIN_LIMIT = Duration.ofMinutes(2);

  private static final int PROGRESS_SECONDS = 5;

  private final Plan plan;
  private final Sessions sessions;
  private final @Nullable LedgerviewTables ledgerview;
  private final Consumer<String> progress;
  private final Marks marks;
  private KeyShare read;
  private int trial;
  private boolean isSteady;

  public Run(
      Plan plan,
      Sessions sessions,
      @Nullable LedgerviewTables ledgerview,
      Consumer<String> progress) {
    this.plan = plan;
    this.sessions = sessions;
    this.ledgerview = ledgerview;
    this.progress = progress;
    marks = new Marks(sessions);
    read = KeyShare.all(plan.dataset());
  }

  /** Has the open-loop reads ask for only some of the keys. Writes still go to all. */
  public Run reading(KeyShare share) {
    read = share;
    return this;
  }

  /** Later trials with one seed keep its hot keys, but do not repeat the requests, now cached. */
  public Run asTrial(int number) {
    trial = number;
    return this;
  }

  /** Leaves out the seconds in which the rates double. */
  public Run steady(boolean steady) {
    isSteady = steady;
    return this;
  }

  /**
   * Runs the plan.
   *
   * @param loaded the totals that Ledgerview should start from, if they are known
   * @param eachSecond called as each timed second begins, from 0, and once more at the end
   */
  public Result run(@Nullable Totals loaded, IntConsumer eachSecond)
      throws IOException, SQLException, InterruptedException {
    if (ledgerview != null) {
      progress.accept("Waiting for Ledgerview to catch up");
    }
    Totals seenBefore = mirroredTotals();
    // A bounded-stale read may lack the keys that were loaded last.
    Thread.sleep(Objects.requireNonNullElse(plan.maxStalenessMs(), 0));
    Instant begin = Objects.requireNonNullElseGet(plan.beginAt(), Instant::now);
    Traffic traffic = new Traffic(plan, sessions, schedule(begin), trial);
    Writes writes = new Writes(traffic, traffic.newPicker());
    progress.accept(
        "Running %s at %,d reads/s and %,d writes/s: %d s of warm-up, then %d s (seed %d)"
            .formatted(
                plan.workload(),
                plan.reads(),
                plan.writes(),
                plan.warmUpSeconds(),
                plan.seconds(),
                plan.seed()));
    drive(traffic, writes, eachSecond);
    writes.restoreLoadedKeys();
    Totals written = writes.totals();
    awaitOtherShards(begin);
    Totals mirrored = mirroredTotals().minus(Objects.requireNonNullElse(loaded, seenBefore));
    Recorder recorder = traffic.recorder;
    return new Result(
        Result.FORMAT,
        settings(begin),
        List.of(plan.shard().index()),
        recorder.tally(),
        recorder.entries(),
        recorder.wrongAnswers(),
        recorder.examples(),
        written,
        ledgerview == null ? null : mirrored);
  }

  private Schedule schedule(Instant begin) throws IOException {
    Duration wait = Duration.between(Instant.now(), begin);
    if (plan.beginAt() != null && wait.isNegative()) {
      throw new IOException("the start time passed " + -wait.toMillis() + " ms before being ready");
    }
    return new Schedule(
        System.nanoTime() + wait.toNanos(), plan.warmUpSeconds(), plan.seconds(), isSteady);
  }

  private void drive(Traffic traffic, Writes writes, IntConsumer eachSecond)
      throws IOException, InterruptedException {
    ExecutorService threads =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().name("load-", 0).factory());
    try {
      List<Future<Long>> tasks = tasks(traffic, writes).stream().map(threads::submit).toList();
      watch(traffic, eachSecond);
      long started = 0;
      for (Future<Long> task : tasks) {
        started += task.get();
      }
      drain(traffic.recorder, started);
    } catch (ExecutionException e) {
      throw new IOException("the run broke off: " + e.getCause(), e.getCause());
    } finally {
      threads.shutdownNow();
    }
  }

  /** Each task returns how many requests it started without waiting for them. */
  private List<Callable<Long>> tasks(Traffic traffic, Writes writes) {
    List<Callable<Long>> tasks = new ArrayList<>();
    double shards = plan.shard().count();
    for (int sender = 0; plan.reads() > 0 && sender < plan.senders(); sender++) {
      KeyPicker picker = traffic.newPicker(read);
      double rate = plan.reads() / shards / plan.senders();
      tasks.add(
          new Arrivals(
              traffic.schedule,
              plan.workload() == Workload.OVERLOAD
                  ? traffic.schedule.surge()
                  : traffic.schedule.bursts(),
              rate,
              picker.random,
              sessions.loneReaders().isEmpty(),
              new Reads(traffic, picker)::send));
    }
    if (plan.writes() > 0) {
      double rate = plan.writes() / shards;
      tasks.add(
          new Arrivals(
              traffic.schedule,
              traffic.schedule.bursts(),
              rate,
              traffic.newPicker().random,
              true,
              writes::send));
    }
    for (var subject : plan.workload().subjects) {
      tasks.add(
          () -> {
            subject.apply(traffic).run();
            return 0L;
          });
    }
    LedgerviewTables tables = ledgerview;
    if (tables != null) {
      tasks.add(
          () -> {
            LagWatch.run(traffic, tables);
            return 0L;
          });
    }
    return tasks;
  }

  private void watch(Traffic traffic, IntConsumer eachSecond) throws InterruptedException {
    Recorder recorder = traffic.recorder;
    long reported = 0;
    for (int second = 0; second <= plan.seconds(); second++) {
      long at = traffic.schedule.startNanos() + second * Schedule.SECOND_NANOS;
      Thread.sleep(Duration.ofNanos(at - System.nanoTime()));
      eachSecond.accept(second);
      if (second == 0 || second == plan.seconds()) {
        progress.accept(second == 0 ? "Timing begins" : "Timing ends");
      }
      if (second % PROGRESS_SECONDS == 0) {
        long finished = recorder.finished();
        long rate = (finished - reported) / PROGRESS_SECONDS;
        reported = finished;
        if (second > 0) {
          progress.accept(
              "  %3d s: %,d requests/s; so far %,d failed and %,d wrong"
                  .formatted(second, rate, recorder.failures(), recorder.wrongAnswers()));
        }
      }
    }
  }

  private static void drain(Recorder recorder, long started)
      throws IOException, InterruptedException {
    Instant limit = Instant.now().plus(DRAIN_LIMIT);
    while (recorder.finished() < started) {
      if (Instant.now().isAfter(limit)) {
        throw new IOException((started - recorder.finished()) + " requests never ended");
      }
      Thread.sleep(10);
    }
  }

  /** Ledgerview's totals can be compared only once every shard has stopped writing. */
  private void awaitOtherShards(Instant begin) throws IOException, InterruptedException {
    if (plan.shard().count() > 1) {
      String done = "done/" + begin.toEpochMilli() + "/";
      marks.set(done + plan.shard().index());
      for (int shard = 0; ledgerview != null && shard < plan.shard().count(); shard++) {
        marks.await(done + shard, DRAIN_LIMIT);
      }
    }
  }

  private Totals mirroredTotals() throws IOException, SQLException, InterruptedException {
    return ledgerview == null
        ? new Totals()
        : ledgerview.totalsFrom(marks.set("latest"), plan.dataset().bucketPrefix());
  }

  private Result.Settings settings(Instant begin) {
    return new Result.Settings(
        plan.workload().toString(),
        plan.dataset().keys(),
        plan.reads(),
        plan.writes(),
        plan.seconds(),
        plan.seed(),
        begin.plusSeconds(plan.warmUpSeconds()).toEpochMilli(),
        plan.shard().count());
  }
}

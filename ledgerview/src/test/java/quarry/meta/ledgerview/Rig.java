package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import quarry.meta.follow.Source;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.audit.Cut;
import quarry.meta.ledgerview.audit.Export;
import quarry.meta.ledgerview.audit.Verifier;
import quarry.meta.ledgerview.audit.ViewExportFormat;
import quarry.meta.ledgerview.billing.PeriodUsage;
import quarry.meta.ledgerview.host.ViewStatus;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.Dialects;
import quarry.meta.ledgerview.sql.jdbc.Dialect;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.ObjectInventory;
import quarry.meta.ledgerview.view.PrefixUsage;
import quarry.meta.ledgerview.view.SizeHistogram;
import quarry.meta.ledgerview.view.View;

/**
 * A fake cluster and a real database, in simulated time. An SQL reader checks every view after each
 * step, and another does so all the while from a second thread.
 */
final class Rig implements AutoCloseable {
  static final List<View> VIEWS =
      List.of(new BucketUsage(), new PrefixUsage(2), new SizeHistogram(), new ObjectInventory());

  static final long STEP_MS = 50;
  private static final int MAX_STEPS = 3000;

  final Random random;
  final FakeCluster cluster;
  final String url;
  final SqlReader reader;

  /** Whether views may go back, as they do when the database is restored or edited. */
  boolean restored;

  private final Engine engine;
  private final List<MirrorProcess> processes = new ArrayList<>();
  private final FutureTask<Integer> concurrentReader = new FutureTask<>(this::readUntilStopped);
  private volatile boolean stopped;
  private long nowMs;

  Rig(Engine engine, Path folder) throws SQLException {
    this(engine, folder, 1);
  }

  Rig(Engine engine, Path folder, long seed) throws SQLException {
    this.engine = engine;
    random = new Random(seed);
    cluster = new FakeCluster("cluster-a", random);
    url = engine.create(folder);
    try (Database database = new Database(dialect())) {
      database.store(VIEWS.getFirst().table()).load(cluster.clusterId());
      database.store(VIEWS.getLast().table()).load(cluster.clusterId());
    }
    reader = new SqlReader(url, cluster);
    Thread.ofPlatform().name("sql-reader").start(concurrentReader);
  }

  Dialect dialect() {
    return Dialects.of(url);
  }

  MirrorProcess start() {
    return start(VIEWS);
  }

  MirrorProcess start(List<View> views) {
    return start(cluster, views);
  }

  MirrorProcess start(Source source, List<View> views) {
    MirrorProcess process = new MirrorProcess(url, source, views);
    processes.add(process);
    return process;
  }

  /** Starts a mirror on some objects, and lets it build every view. */
  MirrorProcess startBuilt() throws Exception {
    cluster.writeRandom(40);
    MirrorProcess process = start();
    settle(process);
    return process;
  }

  /** Polls each view of each process once, and returns the views' indexes. */
  Map<String, Long> step(MirrorProcess... running) throws SQLException {
    nowMs += STEP_MS;
    cluster.deliver();
    for (MirrorProcess process : running) {
      process.poll(nowMs);
    }
    return restored ? reader.check() : reader.checkAdvancing();
  }

  /** Takes steps with a write before each. */
  void traffic(int steps, MirrorProcess... running) throws SQLException {
    for (int i = 0; i < steps; i++) {
      cluster.writeRandom(1);
      step(running);
    }
  }

  void settle(MirrorProcess... running) throws Exception {
    until(() -> step(running));
  }

  /** Repeats a step until all the views are at the head, with no build or old rows left. */
  void until(Callable<Map<String, Long>> step) throws Exception {
    for (int i = 0; i < MAX_STEPS; i++) {
      Map<String, Long> indexes = step.call();
      if (indexes.size() >= VIEWS.size()
          && indexes.values().stream().allMatch(index -> index == cluster.head())
          && query("SELECT 1 FROM ledgerview_generations WHERE state <> 'published'").isEmpty()) {
        return;
      }
    }
    var failures = processes.getLast().failures.stream().map(Object::toString).distinct();
    fail("the views did not reach " + cluster.head() + ": " + failures.toList());
  }

  /** Steps until the meter is at the head. */
  void settlePeriods(MirrorProcess... running) throws Exception {
    for (int i = 0; i < MAX_STEPS; i++) {
      if (step(running).getOrDefault(PeriodUsage.VIEW, -1L) == cluster.head()) {
        return;
      }
    }
    fail("the meter did not reach " + cluster.head() + ": " + running[0].failures);
  }

  /** For a story that the model cannot follow, such as one whose time goes back. */
  void stopCheckingPeriods() throws Exception {
    stopConcurrentReader();
    reader.periods = null;
  }

  List<String> query(String sql) throws SQLException {
    List<String> rows = reader.query(sql);
    reader.endTransaction();
    return rows;
  }

  /** What {@code status} says of a view. */
  ViewStatus status(String view) {
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(dialect())) {
      ViewState state = Objects.requireNonNull(snapshot.states().get(view));
      return ViewStatus.of(view, state, state.readAtMs());
    }
  }

  /** Exports the views at the head of a cluster's log. */
  Export.Manifest export(FakeCluster from, ViewExportFormat format, Path out) throws IOException {
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(dialect())) {
      Cut cut = new Cut(snapshot, VIEWS, new SourceReader(from), from.head());
      return Export.write(cut, VIEWS, format, out);
    }
  }

  /** Verifies the views while traffic runs. */
  Verifier.Report verify(Consumer<Verifier.Difference> observer, Path scratch) throws Exception {
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(dialect())) {
      return new Verifier(VIEWS, new SourceReader(cluster), observer, _ -> {})
          .verify(snapshot, cluster.pin(() -> cluster.writeRandom(1)), scratch);
    }
  }

  /** Polls without reading the views, which may be wrong. */
  void pollUnchecked(int steps, MirrorProcess process) {
    pollEvery(STEP_MS, steps, process);
  }

  void pollEvery(long stepMs, int steps, MirrorProcess process) {
    for (int i = 0; i < steps; i++) {
      nowMs += stepMs;
      process.poll(nowMs);
    }
  }

  void requestRebuild(View view) {
    try (Database database = new Database(dialect())) {
      database.startBuild(view.table().name(), view.definition());
    }
  }

  /** Ends the second reader, and fails if it ever saw a wrong view. */
  void stopConcurrentReader() throws Exception {
    stopped = true;
    assertThat(concurrentReader.get()).isPositive();
  }

  private int readUntilStopped() throws SQLException, InterruptedException {
    try (SqlReader second = new SqlReader(url, cluster)) {
      int checks = 0;
      do {
        second.check();
        checks++;
        Thread.sleep(2);
      } while (!stopped);
      return checks;
    }
  }

  @Override
  public void close() throws Exception {
    try (reader) {
      processes.forEach(MirrorProcess::close);
      stopConcurrentReader();
    } finally {
      engine.drop(url);
    }
  }
}

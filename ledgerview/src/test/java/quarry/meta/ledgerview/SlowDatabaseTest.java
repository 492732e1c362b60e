package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Random;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.LogTail;
import quarry.meta.ledgerview.mirror.MirrorEvents;
import quarry.meta.ledgerview.mirror.Pacing;
import quarry.meta.ledgerview.mirror.PageSpool;
import quarry.meta.ledgerview.mirror.SharedChanges;
import quarry.meta.ledgerview.mirror.ViewMirror;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.mirror.ViewStore;
import quarry.meta.ledgerview.view.ObjectInventory;
import quarry.meta.ledgerview.view.View;

/**
 * A view whose every transaction takes simulated time, in which the log moves on and is trimmed.
 */
class SlowDatabaseTest implements MirrorEvents {
  private static final View VIEW = new ObjectInventory();
  private static final int KEYS = 100;
  private static final long ENTRY_GAP_MS = 100;
  private static final int LOG_ENTRIES = 10;

  private final FakeCluster cluster = new FakeCluster("cluster", new Random(1));
  private final MemoryViewStore store = new MemoryViewStore(VIEW.table());
  private Path scratch;
  private PageSpool spool;
  private SharedChanges changes;
  private LongConsumer hold;
  private LogTail tail;
  private long nowMs;
  private long loadMs;
  private long commitMs;
  private int builds;
  private Generation last = Generation.empty(0, "");

  @BeforeEach
  void fill(@TempDir Path folder) {
    scratch = folder;
    spool = new PageSpool(folder, PageSpool.MAX_BYTES);
    changes = new SharedChanges(cluster, spool);
    hold = changes.newHold();
    tail = new LogTail(new SourceReader(changes));
    pass(KEYS * ENTRY_GAP_MS);
  }

  @AfterEach
  void close() {
    spool.close();
  }

  /** The longer commit also outlasts the pages in memory. */
  @ParameterizedTest
  @ValueSource(longs = {3_000, 40_000})
  void theFirstBuildEndsThoughEachCommitOutlastsTheLog(long eachCommitMs) {
    commitMs = eachCommitMs;
    runFor(12 * commitMs, new Pacing(20, 1000, 30));
    commitMs = 0;
    runFor(10_000, new Pacing(20, 1000, 30));

    assertThat(builds).isEqualTo(1);
    assertLagIsUnder(1000);
  }

  @ParameterizedTest
  @CsvSource({"1700, 400", "0, 1500", "3000, 3000"})
  void itsOwnChecksAndCommitsLeaveAViewTimeToKeepUp(long eachLoadMs, long eachCommitMs) {
    Pacing pacing = new Pacing(20, 1000, 1000);
    runFor(2000, pacing);
    loadMs = eachLoadMs;
    commitMs = eachCommitMs;
    runFor(90_000, pacing);

    assertLagIsUnder(loadMs + 2 * commitMs + 1000);
  }

  @Test
  void slowCommitsMakeBatchesLarger() {
    Pacing pacing = new Pacing(20, 1000, 4, 32);
    runFor(2000, pacing);
    commitMs = 1000;
    runFor(90_000, pacing);

    assertLagIsUnder(3000);
  }

  private void assertLagIsUnder(long limitMs) {
    assertThat(last.published()).isTrue();
    assertThat((cluster.head() - last.index()) * ENTRY_GAP_MS).isLessThan(limitMs);
    assertThat(store.publishedRows().stream().map(r -> Replay.line(r.cells().toArray())).sorted())
        .isEqualTo(
            Replay.rows("objects", VIEW.definition(), cluster.objectsAt(last.index()).values()));
  }

  /** Starts a mirror, which goes on from the store. */
  private void runFor(long lengthMs, Pacing pacing) {
    ViewMirror mirror =
        new ViewMirror(
            VIEW,
            new SourceReader(changes),
            slowStore(),
            pacing,
            scratch,
            InstantSource.system(),
            this);
    for (long endMs = nowMs + lengthMs; nowMs < endMs; pass(1)) {
      mirror.poll(nowMs);
    }
  }

  private ViewStore slowStore() {
    return (ViewStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ViewStore.class},
            (_, method, arguments) -> {
              pass(method.getName().equals("commit") ? commitMs : loadMs);
              return method.invoke(store, arguments);
            });
  }

  /** What the cluster and the tail's thread do meanwhile. */
  private void pass(long lengthMs) {
    for (long endMs = nowMs + lengthMs; nowMs < endMs; ) {
      if (++nowMs % ENTRY_GAP_MS == 0) {
        cluster.write(FakeCluster.Op.put("k" + cluster.head() % KEYS, nowMs));
        cluster.regain(Math.max(0, cluster.head() - LOG_ENTRIES));
      }
      tail.poll(nowMs);
    }
  }

  @Override
  public void loaded(ViewState state) {
    hold.accept(state.neededAfterIndex());
  }

  @Override
  public void committed(Generation before, Generation after, int count, long oldestEntryMs) {
    last = after;
  }

  @Override
  public void buildStarted(String reason) {
    builds++;
  }
}

package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.Test;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.MirrorEvents;
import quarry.meta.ledgerview.mirror.ViewMirror;
import quarry.meta.ledgerview.view.BucketUsage;

class ViewLagTest implements MirrorEvents {
  private final FakeCluster cluster = new FakeCluster("cluster", new Random(1));
  private Generation committed = Generation.empty(0, "");
  private long wallMs = FakeCluster.START_MS - 600_000;

  @Test
  void aClockThatIsBehindTheLogsHidesNoLag() {
    ViewMirror mirror = mirrorInto(new MemoryViewStore(new BucketUsage().table()));
    cluster.writeRandom(1);
    pollFor(mirror, 100);
    assertThat(committed.index()).isEqualTo(cluster.head());

    cluster.writeRandom(2000);
    long writtenAtMs = wallMs;
    pollFor(mirror, 200);

    assertThat(committed.index()).isBetween(50L, cluster.head() - 1);
    assertThat(committed.freshness().currentAtMs()).isLessThan(writtenAtMs + 1_000);
  }

  @Test
  void norDoesItForAMirrorThatStartsBehind() {
    MemoryViewStore store = new MemoryViewStore(new BucketUsage().table(), () -> wallMs);
    cluster.entryGapMs = 1;
    cluster.writeRandom(1);
    pollFor(mirrorInto(store), 100);
    long stoppedAtMs = committed.freshness().committedAtMs();
    cluster.writeRandom(2000);
    wallMs += 300_000;

    pollFor(mirrorInto(store), 200);

    assertThat(committed.index()).isBetween(50L, cluster.head() - 1);
    assertThat(committed.freshness().currentAtMs()).isLessThan(stoppedAtMs + 3_000);
  }

  private ViewMirror mirrorInto(MemoryViewStore store) {
    return new ViewMirror(
        new BucketUsage(),
        new SourceReader(cluster),
        store,
        MirrorProcess.SMALL_BATCHES,
        MirrorProcess.SCRATCH,
        () -> Instant.ofEpochMilli(wallMs),
        this);
  }

  private void pollFor(ViewMirror mirror, int steps) {
    for (int step = 0; step < steps; step++) {
      wallMs += 50;
      mirror.poll(wallMs);
    }
  }

  @Override
  public void committed(Generation before, Generation after, int changes, long oldestEntryMs) {
    committed = after;
  }
}

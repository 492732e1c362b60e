package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.InstantSource;
import java.util.Random;
import org.junit.jupiter.api.Test;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.MirrorEvents;
import quarry.meta.ledgerview.mirror.PageSpool;
import quarry.meta.ledgerview.mirror.SharedChanges;
import quarry.meta.ledgerview.mirror.SharedScans;
import quarry.meta.ledgerview.mirror.ViewMirror;
import quarry.meta.ledgerview.view.View;

/** Two mirrors of one view under every fault at once, in many more orders than SQL has time for. */
class SeededMirrorTest {
  private static final int SEEDS = Integer.getInteger("ledgerview.seeds", 200);
  private static final int FAULTY_STEPS = 400;
  private static final int CALM_STEPS = 400;

  @Test
  void theViewAlwaysEqualsTheLogAtItsIndexAndEndsAtTheHead() {
    for (int seed = 0; seed < SEEDS; seed++) {
      new Run(seed).play();
    }
  }

  private static final class Run implements MirrorEvents {
    private final int seed;
    private final Random random;
    private final FakeCluster cluster;
    private final SharedScans shared;
    private final View view;
    private final MemoryViewStore store;
    private long index;
    private long nowMs;

    Run(int seed) {
      this.seed = seed;
      random = new Random(seed);
      cluster = new FakeCluster("cluster", random);
      shared =
          new SharedScans(
              new SharedChanges(cluster, new PageSpool(MirrorProcess.SCRATCH, PageSpool.MAX_BYTES)),
              () -> nowMs);
      view = Rig.VIEWS.get(seed % Rig.VIEWS.size());
      store = new MemoryViewStore(view.table());
    }

    void play() {
      cluster.delayed = true;
      cluster.maxLag = random.nextInt(20);
      cluster.failures = random.nextDouble(0.2);
      cluster.freshInstalls = random.nextDouble(0.1);
      ViewMirror[] mirrors = {start(), start()};
      int favoured = 0;
      for (int step = 0; step < FAULTY_STEPS; step++) {
        cluster.writeRandom(random.nextInt(2));
        switch (random.nextInt(120)) {
          case 0 -> cluster.compact();
          case 1 -> store.startBuild(view.definition());
          case 2, 3 -> mirrors[random.nextInt(2)] = start();
          case 4, 5 -> favoured = 1 - favoured;
          default -> poll(mirrors[random.nextInt(8) == 0 ? 1 - favoured : favoured]);
        }
      }
      cluster.maxLag = 0;
      cluster.failures = 0;
      cluster.freshInstalls = 0;
      for (int step = 0; step < CALM_STEPS; step++) {
        poll(mirrors[step % 2]);
      }
      assertThat(index).as("seed %d", seed).isEqualTo(cluster.head());
    }

    private void poll(ViewMirror mirror) {
      cluster.deliver();
      nowMs += random.nextInt(40);
      mirror.poll(nowMs);
    }

    private ViewMirror start() {
      SourceReader source = new SourceReader(random.nextBoolean() ? cluster : shared);
      return new ViewMirror(
          view,
          source,
          store,
          MirrorProcess.SMALL_BATCHES,
          MirrorProcess.SCRATCH,
          InstantSource.system(),
          this);
    }

    @Override
    public void committed(Generation before, Generation after, int changes, long oldestEntryMs) {
      if (!after.published()) {
        return;
      }
      assertThat(after.index()).as("seed %d", seed).isGreaterThanOrEqualTo(index);
      index = after.index();
      var objects = cluster.objectsAt(index).values();
      assertThat(store.publishedRows().stream().map(r -> Replay.line(r.cells().toArray())).sorted())
          .as("seed %d at index %d", seed, index)
          .isEqualTo(Replay.rows(view.table().name(), view.definition(), objects));
    }

    @Override
    public void failed(RuntimeException problem) {
      assertThat(problem).as("seed %d", seed).isInstanceOf(QuarryException.class);
    }
  }
}

package quarry.meta.listenerstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.protocol.FormatLevel;

/** A store with one worker, and runs of six times its buffers, as on the smallest listener. */
class LongMergesTest {
  private static final int STEPS = 2000;
  private static final StoreLimits LIMITS =
      new StoreLimits(160 << 10, 1 << 20, Integer.MAX_VALUE, 4, 0);

  private final RandomGenerator random = new SplittableRandom(0);

  @Test
  void aWorkerWithTimeToSpareNeverLetsTwoBuffersWait() {
    MemoryFolder folder = new MemoryFolder();
    RunStore.create(folder);
    try (RunStore store = RunStore.open(folder, new PagePool(1 << 20), LIMITS, random::nextLong)) {
      store.followFormatLevel(() -> FormatLevel.NEWEST);
      store.write(newRows(100_000));
      store.flush();
      int idleSteps = 0;
      for (int step = 0; step < STEPS; step++) {
        store.write(newRows(40));
        assertThat(store.backlog()).isLessThan(1);
        idleSteps += store.maintain() ? 0 : 1;
      }
      assertThat(idleSteps).isBetween(STEPS / 10, STEPS / 2);
    }
  }

  private List<Row> newRows(int count) {
    return Stream.generate(this::newRow).limit(count).toList();
  }

  private Row newRow() {
    byte[] value = new byte[24];
    random.nextBytes(value);
    return new Row(("t/" + random.nextLong()).getBytes(UTF_8), value, Prior.ABSENT);
  }
}

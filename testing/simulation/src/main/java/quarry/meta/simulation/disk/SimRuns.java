package quarry.meta.simulation.disk;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import quarry.meta.listenerstore.RangeWriter;
import quarry.meta.listenerstore.RunStore;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.state.StorePosition;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.simulation.world.Dice;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.WorkQueue;

/**
 * The listeners' store on simulated files, with limits so small that it always has a merge in hand.
 * Its steps take time, so a crash can fall between any two.
 */
final class SimRuns implements SimEngine {
  private final Drive drive;
  private final WorkQueue merger;
  private final RunStore store;
  private boolean busy;
  private boolean stopped;

  /** Opens the disk's runs. If it has none, they are first made from its other rows. */
  SimRuns(Drive drive, PagePool pool) {
    this.drive = drive;
    this.merger = drive.queue(0.5);
    Dice dice = drive.world().dice();
    StoreLimits limits =
        new StoreLimits(
            dice.scale(1 << 10, 1 << 15),
            (long) dice.between(2, 16) * PageFormat.SIZE,
            (int) dice.scale(4, 256),
            dice.between(1, 4),
            1 << 20);
    LongSupplier ids = dice.fork()::nextLong;
    DiskImage image = drive.disk().image();
    MemoryFolder folder = image.runs == null ? convert(image.state, limits, ids) : image.runs;
    image.runs = folder;
    this.store = RunStore.open(folder, pool, limits, ids);
    store.followFormatLevel(() -> FormatLevel.NEWEST);
  }

  @Override
  public OrderedStore store() {
    return store;
  }

  @Override
  public void afterApply(LongConsumer flushed) {
    if (!busy) {
      busy = true;
      merger.submit(() -> work(flushed));
    }
  }

  @Override
  public void requestFlush(LongConsumer flushed) {
    store.requestFlush();
    afterApply(flushed);
  }

  @Override
  public MemoryStore checkpoint() {
    List<Row> rows = new ArrayList<>();
    try (StoreView view = store.view()) {
      forEachRow(view, rows::add);
    }
    MemoryStore copy = new MemoryStore();
    copy.write(rows);
    return copy;
  }

  @Override
  public void stop() {
    stopped = true;
  }

  /** Often stops early, so that merges replace runs whose pages are still queued. */
  void preload() {
    int steps = drive.world().dice().between(1, 16);
    while (steps > 0 && store.preload()) {
      steps--;
    }
  }

  void stallMerges(long nanos) {
    merger.stall(nanos);
  }

  private void work(LongConsumer flushed) {
    busy = false;
    if (stopped) {
      return;
    }
    long written = store.usage().writtenBytes();
    boolean more = true;
    for (int steps = drive.world().dice().between(1, 8); more && steps > 0; steps--) {
      more = store.maintain();
    }
    if (store.usage().writtenBytes() > written) {
      drive.hit(Probe.RUN_WRITTEN);
    }
    if (more) {
      afterApply(flushed);
    }
    if (written > 0) {
      flushed.accept(StorePosition.decode(store.getFlushed(StorePosition.key())).index());
    }
  }

  private static MemoryFolder convert(MemoryStore rows, StoreLimits limits, LongSupplier ids) {
    MemoryFolder folder = new MemoryFolder();
    try (RangeWriter writer = RangeWriter.open(folder, 0, limits, ids)) {
      forEachRow(
          rows.view(),
          row -> {
            byte[] value = requireNonNull(row.value());
            writer.add(row.key(), row.key().length, value, value.length);
          });
      writer.finish();
    }
    RangeWriter.assemble(folder, 1);
    return folder;
  }

  private static void forEachRow(StoreView view, Consumer<Row> each) {
    try (StoreCursor cursor = view.cursor(new byte[0], new byte[] {-1})) {
      while (cursor.next()) {
        each.accept(
            new Row(cursor.copyKey(), Arrays.copyOf(cursor.valueBuffer(), cursor.valueLength())));
      }
    }
  }
}

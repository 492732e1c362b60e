package quarry.meta.listenerstore;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.FormatLevel;

/** Runs generated operations against the store and RocksDB, and compares every answer. */
class AgainstRocksDbTest {
  private record Held(StoreView ours, ReadOptions theirs, boolean lasting) {}

  @TempDir Path directory;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("store.seeds", 16));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAnswerIsTheSame(int seed) throws RocksDBException {
    run(seed, 1, /* areObjects= */ false);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAnswerIsTheSameWithSeveralWorkers(int seed) throws RocksDBException {
    run(seed, MaintenanceThreads.MAX_WORKERS, /* areObjects= */ false);
  }

  /** Merges take objects' records from page to page by columns, and other values whole. */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyAnswerIsTheSameForObjects(int seed) throws RocksDBException {
    run(seed, 1 + seed % 2, /* areObjects= */ true);
  }

  private void run(int seed, int workers, boolean areObjects) throws RocksDBException {
    try (Options options = new Options().setCreateIfMissing(true);
        RocksDB rocks = RocksDB.open(options, directory.toString());
        WriteOptions unlogged = new WriteOptions().setDisableWAL(true)) {
      new Trial(seed, rocks, unlogged, areObjects).run(seed % 4 * 100, workers);
    }
  }

  private static final class Trial {
    final RandomGenerator random;
    final RocksDB rocks;
    final WriteOptions unlogged;
    final Changes changes;
    final Supplier<List<Row>> batches;
    final Supplier<byte[]> anyKey;
    final StoreLimits limits;
    final PagePool pool;
    final TestLoop loop;
    final MemoryFolder folder = new MemoryFolder();
    final List<Held> held = new ArrayList<>();
    RunStore store;
    int level = FormatLevel.OLDEST_SERVED;

    Trial(int seed, RocksDB rocks, WriteOptions unlogged, boolean areObjects) {
      this.random = new SplittableRandom(seed);
      this.rocks = rocks;
      this.unlogged = unlogged;
      ObjectChanges objects = new ObjectChanges(random);
      changes = objects.changes;
      batches = areObjects ? objects::batch : changes::batch;
      anyKey = areObjects ? objects::anyKey : changes::key;
      limits = Changes.tinyLimits(random);
      pool = new PagePool(1 << random.nextInt(14, 24));
      loop = new TestLoop(pool, random);
      RunStore.create(folder);
      store = RunStore.open(folder, pool, limits, random::nextLong);
    }

    void run(int raisedAt, int workers) throws RocksDBException {
      for (int step = 0; step < 300; step++) {
        level = step == raisedAt ? FormatLevel.NEWEST : level;
        store.followFormatLevel(() -> level);
        store.setWorkers(workers);
        write(batches.get());
        for (int i = random.nextInt(random.nextBoolean() ? 3 : 200); i > 0; i--) {
          int worker = workers == 1 ? 0 : random.nextInt(workers);
          var _ = (worker == 0 && store.preload()) || store.maintain(worker);
        }
        open(random.nextInt(6) == 0);
        compare(held.getLast());
        compare(held.get(random.nextInt(held.size())));
        while (held.size() > 5) {
          close(held.remove(random.nextInt(10) == 0 ? 0 : random.nextInt(1, held.size())));
        }
        if (random.nextInt(100) == 0) {
          reopen();
        }
      }
      reopen();
      try (StoreView view = store.view()) {
        assertThat(Changes.text(view)).isEqualTo(Changes.text(changes.rows));
      }
      store.close();
      assertThat(folder.list())
          .containsExactlyInAnyOrderElementsOf(
              RunStore.describe(folder).stream().map(FileInfo::name).toList());
      assertThat(pool.usedBytes()).isZero();
    }

    void write(List<Row> batch) throws RocksDBException {
      store.write(batch);
      for (Row row : batch) {
        if (row.value() == null) {
          rocks.delete(unlogged, row.key());
        } else {
          rocks.put(unlogged, row.key(), row.value());
        }
      }
    }

    void open(boolean lasting) {
      StoreView view = lasting ? requireNonNull(store.lastingView()) : store.view();
      held.add(new Held(view, new ReadOptions().setSnapshot(rocks.getSnapshot()), lasting));
    }

    void close(Held view) {
      view.ours.close();
      rocks.releaseSnapshot(view.theirs.snapshot());
      view.theirs.close();
    }

    void reopen() {
      held.forEach(this::close);
      held.clear();
      store.close();
      store = RunStore.open(folder, pool, limits, random::nextLong);
    }

    void compare(Held view) throws RocksDBException {
      for (int i = 0; i < 4; i++) {
        byte[] key = anyKey.get();
        byte[] ours = this.<byte @Nullable []>read(view, rows -> rows.get(key));
        assertThat(ours).isEqualTo(rocks.get(view.theirs, key));
      }
      if (!view.lasting) {
        byte[][] keys = Stream.generate(anyKey).limit(random.nextInt(1, 12)).toArray(byte[][]::new);
        byte[] @Nullable [] values = loop.getAll(view.ours, keys);
        for (int i = 0; i < keys.length; i++) {
          assertThat(values[i]).isEqualTo(rocks.get(view.theirs, keys[i]));
        }
      }
      byte[] from = random.nextInt(10) == 0 ? new byte[0] : anyKey.get();
      byte[] to = random.nextBoolean() ? Changes.end() : anyKey.get();
      int limit = random.nextInt(1, 25);
      int depth = random.nextInt(8);
      List<String> theirs = listRocks(view.theirs, from, to, limit, depth);
      List<String> ours = read(view, rows -> list(rows, from, to, limit, depth));
      assertThat(ours).isEqualTo(theirs);
      if (!view.lasting) {
        assertThat(listInTurns(view.ours, from, to, limit, depth)).isEqualTo(theirs);
      }
    }

    <T extends @Nullable Object> T read(Held view, Function<StoreView, T> read) {
      return view.lasting || random.nextInt(4) == 0
          ? read.apply(view.ours)
          : loop.read(view.ours, read);
    }

    /** Skips the keys that share their first {@code depth} bytes, as a delimiter would. */
    static List<String> list(StoreView rows, byte[] from, byte[] to, int limit, int depth) {
      List<String> found = new ArrayList<>();
      try (StoreCursor cursor = rows.cursor(from, to)) {
        for (boolean more = cursor.next(); more && found.size() < limit; ) {
          found.add(Changes.text(cursor));
          byte[] target = skip(cursor.copyKey(), depth);
          more = target == null ? cursor.next() : cursor.seek(target);
        }
      }
      return found;
    }

    /** As a node lists: each entry that it has is kept, and a new cursor goes on after it. */
    List<String> listInTurns(StoreView view, byte[] from, byte[] to, int limit, int depth) {
      List<String> found = new ArrayList<>();
      byte[][] next = {from};
      return loop.read(
          view,
          rows -> {
            for (boolean more = true; more && found.size() < limit; ) {
              try (StoreCursor cursor = rows.cursor(next[0], to)) {
                more = cursor.next();
                if (more) {
                  found.add(Changes.text(cursor));
                  next[0] = after(cursor.copyKey(), depth);
                }
              }
            }
            return found;
          });
    }

    List<String> listRocks(ReadOptions view, byte[] from, byte[] to, int limit, int depth) {
      List<String> found = new ArrayList<>();
      try (RocksIterator rows = rocks.newIterator(view)) {
        rows.seek(from);
        while (rows.isValid() && Keys.isBelow(rows.key(), to) && found.size() < limit) {
          found.add(Changes.text(rows.key(), rows.value()));
          rows.seek(after(rows.key(), depth));
        }
      }
      return found;
    }

    static byte[] after(byte[] key, int depth) {
      return Objects.requireNonNullElse(skip(key, depth), Keys.after(key));
    }

    static byte @Nullable [] skip(byte[] key, int depth) {
      return depth < 3 || key.length < depth || key[0] == -1 ? null : Keys.afterPrefix(key, depth);
    }
  }
}

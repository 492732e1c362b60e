package quarry.meta.storage.rocks.gaps;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.namespace.store.StoreView;

class DeletedRangesTest {
  private static final byte[] VALUE = {1};
  private static final int DELETED = 50_000;

  @Test
  void oldAndNewViewsListWhatTheStoreHas() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      Rig rig = new Rig(1 + random.nextInt(4));
      List<Runnable> checks = new ArrayList<>();
      for (int step = 0; step < 150; step++) {
        rig.tellsPriors = random.nextInt(40) > 0;
        rig.nanosPerReading = random.nextInt(8) == 0 ? TimedCursor.SLOW_NANOS : 0;
        rig.nanos += random.nextInt(30) == 0 ? DeletedRanges.PERIOD_NANOS : 0;
        writeSome(rig, random);
        rig.countOnce(() -> writeSome(rig, random));
        StoreView stored = rig.store.view();
        StoreView jumping = step % 2 == 0 ? rig.ranges.view() : rig.pin();
        checks.add(() -> compare(stored, jumping, random));
        checks.getLast().run();
        checks.get(random.nextInt(checks.size())).run();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ascending", "descending", "random"})
  void aListedStoreJumpsOverNearlyAllOfAMassDelete(String order) {
    Rig rig = new Rig(16);
    rig.beListed();
    deleteMost(rig, order);

    assertThat(rig.deletesPassedByAList()).isLessThan(DELETED / 100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ascending", "descending", "random"})
  void theFirstListAfterAMassDeleteJumpsOverMostOfIt(String order) {
    Rig rig = new Rig(16);
    deleteMost(rig, order);
    rig.nanos += 2 * DeletedRanges.PERIOD_NANOS;
    rig.set(List.of(), true);
    // At most two samples pass before the delete is noticed.
    assertThat(rig.deletesPassedByAList()).isLessThan(2 * 4096);
  }

  @Test
  void aPinsListsJumpAndItsScansDoNot() {
    Rig rig = new Rig(16);
    rig.beListed();
    deleteMost(rig, "random");
    StoreView pin = rig.pin();
    rig.set(List.of(DELETED + 200), true);
    assertThat(rig.deletesPassedBy(pin::listingCursor)).isLessThan(DELETED / 100);
    assertThat(rig.deletesPassedBy(pin::cursor)).isEqualTo(DELETED);
  }

  @Test
  void keysThatArriveInAnOldCellAreCountedAnew() {
    Rig rig = new Rig(16);
    rig.beListed();
    // These deletes leave one cell that reaches from key 0 to the end.
    List<Integer> early = IntStream.range(0, 64).boxed().toList().reversed();
    rig.set(early, true);
    rig.set(early, false);
    rig.countOnce(() -> {});
    deleteMost(rig, "random");

    assertThat(rig.deletesPassedByAList()).isLessThan(DELETED / 100);
  }

  @Test
  void aStoreThatNobodyListedCountsAfterItsFirstSlowList() {
    Rig rig = slowlyListedOnce();
    rig.countOnce(() -> {});

    assertThat(rig.deletesPassedByAList()).isZero();
  }

  @Test
  void aCountThatFailsHidesNothing() {
    Rig rig = slowlyListedOnce();
    rig.countOnce(
        () -> {
          throw new StoreException("unreadable", false, new IllegalStateException());
        });

    assertThat(rig.deletesPassedByAList()).isEqualTo(DELETED);
  }

  private static Rig slowlyListedOnce() {
    Rig rig = new Rig(16);
    deleteMost(rig, "random");
    rig.nanos += DeletedRanges.AFTER_MASS_DELETE_NANOS;
    rig.set(List.of(), true);
    rig.counts.forEach(Runnable::run);
    rig.counts.clear();
    rig.nanosPerReading = TimedCursor.SLOW_NANOS;
    assertThat(rig.deletesPassedByAList()).isEqualTo(DELETED);
    return rig;
  }

  private static void writeSome(Rig rig, Random random) {
    int first = random.nextInt(300);
    int end = first + 1 + random.nextInt(100);
    rig.set(random.ints(random.nextInt(150), first, end).boxed().toList(), random.nextInt(5) < 2);
  }

  private static void deleteMost(Rig rig, String order) {
    rig.set(IntStream.range(0, DELETED + 100).boxed().toList(), true);
    List<Integer> keys = new ArrayList<>(IntStream.range(0, DELETED).boxed().toList());
    switch (order) {
      case "descending" -> Collections.reverse(keys);
      case "random" -> Collections.shuffle(keys, new Random(1));
      default -> {}
    }
    for (int i = 0; i < DELETED; i += 50) {
      List<Integer> batch = keys.subList(i, i + 50);
      rig.countOnce(() -> rig.set(batch, false));
    }
  }

  private static void compare(StoreView expected, StoreView actual, Random random) {
    int from = random.nextInt(400);
    byte[] to = key(from + 1 + random.nextInt(400));
    try (StoreCursor model = expected.cursor(key(from), to);
        StoreCursor cursor = actual.listingCursor(key(from), to)) {
      for (int at = from; ; at = number(model.copyKey()) + 1) {
        byte[] target = key(at + random.nextInt(20));
        boolean seek = random.nextInt(4) == 0;
        boolean more = seek ? model.seek(target) : model.next();
        assertThat(seek ? cursor.seek(target) : cursor.next()).isEqualTo(more);
        if (!more) {
          return;
        }
        assertThat(number(cursor.copyKey())).isEqualTo(number(model.copyKey()));
      }
    }
  }

  private static byte[] key(int number) {
    return Keys.numbered(Keys.OBJECT, number);
  }

  private static int number(byte[] key) {
    return key.length == 1 ? Integer.MAX_VALUE : (int) ByteBuffer.wrap(key).getLong(1);
  }

  /** A store, its clock and its counting thread. */
  private static final class Rig {
    final MemoryStore store = new MemoryStore();
    final Queue<Runnable> counts = new ArrayDeque<>();
    final Queue<Runnable> atNextCursor = new ArrayDeque<>();
    final TreeSet<Integer> present = new TreeSet<>();
    final DeletedRanges ranges;
    boolean tellsPriors = true;
    long nanos;
    long nanosPerReading;
    int deletesPassed;

    Rig(int cellRows) {
      ranges =
          new DeletedRanges(
              store::write, Wading::new, counts::add, () -> nanos += nanosPerReading, cellRows);
    }

    void set(List<Integer> numbers, boolean exists) {
      List<Row> rows = new ArrayList<>();
      for (int number : numbers) {
        boolean existed = exists ? !present.add(number) : present.remove(number);
        Row.Prior prior = existed ? Row.Prior.PRESENT : Row.Prior.ABSENT;
        rows.add(
            new Row(key(number), exists ? VALUE : null, tellsPriors ? prior : Row.Prior.UNKNOWN));
      }
      ranges.write(rows);
    }

    /** Runs the action after a count has taken its view, or by itself if no count is wanted. */
    void countOnce(Runnable action) {
      atNextCursor.add(action);
      runFirst(counts);
      runFirst(atNextCursor);
    }

    void beListed() {
      for (int i = 0; i < DeletedRanges.MIN_CURSORS_PER_PERIOD; i++) {
        ranges.view().cursor(key(0), key(1)).close();
      }
    }

    StoreView pin() {
      return Objects.requireNonNull(ranges.lastingView(Wading::new));
    }

    int deletesPassedByAList() {
      return deletesPassedBy(ranges.view()::cursor);
    }

    int deletesPassedBy(BiFunction<byte[], byte[], StoreCursor> open) {
      deletesPassed = 0;
      try (StoreCursor cursor = open.apply(key(0), key(1 << 30))) {
        assertThat(cursor.next()).isTrue();
        assertThat(cursor.copyKey()).isEqualTo(key(DELETED));
      }
      return deletesPassed;
    }

    private static void runFirst(Queue<Runnable> tasks) {
      if (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }

    /** Counts the deleted keys in the ranges that cursors are opened on. */
    private final class Wading implements StoreView {
      private final StoreView rows = store.view();

      @Override
      public byte @Nullable [] get(byte[] key) {
        return rows.get(key);
      }

      @Override
      public StoreCursor cursor(byte[] from, byte[] to) {
        runFirst(atNextCursor);
        deletesPassed += Math.min(number(to), DELETED) - Math.min(number(from), DELETED);
        return rows.cursor(from, to);
      }

      @Override
      public void close() {}
    }
  }
}

package quarry.meta.namespace.gaps;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.store.Cursor;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreView;

class CensusTest {
  private static final byte[] VALUE = {1};

  @Property(tries = 200)
  void oldAndNewViewsListWhatTheStoreHas(@ForAll long seed) {
    Random random = new Random(seed);
    Rig rig = new Rig(1 + random.nextInt(4));
    List<Runnable> checks = new ArrayList<>();
    for (int step = 0; step < 150; step++) {
      boolean present = random.nextInt(5) < 2;
      int first = random.nextInt(300);
      int spread = 1 + random.nextInt(100);
      rig.set(random.ints(random.nextInt(150), first, first + spread).boxed().toList(), present);
      if (random.nextBoolean()) {
        rig.work();
      }
      StoreView stored = rig.store.view();
      StoreView jumping = rig.census.gaps().over(stored, rig.index);
      checks.add(() -> compare(stored, jumping, random));
      checks.getLast().run();
      checks.get(random.nextInt(checks.size())).run();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ascending", "descending", "random"})
  void aListJumpsOverNearlyAllOfAMassDelete(String order) {
    deleteMostAndList(new Rig(16), order);
  }

  @Test
  void keysThatArriveInAnOldCellAreCountedAnew() {
    Rig rig = new Rig(16);
    // These deletes leave one cell that reaches from key 0 to the end.
    rig.set(IntStream.range(0, 64).map(i -> 63 - i).boxed().toList(), true);
    rig.set(IntStream.range(0, 64).map(i -> 63 - i).boxed().toList(), false);
    rig.work();
    rig.work();

    deleteMostAndList(rig, "random");
  }

  private static void deleteMostAndList(Rig rig, String order) {
    int deleted = 50_000;
    rig.set(IntStream.range(0, deleted + 100).boxed().toList(), true);
    List<Integer> keys = new ArrayList<>(IntStream.range(0, deleted).boxed().toList());
    switch (order) {
      case "descending" -> Collections.reverse(keys);
      case "random" -> Collections.shuffle(keys, new Random(1));
      default -> {}
    }
    for (int i = 0; i < deleted; i += 50) {
      rig.set(keys.subList(i, i + 50), false);
      rig.work();
    }

    Wading wading = new Wading(rig.store.view(), deleted);
    try (Cursor cursor = rig.census.gaps().over(wading, rig.index).cursor(key(0), key(1 << 30))) {
      assertThat(cursor.next()).isTrue();
      assertThat(cursor.copyKey()).isEqualTo(key(deleted));
    }
    assertThat(wading.deletesPassed).isLessThan(deleted / 100);
  }

  private static void compare(StoreView expected, StoreView actual, Random random) {
    int from = random.nextInt(400);
    byte[] to = key(from + 1 + random.nextInt(400));
    try (Cursor model = expected.cursor(key(from), to);
        Cursor cursor = actual.cursor(key(from), to)) {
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

  /** A store and its census. Changes arrive between each count and its use. */
  private static final class Rig {
    final MemoryStore store = new MemoryStore();
    final Census census;
    final TreeSet<Integer> present = new TreeSet<>();
    long index;

    Rig(int cellRows) {
      census = new Census(cellRows);
    }

    void set(List<Integer> numbers, boolean exists) {
      List<Effect> effects = new ArrayList<>();
      for (int number : numbers) {
        boolean existed = exists ? !present.add(number) : present.remove(number);
        effects.add(
            new Effect(new RowKey(key(number)), existed ? VALUE : null, exists ? VALUE : null));
      }
      store.write(effects.stream().map(e -> new Row(e.key().bytes(), e.after())).toList());
      census.apply(effects, ++index);
    }

    void work() {
      census.finish(index);
      Stretch stretch = census.begin();
      if (stretch != null) {
        stretch.count(census.gaps().over(store.view(), index));
      }
    }
  }

  /** Counts the deleted keys, numbered from 0, in the ranges that cursors are opened on. */
  private static final class Wading implements StoreView {
    private final StoreView rows;
    private final int deleted;
    int deletesPassed;

    Wading(StoreView rows, int deleted) {
      this.rows = rows;
      this.deleted = deleted;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return rows.get(key);
    }

    @Override
    public Cursor cursor(byte[] from, byte[] to) {
      deletesPassed += Math.min(number(to), deleted) - Math.min(number(from), deleted);
      return rows.cursor(from, to);
    }

    @Override
    public void close() {}
  }
}

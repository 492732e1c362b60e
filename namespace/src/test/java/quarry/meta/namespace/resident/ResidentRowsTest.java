package quarry.meta.namespace.resident;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.store.Cursor;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreView;

class ResidentRowsTest {
  private static final byte[] START = Keys.first(Keys.OBJECT);
  private static final byte[] END = Keys.end(Keys.OBJECT);

  private final MemoryStore store = new MemoryStore();

  /** Both the tree and the stored rows at one moment. */
  private record Moment(ResidentView resident, StoreView stored) {}

  @Property(tries = 30)
  void everyGenerationAgreesWithTheStoreAsTheTreeGrowsAndShrinks(@ForAll long seed) {
    Random random = new Random(seed);
    MemoryStore model = new MemoryStore();
    ResidentRows resident = new ResidentRows(1 << 28, 0, _ -> List.of());
    int padding = random.nextInt(3) * 500;
    apply(model, resident, puts(random, padding, 2500));
    List<Moment> moments = new ArrayList<>();
    for (int round = 0; round < 60; round++) {
      boolean shrinking = round % 30 > 18;
      List<Row> rows = new ArrayList<>(deleteRun(model, random, padding, shrinking ? 5000 : 30));
      rows.addAll(puts(random, padding, shrinking ? 0 : 1 << random.nextInt(9)));
      ResidentRows.Step step = requireNonNull(resident.begin(0));
      step.read(model.view());
      apply(model, resident, rows);
      resident.finish(step, 0);
      ResidentView view = resident.view();
      if (view != null) {
        moments.add(new Moment(view, model.view()));
        compare(moments.getLast(), random, padding);
        compare(moments.get(random.nextInt(moments.size())), random, padding);
      }
    }
    resident.close();
    compare(moments.getLast(), random, padding);
  }

  /** A step that has begun, and the stored rows at that moment. */
  private record Begun(ResidentRows.Step step, StoreView stored) {}

  @Property(tries = 20)
  void aTreeThatIsFilledInAnyOrderBesideWritesAlwaysAgreesWithTheStore(@ForAll long seed) {
    Random random = new Random(seed);
    MemoryStore model = new MemoryStore();
    int ranges = 2 + random.nextInt(6);
    ResidentRows resident = new ResidentRows(1 << 28, 0, _ -> model.splits(ranges));
    int padding = random.nextInt(2) * 300;
    apply(model, resident, puts(random, padding, 15_000));
    List<Begun> begun = new ArrayList<>();
    List<Moment> moments = new ArrayList<>();
    do {
      while (begun.size() < 3) {
        begun.add(new Begun(requireNonNull(resident.begin(0)), model.view()));
      }
      apply(model, resident, deleteRun(model, random, padding, 200));
      apply(model, resident, puts(random, padding, 1 << random.nextInt(9)));
      Begun any = begun.remove(random.nextInt(begun.size()));
      any.step.read(any.stored);
      resident.finish(any.step, 0);
      moments.add(new Moment(requireNonNull(resident.view()), model.view()));
      compare(moments.getLast(), random, padding);
      compare(moments.get(random.nextInt(moments.size())), random, padding);
    } while (!moments.getLast().resident.isWhole());

    StoreView whole = moments.getLast().resident.over(model.view(), Integer.MAX_VALUE);
    assertThat(walk(whole, START, END, null)).isEqualTo(walk(model.view(), START, END, null));
    resident.close();
  }

  @Test
  void thePartThatHasBeenCopiedNeedsNoStore() {
    ResidentRows resident = new ResidentRows(1 << 24, 0, _ -> List.of(number(3000)));
    apply(store, resident, numbered(0, 5000, new byte[50]));
    for (ResidentRows.Step step : Arrays.asList(resident.begin(5000), resident.begin(5000))) {
      requireNonNull(step).read(store.view());
      resident.finish(step, 5000);
    }

    ResidentView view = requireNonNull(resident.view());
    StoreView alone = view.over(new MemoryStore().view(), 9999);

    assertThat(view.isWhole()).isFalse();
    assertThat(walk(alone, START, END, null)).hasSize(1000);
    assertThat(walk(alone, number(3000), END, null)).hasSize(1000);
    assertThat(walk(view.over(store.view(), 9999), START, END, null)).hasSize(5000);
    resident.close();
  }

  @Test
  void aStepThatOutlivesItsTreeAddsNothingToTheNext() {
    ResidentRows resident = new ResidentRows(1 << 24, 0, store::splits);
    apply(store, resident, numbered(0, 10, new byte[50]));
    ResidentRows.Step late = requireNonNull(resident.begin(10));
    late.read(store.view());
    resident.close();
    apply(store, resident, numbered(0, 10, null));
    buildFully(resident, 0);

    assertThat(resident.finish(late, 0)).isFalse();
    assertThat(walk(requireNonNull(resident.view()).over(store.view(), 9), START, END, null))
        .isEmpty();
    resident.close();
  }

  @Test
  void aCurrentTreeNeedsNoStore() {
    ResidentRows resident = new ResidentRows(1 << 24, 0, store::splits);
    apply(store, resident, numbered(0, 5000, new byte[50]));
    buildFully(resident, 5000);
    apply(store, resident, numbered(4000, 9000, new byte[70]));

    StoreView alone = requireNonNull(resident.view()).over(new MemoryStore().view(), 9999);

    assertThat(walk(alone, START, END, null))
        .hasSize(9000)
        .isEqualTo(walk(store.view(), START, END, null));
    resident.close();
  }

  @Test
  void deletedRowsMakeRoomAndTooManyRowsEndTheTreeUntilTheyAreGone() {
    ResidentRows resident = new ResidentRows(4 << 20, 0, store::splits);
    buildFully(resident, 0);
    for (int from = 0; from < 50_000; from += 1000) {
      apply(store, resident, numbered(from, from + 1000, new byte[500]));
      apply(store, resident, numbered(from, from + 1000, null));
      assertThat(resident.view()).isNotNull();
    }

    apply(store, resident, numbered(0, 10_000, new byte[500]));
    buildFully(resident, 10_000);
    assertThat(resident.view()).isNull();

    apply(store, resident, numbered(1000, 10_000, null));
    buildFully(resident, 1000);
    assertThat(resident.view()).isNotNull();
    resident.close();
  }

  private void buildFully(ResidentRows resident, long objects) {
    for (int steps = 0; steps < 100; steps++) {
      ResidentRows.Step step = resident.begin(objects);
      if (step != null) {
        step.read(store.view());
        resident.finish(step, objects);
      }
    }
  }

  private static void apply(MemoryStore model, ResidentRows resident, List<Row> rows) {
    model.write(rows);
    resident.apply(
        rows.stream().map(row -> new Effect(new RowKey(row.key()), null, row.value())).toList(), 0);
  }

  private static void compare(Moment moment, Random random, int padding) {
    StoreView rows = moment.resident.over(moment.stored, 1 << random.nextInt(12));
    for (int i = 0; i < 5; i++) {
      byte[] from = key(random, padding);
      byte[] to = key(random, padding);
      long seed = random.nextLong();
      assertThat(rows.get(from)).isEqualTo(moment.stored.get(from));
      assertThat(walk(rows, from, to, new Random(seed)))
          .isEqualTo(walk(moment.stored, from, to, new Random(seed)));
    }
  }

  /** Returns a hash of each row visited, and checks that a lookup finds it too. */
  private static List<Integer> walk(
      StoreView view, byte[] from, byte[] to, @Nullable Random skips) {
    List<Integer> seen = new ArrayList<>();
    try (Cursor cursor = view.cursor(from, to)) {
      boolean more = cursor.next();
      while (more) {
        byte[] key = cursor.copyKey();
        byte[] value = Arrays.copyOf(cursor.valueBuffer(), cursor.valueLength());
        assertThat(Arrays.equals(view.get(key), value)).isTrue();
        seen.add(31 * Arrays.hashCode(key) + Arrays.hashCode(value));
        more =
            (skips != null && skips.nextInt(8) == 0)
                ? cursor.seek(Keys.afterPrefix(key, Math.max(1, key.length - skips.nextInt(4))))
                : cursor.next();
      }
    }
    return seen;
  }

  private static List<Row> puts(Random random, int padding, int count) {
    List<Row> rows = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      byte[] value = new byte[1 + random.nextInt(random.nextInt(300) == 0 ? 1500 : 100)];
      random.nextBytes(value);
      rows.add(new Row(key(random, padding), value));
    }
    return rows;
  }

  private static List<Row> deleteRun(MemoryStore model, Random random, int padding, int most) {
    List<Row> rows = new ArrayList<>();
    try (Cursor cursor =
        model.view().cursor(random.nextInt(4) == 0 ? START : key(random, padding), END)) {
      for (int left = random.nextInt(most); left > 0 && cursor.next(); left--) {
        rows.add(new Row(cursor.copyKey(), null));
      }
    }
    return rows;
  }

  /** Padding in the middle makes for long separators, few children per branch, and a deep tree. */
  private static byte[] key(Random random, int padding) {
    ByteWriter key =
        new ByteWriter(16).u8(Keys.OBJECT).u8(random.nextInt(20) * 13).raw(new byte[padding]);
    random.ints(random.nextInt(7), 0, 4).forEach(digit -> key.u8(digit * 85));
    return key.toArray();
  }

  private static List<Row> numbered(int from, int to, byte @Nullable [] value) {
    return IntStream.range(from, to).mapToObj(i -> new Row(number(i), value)).toList();
  }

  private static byte[] number(int number) {
    return Keys.numbered(Keys.OBJECT, number);
  }
}

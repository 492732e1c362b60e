package quarry.meta.namespace.resident;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.store.Cursor;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreView;

class TreeTest {
  private static final StoreView NO_ROWS = new MemoryStore().view();

  private record Moment(ResidentView tree, StoreView stored) {}

  @Property(tries = 25)
  void scatteredEditsLeaveEveryRowInMemory(@ForAll long seed) throws Pages.FullException {
    Random random = new Random(seed);
    Pages pages = new Pages(1 << 26);
    Tree tree = new Tree(pages);
    MemoryStore model = new MemoryStore();
    for (int round = 0; round < 400; round++) {
      List<Row> rows = changes(random, round % 200 < 120 ? 30 : 90);
      model.write(rows);
      tree.update(rows);

      byte[][] keys = IntStream.range(0, 16).mapToObj(_ -> key(random)).toArray(byte[][]::new);
      int[] leaves = tree.view().locate(keys);
      for (int i = 0; i < keys.length; i++) {
        assertThat(tree.view().get(leaves[i], keys[i], NO_ROWS))
            .isEqualTo(model.view().get(keys[i]));
      }
      if (round % 20 == 19) {
        byte[] from = {0};
        assertThat(rowsFrom(tree.view().over(NO_ROWS, Integer.MAX_VALUE), from, Integer.MAX_VALUE))
            .isEqualTo(rowsFrom(model.view(), from, Integer.MAX_VALUE));
      }
    }
    pages.close();
  }

  @Test
  void aReaderNeverSeesAPageThatIsBeingChangedOrFreed() throws Pages.FullException {
    Pages pages = new Pages(1 << 26);
    Tree tree = new Tree(pages);
    MemoryStore model = new MemoryStore();
    AtomicReference<Moment> newest = new AtomicReference<>(new Moment(tree.view(), model.view()));
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              Random random = new Random(1);
              try {
                for (int round = 0; round < 6000; round++) {
                  List<Row> rows = changes(random, round % 600 < 300 ? 30 : 98);
                  model.write(rows);
                  tree.update(rows);
                  newest.set(new Moment(tree.view(), model.view()));
                }
              } catch (Pages.FullException e) {
                throw new AssertionError(e);
              } finally {
                pages.close();
              }
            },
            Thread.ofPlatform()::start);

    Random random = new Random(2);
    do {
      Moment moment = newest.get();
      StoreView rows = moment.tree.over(moment.stored, Integer.MAX_VALUE);
      byte[] key = key(random);
      assertThat(rows.get(key)).isEqualTo(moment.stored.get(key));
      assertThat(rowsFrom(rows, key, 3)).isEqualTo(rowsFrom(moment.stored, key, 3));
    } while (!writer.isDone());
    writer.join();
  }

  @Test
  void pagesEndBetweenDirectoriesSoThatTheTreeStaysLow() throws Pages.FullException {
    List<Row> rows = new ArrayList<>();
    for (int i = 0; i < 8000; i++) {
      String key = "%05d/%s/%d".formatted(i / 4, "x".repeat(200), i % 4);
      rows.add(new Row(key.getBytes(UTF_8), new byte[30]));
    }
    Pages pages = new Pages(1 << 26);
    Tree tree = new Tree(pages);
    tree.update(rows);

    // Parting keys from within directories would leave nine children to a branch, and a height of
    // 3.
    assertThat(tree.view().height).isEqualTo(2);
    pages.close();
  }

  private static List<Row> changes(Random random, int deletePercent) {
    TreeMap<byte[], Row> rows = new TreeMap<>(Arrays::compareUnsigned);
    for (int i = random.nextInt(40); i >= 0; i--) {
      byte[] key = key(random);
      byte[] value = new byte[1 + random.nextInt(90)];
      random.nextBytes(value);
      rows.put(key, new Row(key, random.nextInt(100) < deletePercent ? null : value));
    }
    return new ArrayList<>(rows.values());
  }

  /** Many are prefixes of others, or part from them after a run that spans several words. */
  private static byte[] key(Random random) {
    byte[] key = new byte[1 + 11 * random.nextInt(6)];
    for (int i = 0; i < key.length; i += 11) {
      key[i] = (byte) (random.nextInt(4) * 85);
    }
    return key;
  }

  private static List<String> rowsFrom(StoreView view, byte[] from, int most) {
    List<String> rows = new ArrayList<>();
    try (Cursor cursor = view.cursor(from, new byte[] {-1, -1})) {
      while (rows.size() < most && cursor.next()) {
        byte[] value = Arrays.copyOf(cursor.valueBuffer(), cursor.valueLength());
        rows.add(Arrays.toString(cursor.copyKey()) + Arrays.toString(value));
      }
    }
    return rows;
  }
}

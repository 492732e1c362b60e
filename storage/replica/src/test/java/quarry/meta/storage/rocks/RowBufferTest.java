package quarry.meta.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.buffer.Chunks;

class RowBufferTest {
  private static final byte[] LOWEST = {};
  private static final byte[] HIGHEST = {-1, -1};

  private final Random random = new Random(1);
  private final Chunks chunks = new Chunks(0);
  private final NavigableMap<byte[], Row> model = new TreeMap<>(Arrays::compareUnsigned);

  @Test
  void everySnapshotKeepsItsRowsInOrderWhileTheBufferGrows() {
    RowBuffer buffer = new RowBuffer(chunks);
    List<Map.Entry<RowBuffer.Snapshot, NavigableMap<byte[], Row>>> taken = new ArrayList<>();
    // Some steps are merged into the order, and the longest is more than a cursor will sort.
    for (int rows : new int[] {0, 1, 7, 300, 5, 9000, 40, 50_000, 3}) {
      add(buffer, rows);
      taken.add(Map.entry(buffer.snapshot(), new TreeMap<>(model)));
      check(taken.getLast().getKey(), model);
    }
    assertThat(text(buffer.snapshot().all(), LOWEST, HIGHEST)).isEqualTo(text(model));
    taken.forEach(old -> check(old.getKey(), old.getValue()));
  }

  @Test
  void memoryIsReusedOnlyAfterTheLastSnapshotIsClosed() {
    RowBuffer first = new RowBuffer(chunks);
    add(first, 500);
    NavigableMap<byte[], Row> firstModel = new TreeMap<>(model);
    try (RowBuffer.Snapshot held = first.snapshot()) {
      first.release();
      add(new RowBuffer(chunks), 500);
      check(held, firstModel);
    }
    model.clear();
    RowBuffer onUsedMemory = new RowBuffer(chunks);
    add(onUsedMemory, 500);
    check(onUsedMemory.snapshot(), model);
  }

  @Test
  void aSnapshotIsUnmovedByOverwritesOnAnotherThread() {
    RowBuffer buffer = new RowBuffer(chunks);
    add(buffer, 50);
    List<Row> before = List.copyOf(model.values());
    List<String> expected = text(model);
    RowBuffer.Snapshot old = buffer.snapshot();
    AtomicBoolean writing = new AtomicBoolean(true);
    CompletableFuture<?> reader =
        CompletableFuture.runAsync(
            () -> {
              do {
                assertThat(text(old.all(), LOWEST, HIGHEST)).isEqualTo(expected);
              } while (writing.get());
            });
    for (int round = 0; round < 2000; round++) {
      buffer.add(before.stream().map(row -> new Row(row.key(), randomKey())).toList());
    }
    writing.set(false);
    reader.join();
  }

  private void add(RowBuffer buffer, int count) {
    List<Row> rows =
        Stream.generate(() -> new Row(randomKey(), randomValue())).limit(count).toList();
    buffer.add(rows);
    rows.forEach(row -> model.put(row.key(), row));
  }

  private void check(RowBuffer.Snapshot actual, NavigableMap<byte[], Row> expected) {
    for (int i = 0; i < 200; i++) {
      byte[] key = randomKey();
      assertThat(text(actual.get(key, RowKey.hash(key, key.length))))
          .isEqualTo(text(expected.get(key)));
    }
    for (int i = 0; i < 3; i++) {
      byte[] from = randomKey();
      byte[] to = Keys.max(from, randomKey());
      assertThat(text(actual.range(from, to), from, to)).isEqualTo(text(expected.subMap(from, to)));
    }
  }

  /** Many are prefixes of others, end in zeros, or share a long stretch. */
  private byte[] randomKey() {
    int stretch = random.nextInt(3) * 20;
    byte[] key = new byte[1 + stretch + random.nextInt(10)];
    for (int i = 1 + stretch; i < key.length; i++) {
      key[i] = (byte) (random.nextInt(4) * 85);
    }
    key[0] = (byte) (random.nextInt(3) * 100);
    return key;
  }

  /** Now and then longer than a chunk. */
  private byte @Nullable [] randomValue() {
    byte[] value = new byte[random.nextInt(random.nextInt(2000) == 0 ? 500_000 : 30)];
    random.nextBytes(value);
    return random.nextInt(4) == 0 ? null : value;
  }

  private static List<String> text(SortedRows rows, byte[] from, byte[] to) {
    List<String> found = new ArrayList<>();
    for (int i = rows.ceiling(from); i < rows.size() && rows.isBelow(i, to); i++) {
      Stream.ofNullable(rows.get(i)).forEach(row -> found.add(text(row)));
    }
    return found;
  }

  private static List<String> text(Map<byte[], Row> rows) {
    return rows.values().stream().map(RowBufferTest::text).toList();
  }

  private static String text(@Nullable Row row) {
    return row == null ? "none" : Arrays.hashCode(row.key()) + "=" + Arrays.hashCode(row.value());
  }
}

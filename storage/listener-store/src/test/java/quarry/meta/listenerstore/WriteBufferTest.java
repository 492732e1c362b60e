package quarry.meta.listenerstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.listenerstore.buffer.WriteBuffer;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.read.ReadAhead;
import quarry.meta.listenerstore.read.WaitingPages;
import quarry.meta.listenerstore.run.Entries;
import quarry.meta.listenerstore.run.Layer;
import quarry.meta.listenerstore.run.RunPages;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.namespace.store.buffer.Chunks;

class WriteBufferTest {
  private static final RunPages NO_PAGES =
      new WaitingPages(new PagePool(0), ReadAhead.forOneWalk(new PagePool(0), StoreLimits.DEFAULT));

  /** Keys of two or three letters are often each other's prefixes, and fill four levels. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 256})
  void everySnapshotOrdersAndWeighsItsOwnKeys(int letters) {
    RandomGenerator random = new SplittableRandom(letters);
    Changes changes = new Changes(random);
    WriteBuffer buffer = new WriteBuffer(new Chunks(0), 1 << 20, 0);
    Map<WriteBuffer.Snapshot, NavigableMap<byte[], byte[]>> snapshots = new HashMap<>();
    for (int step = 0; step < 2000; step++) {
      List<Row> rows = new ArrayList<>();
      for (int i = random.nextInt(1, 80); i > 0; i--) {
        byte[] key = key(letters, random);
        byte[] value = random.nextInt(3) == 0 ? null : key(256, random);
        byte[] old = value == null ? changes.rows.remove(key) : changes.rows.put(key, value);
        rows.add(new Row(key, value, old == null ? Prior.ABSENT : Prior.PRESENT));
      }
      buffer.add(rows);
      if (step % 666 == 0) {
        snapshots.put(buffer.snapshot(), new TreeMap<>(changes.rows));
      }
    }
    List<byte[]> targets = Stream.generate(() -> key(letters, random)).limit(60).toList();
    snapshots.forEach(
        (snapshot, rows) -> {
          for (int i = 1; i < targets.size(); i++) {
            byte[] from = targets.get(i - 1);
            byte[] to = Keys.max(from, targets.get(i));
            assertThat(snapshot.weightBelow(from, NO_PAGES)).isEqualTo(rows.headMap(from).size());
            assertThat(puts(snapshot, from, to)).isEqualTo(Changes.text(rows.subMap(from, to)));
          }
        });
  }

  @Test
  void aRangeIsCalledUnchangedOnlyIfNoneOfItsKeysWasWritten() {
    RandomGenerator random = new SplittableRandom(5);
    WriteBuffer buffer = new WriteBuffer(new Chunks(0), 1 << 20, 0);
    buffer.add(List.of(new Row(new byte[1], null)));
    int unchanged = 0;
    for (int step = 0; step < 20_000; step++) {
      byte[] key = key(3, random);
      ByteWriter range = new ByteWriter(0).raw(key);
      int[] parts = new int[2];
      WriteBuffer.Snapshot then = buffer.snapshot();
      assertThat(then.partsOf(range, range, parts)).isTrue();

      buffer.add(List.of(new Row(key(3, random), key)));
      unchanged += buffer.snapshot().isUnchangedSince(then.moment(), parts) ? 1 : 0;
      buffer.add(List.of(new Row(key, key)));

      assertThat(buffer.snapshot().isUnchangedSince(then.moment(), parts)).isFalse();
    }
    assertThat(unchanged).isGreaterThan(19_000);
  }

  private static List<String> puts(Layer layer, byte[] from, byte[] to) {
    List<String> found = new ArrayList<>();
    Entries entry = layer.entries(to, NO_PAGES);
    for (boolean more = entry.seek(from, from.length); more; more = entry.next()) {
      if (!entry.isDelete && entry.loadValue()) {
        byte[] value = Arrays.copyOf(entry.value, entry.valueLength);
        found.add(Changes.text(Arrays.copyOf(entry.key, entry.keyLength), value));
      }
    }
    return found;
  }

  private static byte[] key(int letters, RandomGenerator random) {
    byte[] key = new byte[random.nextInt(1, 24)];
    for (int i = 0; i < key.length; i++) {
      key[i] = (byte) -random.nextInt(letters);
    }
    return key;
  }
}

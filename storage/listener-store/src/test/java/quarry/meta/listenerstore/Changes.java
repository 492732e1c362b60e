package quarry.meta.listenerstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;

/** Draws batches of changes of every legal shape, and knows the rows that they add up to. */
final class Changes {
  private static final List<String> PARTS =
      List.of(
          "a", "b/", "/", "part-", ".parquet", "0123456789abcdef", "données/", "数据", "\0", "ff");

  final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final RandomGenerator random;

  Changes(RandomGenerator random) {
    this.random = random;
  }

  /** Limits so small that a few hundred rows fill every level. */
  static StoreLimits tinyLimits(RandomGenerator random) {
    return new StoreLimits(
        1 << random.nextInt(9, 15),
        random.nextLong(1, 12) * PageFormat.SIZE,
        random.nextBoolean() ? random.nextInt(2, 12) : Integer.MAX_VALUE,
        random.nextInt(1, 6),
        0);
  }

  static List<String> text(Map<byte[], byte[]> rows) {
    return rows.entrySet().stream().map(row -> text(row.getKey(), row.getValue())).toList();
  }

  static List<String> text(StoreView view) {
    List<String> rows = new ArrayList<>();
    try (StoreCursor cursor = view.cursor(new byte[0], end())) {
      while (cursor.next()) {
        rows.add(text(cursor));
      }
    }
    return rows;
  }

  static String text(StoreCursor cursor) {
    return text(cursor.copyKey(), Arrays.copyOf(cursor.valueBuffer(), cursor.valueLength()));
  }

  static String text(byte[] key, byte[] value) {
    return HexFormat.of().formatHex(key) + "=" + value.length + "#" + Arrays.hashCode(value);
  }

  /** Returns a key above all others. */
  static byte[] end() {
    byte[] end = new byte[PageFormat.MAX_KEY_BYTES + 1];
    Arrays.fill(end, (byte) -1);
    return end;
  }

  List<Row> batch() {
    List<Row> batch = new ArrayList<>();
    if (random.nextInt(12) == 0) {
      List<byte[]> doomed =
          rows.tailMap(key()).keySet().stream().limit(random.nextInt(150)).toList();
      doomed.stream().filter(_ -> random.nextInt(40) > 0).forEach(k -> batch.add(change(k, null)));
    }
    for (int i = random.nextInt(1, 30); i > 0; i--) {
      batch.add(change(key(), random.nextInt(4) == 0 ? null : value()));
    }
    return batch;
  }

  Row change(byte[] key, byte @Nullable [] value) {
    boolean existed = (value == null ? rows.remove(key) : rows.put(key, value)) != null;
    Prior prior = existed ? Prior.PRESENT : Prior.ABSENT;
    return new Row(key, value, random.nextInt(50) == 0 ? Prior.UNKNOWN : prior);
  }

  /** Returns a known key, a neighbour of one, or a new one. */
  byte[] key() {
    ByteWriter key = new ByteWriter(64);
    for (int i = random.nextInt(1, 6); i > 0; i--) {
      switch (random.nextInt(8)) {
        case 0 -> key.raw(bytes(random.nextInt(1, 4)));
        case 1 -> key.raw(HexFormat.of().formatHex(bytes(length(600))).getBytes(UTF_8)).u8('c');
        case 2 -> key.u8(0xFF);
        default -> key.raw(PARTS.get(random.nextInt(PARTS.size())).getBytes(UTF_8));
      }
    }
    byte[] fresh = key.toArray();
    byte[] known = rows.ceilingKey(fresh);
    int choice = known == null ? 0 : random.nextInt(5);
    byte[] chosen = choice < 2 ? fresh : requireNonNull(known);
    if (choice == 2) {
      byte[] stem = Arrays.copyOf(chosen, Math.max(0, chosen.length - random.nextInt(4)));
      chosen = key.clear().raw(stem).raw(fresh).toArray();
    }
    return Arrays.copyOf(chosen, Math.min(chosen.length, PageFormat.MAX_KEY_BYTES));
  }

  /** Mostly zeros half of the time, so that it is like its page's model. */
  private byte[] value() {
    byte[] value = bytes(length(random.nextBoolean() ? 1100 : 14_000));
    boolean sparse = random.nextBoolean();
    for (int i = 0; sparse && i < value.length; i++) {
      value[i] = random.nextInt(3) == 0 ? value[i] : 0;
    }
    return value;
  }

  private int length(int rareLimit) {
    return random.nextInt(random.nextInt(30) == 0 ? rareLimit : 48);
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}

package quarry.meta.listenerstore;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.store.Row;
import quarry.meta.protocol.wire.ObjectRecord;

/** Draws changes to buckets and objects, with names and records that form groups of every kind. */
final class ObjectChanges {
  static final List<String> BUCKETS = List.of("logs", "logs-2", "tables", "never-made");
  static final List<String> DELIMITERS = List.of("", "", "/", "/", "/", "-", "a", "=1", "é");

  private static final List<String> FOLDERS =
      List.of("a/", "dt=1/", "dt=10/", "dt=2/", "/", "é/", "flat-", "x".repeat(150) + "/");
  private static final List<String> CLASSES = List.of("", "", "GLACIER", "STANDARD_IA", "OUR_OWN");

  final Changes changes;

  private final RandomGenerator random;
  private long version;
  private byte[] chosen = {};

  ObjectChanges(RandomGenerator random) {
    this.random = random;
    this.changes = new Changes(random);
  }

  List<Row> batch() {
    List<Row> batch = new ArrayList<>();
    String bucket = BUCKETS.get(random.nextInt(BUCKETS.size() - 1));
    byte[] bucketKey = Keys.bucket(ByteString.copyFromUtf8(bucket));
    batch.add(changes.change(bucketKey, random.nextInt(6) == 0 ? null : new byte[1]));
    String folder = folder();
    int names = random.nextInt(5);
    int records = random.nextInt(5);
    for (int i = random.nextInt(random.nextBoolean() ? 4 : 120); i > 0; i--) {
      batch.add(changes.change(key(bucket, folder + name(names, i)), record(records)));
    }
    int oneIn = random.nextInt(1, 12);
    List<byte[]> neighbours =
        changes.rows.subMap(key(bucket, folder()), Keys.end(Keys.OBJECT)).keySet().stream()
            .limit(random.nextInt(60))
            .toList();
    for (byte[] key : neighbours) {
      if (random.nextInt(oneIn) == 0) {
        batch.add(changes.change(key, random.nextInt(3) == 0 ? record(records) : null));
      }
    }
    return batch;
  }

  /** Usually overwrites the key that it chose the last time. */
  Row changeOfAKnownKey() {
    if (chosen.length == 0 || random.nextInt(3) == 0) {
      List<byte[]> keys = List.copyOf(changes.rows.tailMap(Keys.first(Keys.OBJECT)).keySet());
      chosen = keys.get(random.nextInt(keys.size()));
    }
    return changes.change(chosen, random.nextInt(4) == 0 ? null : record(0));
  }

  /** Returns the key of a {@link #term} in any bucket. */
  byte[] anyKey() {
    String bucket = pick(BUCKETS);
    return Keys.object(bucket, ByteString.copyFrom(term(bucket)));
  }

  /** Returns a known name, a part of one, one of its folders, or a new name. */
  byte[] term(String bucket) {
    byte[] fresh = key(bucket, folder() + (random.nextBoolean() ? "" : name(random.nextInt(5), 7)));
    byte[] key = Objects.requireNonNullElse(changes.rows.ceilingKey(fresh), fresh);
    key = random.nextInt(5) == 0 || key[0] != Keys.OBJECT ? fresh : key;
    int from = Keys.nameOffset(key, key.length);
    int to = random.nextBoolean() ? key.length : random.nextInt(from, key.length + 1);
    for (boolean wantsFolder = random.nextBoolean(); wantsFolder && to > from; to--) {
      if (key[to - 1] == '/') {
        break;
      }
    }
    return Arrays.copyOfRange(key, from, to);
  }

  private static byte[] key(String bucket, String name) {
    return Keys.object(bucket, ByteString.copyFromUtf8(name));
  }

  private String folder() {
    StringBuilder folder = new StringBuilder();
    for (int depth = random.nextInt(4); depth > 0; depth--) {
      folder.append(pick(FOLDERS));
    }
    return folder.toString();
  }

  private String name(int style, int number) {
    return switch (style) {
      case 0 -> "part-" + (10_000 + number) + "-" + hex(8) + ".parquet";
      case 1 -> number + "_" + hex(40).substring(1) + ".orc";
      case 2 -> hex(16) + "/" + "report".repeat(random.nextInt(3));
      case 3 -> "id=" + (100 + number) + "/" + folder() + "f";
      default -> Long.toString(random.nextLong(1L << random.nextInt(1, 62)), 36);
    };
  }

  private byte[] record(int style) {
    ObjectRecord.Builder record = ObjectRecord.newBuilder().setEtag(hex(16));
    record.setSize(random.nextLong() >>> random.nextInt(style == 0 ? 40 : 0, 64));
    if (style > 0) {
      record.setLocation(ByteString.copyFromUtf8("volume-7/" + hex(4)));
    }
    if (style > 2) {
      record.setEtag(hex(random.nextInt(60)) + pick(List.of("", "", "-12")));
      record.setStorageClass(pick(CLASSES)).setContentType("text/" + hex(random.nextInt(9)));
    }
    if (style > 3 && random.nextInt(8) == 0) {
      record.setBody(ByteString.copyFromUtf8(hex(random.nextInt(2000))));
    }
    long modified = style == 2 ? random.nextLong() : 1_800_000_000_000L + version;
    return Records.encode(record.build(), ++version, modified);
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String hex(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}

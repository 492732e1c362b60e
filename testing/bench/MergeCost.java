import com.google.protobuf.ByteString;
import java.lang.management.ManagementFactory;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.data.Layout;
import quarry.meta.listenerstore.MaintenanceThreads;
import quarry.meta.listenerstore.RangeWriter;
import quarry.meta.listenerstore.RunStore;
import quarry.meta.listenerstore.io.DiskFolder;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.read.LayerView;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.store.Row;

// What a listener's merges cost once its levels are full, with the store alone.
// Usage: java @node.flags --enable-native-access=ALL-UNNAMED \
//   -cp 'cli/target/lib/internal/*:cli/target/lib/*' \
//   testing/bench/MergeCost.java FOLDER mix|random|iceberg|recent KEYS SCALED_TO WRITES
// A run with no writes only loads the keys, so that copies of its folder can serve several runs.
// The buffer and pool are to KEYS as those of a 16 GiB listener are to SCALED_TO. The keys are
// stripes of the larger dataset, so that neighbours have as much in common as there, or with
// -Dwhole=true a small dataset of their own. "mix" deletes its
// own keys, "random" has random names and deletes old keys, "iceberg" does so in hashed folders,
// and "recent" writes into each table's last partitions.
// Only the second half of the writes is counted. -Drun is a run's size in KiB and
// -Dlevel the format level. With -Drate, the node's threads merge while that many writes a second
// arrive, doubled for one second in thirty.

static final int WRITES_PER_ENTRY = 40;
static final int STRIPES = 20;
static final int RATE = Integer.getInteger("rate", 0);
static final HexFormat HEX = HexFormat.of();

final SplittableRandom random = new SplittableRandom(1);
final BitSet gone = new BitSet();
boolean hasRandomNames;
boolean deletesOldKeys;
int keys;
Dataset data;
long[] tasks;
int liveTasks;
long version;

void main(String[] args) throws IOException {
  hasRandomNames = args[1].equals("random");
  deletesOldKeys = hasRandomNames || args[1].equals("iceberg");
  keys = Integer.parseInt(args[2]);
  long named = Boolean.getBoolean("whole") ? keys : (long) Double.parseDouble(args[3]);
  data =
      switch (args[1]) {
        case "recent" -> new Dataset(Layout.TABLES, keys);
        case "iceberg" -> new Dataset(Layout.HASHED, named);
        default -> new Dataset(Layout.LAKE, named);
      };
  tasks = new long[Integer.parseInt(args[4])];
  double share = keys / Double.parseDouble(args[3]);
  long runBytes = Long.getLong("run", 32 << 10) << 10;
  StoreLimits limits =
      new StoreLimits((long) ((168 << 20) * share), runBytes, Integer.MAX_VALUE, 256, 1 << 20);
  DiskFolder folder = new DiskFolder(Files.createDirectories(Path.of(args[0])));
  if (!RunStore.isStore(folder)) {
    int ranges = Runtime.getRuntime().availableProcessors();
    IntStream.range(0, ranges).parallel().forEach(range -> load(folder, limits, range, ranges));
    RangeWriter.assemble(folder, ranges);
  }
  if (tasks.length == 0) {
    return;
  }
  version = keys;
  PagePool pool = new PagePool((long) (5.56 * keys));
  try (RunStore store = RunStore.open(folder, pool, limits, new Random(1)::nextLong)) {
    store.followFormatLevel(() -> Integer.getInteger("level", 4));
    while (store.preload()) {}
    write(store, pool);
  }
  long start = System.nanoTime();
  try (RunStore _ = RunStore.open(folder, pool, limits, random::nextLong)) {
    System.out.printf("opened again in %d ms%n", (System.nanoTime() - start) / 1_000_000);
  }
}

void load(DiskFolder folder, StoreLimits limits, long range, int ranges) {
  try (RangeWriter out = RangeWriter.open(folder, (int) range, limits, new Random()::nextLong)) {
    for (int k = (int) (range * keys / ranges); k < (range + 1) * keys / ranges; k++) {
      byte[] key = loadedKey(k);
      byte[] value = value(k, k / 1000);
      out.add(key, key.length, value, value.length);
    }
    out.finish();
  }
}

void write(RunStore store, PagePool pool) {
  var threads = ManagementFactory.getThreadMXBean();
  double atFirst = store.usage().liveBytes() / (double) keys;
  MaintenanceThreads background =
      RATE == 0 ? null : new MaintenanceThreads(store, Throwable::printStackTrace);
  int half = tasks.length / 2 / WRITES_PER_ENTRY * WRITES_PER_ENTRY;
  long nanos = 0, pages = 0, bytes = 0, behind = 0, late = 0, due = 0;
  double mostBytes = 0;
  long start = System.nanoTime();
  for (int done = 0; done < tasks.length; done += WRITES_PER_ENTRY) {
    if (done == half) {
      nanos = -mergeThreadNanos();
      pages = pool.pagesRead().sum();
      bytes = store.usage().writtenBytes();
    }
    List<Row> rows = new ArrayList<>();
    IntStream.range(0, WRITES_PER_ENTRY).forEach(_ -> addWrite(rows));
    store.write(rows);
    if (background != null) {
      due += 1_000_000_000L * WRITES_PER_ENTRY / RATE / (due / 1_000_000_000 % 30 == 29 ? 2 : 1);
      behind += store.backlog() >= 1 ? WRITES_PER_ENTRY : 0;
      late = Math.max(late, System.nanoTime() - start - due);
      LockSupport.parkNanos(start + due - System.nanoTime());
    } else if (store.backlog() > 0) {
      nanos -= threads.getCurrentThreadCpuTime();
      while (store.maintain()) {}
      nanos += threads.getCurrentThreadCpuTime();
    }
    if (done % (100 * WRITES_PER_ENTRY) == 0) {
      long live = keys + liveTasks - gone.cardinality();
      mostBytes = Math.max(mostBytes, store.usage().liveBytes() / (double) live);
    }
  }
  double counted = tasks.length - half;
  System.out.printf(
      "a write: %.1f us, %.0f bytes read, %.0f written; bytes a key: %.1f at first, %.1f at most%n",
      (nanos + mergeThreadNanos()) / 1e3 / counted,
      (pool.pagesRead().sum() - pages) * 4096 / counted,
      (store.usage().writtenBytes() - bytes) / counted,
      atFirst,
      mostBytes);
  try (LayerView view = (LayerView) store.view()) {
    var base = view.runs().levels().getLast();
    System.out.printf(
        "levels: %s KiB in %d runs; %.2f bytes a row of the base%n",
        view.runs().levels().stream().map(level -> level.bytes() >> 10).toList(),
        view.runs().runs().count(),
        (double) base.bytes()
            / base.runs().stream().mapToLong(run -> run.summary().weight()).sum());
  }
  if (background != null) {
    background.close();
    System.out.printf(
        "%d writes found merges behind; the latest was %d ms late%n", behind, late / 1_000_000);
  }
}

long mergeThreadNanos() {
  return Thread.getAllStackTraces().keySet().stream()
      .filter(thread -> thread.getName().endsWith("merge"))
      .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
      .sum();
}

/** The mix's shares. An overwrite of a loaded key is uniform here. */
void addWrite(List<Row> rows) {
  int percentile = random.nextInt(100);
  if (percentile < 5) {
    rows.add(new Row(loadedKey(anyLoaded()), newValue(), Row.Prior.PRESENT));
  } else if (percentile < 55 || liveTasks == 0) {
    rows.add(newTask(liveTasks++, anyLoaded()));
  } else if (deletesOldKeys && percentile >= 60 && percentile < 90) {
    int key = anyLoaded();
    gone.set(key);
    rows.add(new Row(loadedKey(key), null, Row.Prior.PRESENT));
  } else {
    int task = random.nextInt(liveTasks);
    rows.add(new Row(taskKey(task), percentile < 60 ? newValue() : null, Row.Prior.PRESENT));
    if (percentile >= 90) {
      rows.add(newTask(task, (int) (tasks[task] >>> 32)));
    } else if (percentile >= 60) {
      tasks[task] = tasks[--liveTasks];
    }
  }
}

int anyLoaded() {
  int key = random.nextInt(keys);
  if (data.layout() == Layout.TABLES) {
    return (int) data.fromEndOfBucket(key, files -> random.nextLong(Math.ceilDiv(files, 10)));
  }
  return gone.get(key) ? anyLoaded() : key;
}

Row newTask(int task, int neighbour) {
  tasks[task] = (long) neighbour << 32 | version;
  return new Row(taskKey(task), newValue(), Row.Prior.ABSENT);
}

byte[] taskKey(int task) {
  int neighbour = (int) (tasks[task] >>> 32);
  if (hasRandomNames) {
    return randomKey(neighbour, tasks[task]);
  }
  Directory directory = data.directoryOf(inDataset(neighbour));
  String name = directory.taskKey(0x5eed_1234L << 32 | (int) tasks[task]);
  return Keys.object(directory.bucket(), ByteString.copyFromUtf8(name));
}

byte[] loadedKey(int key) {
  if (hasRandomNames) {
    return randomKey(key, ~key);
  }
  Directory directory = data.directoryOf(inDataset(key));
  return Keys.object(directory.bucket(), directory.fileName(inDataset(key)).finish());
}

long inDataset(int key) {
  int length = Math.ceilDiv(keys, STRIPES);
  long gap = Math.max(0, data.keys() / STRIPES - length);
  return key + gap / 2 + key / length * gap;
}

/** Tables of a million files, whose names are 128 bits that are spread evenly. */
byte[] randomKey(int place, long seed) {
  SplittableRandom bits = new SplittableRandom(seed);
  long high = (long) place << 44 | bits.nextLong() >>> 20;
  String table = "warehouse/t" + HEX.toHexDigits(place >>> 20, 3) + "/data/";
  String name = HEX.toHexDigits(high) + "-" + HEX.toHexDigits(bits.nextLong()) + ".parquet";
  return Keys.object("lake", ByteString.copyFromUtf8(table + name));
}

byte[] newValue() {
  return value(- ++version, version / WRITES_PER_ENTRY);
}

byte[] value(long owner, long index) {
  var record = quarry.meta.bench.data.Records.create("", owner, owner < 0 ? -owner : 0);
  return Records.encode(record, index, 1_800_000_000_000L + 2 * index);
}

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.data.Layout;
import quarry.meta.listenerstore.RangeWriter;
import quarry.meta.listenerstore.RunStore;
import quarry.meta.listenerstore.io.DiskFolder;
import quarry.meta.listenerstore.io.ExecutorQueue;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.read.LayerView;
import quarry.meta.listenerstore.read.PoolFetcher;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.store.BatchAnswers;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.namespace.store.PlainBatchReader;
import quarry.meta.namespace.store.ReadBatch;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreView;

// Times the listener's store alone, on one thread, with the load generator's keys, writes and
// reads.
// Usage: java @node.flags --enable-native-access=ALL-UNNAMED \
//   -cp 'cli/target/lib/internal/*:cli/target/lib/*' \
//   testing/bench/StoreSpeed.java NEW_FOLDER LAKE|TABLES|FLAT|LONG|WIDE KEYS WRITES
// -Dbuffer and -Dpool are in MiB, -Dbatch is the reads in a batch, -Drounds how often each kind of
// read is timed, and -Donly a pattern for those kinds. -Dwrites is the writes between two batches.

static final int BATCH = Integer.getInteger("batch", 64);
static final int WRITES_PER_BATCH = Integer.getInteger("writes", 0);
static final int WRITES_PER_ENTRY = 40;
static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

/** In thousandths: hits, misses, probes, folders, subfolders and pages. */
record Mix(String name, int reads, List<Integer> shares) {}

final List<Mix> mixes =
    List.of(
        new Mix("hit", 64_000, List.of(1000)),
        new Mix("miss", 64_000, List.of(0, 1000)),
        new Mix("probe", 16_000, List.of(0, 0, 1000)),
        new Mix("folder", 8_000, List.of(0, 0, 0, 1000)),
        new Mix("subfolders", 2_000, List.of(0, 0, 0, 0, 1000)),
        new Mix("page", 320, List.of(0, 0, 0, 0, 0, 1000)),
        new Mix("mix", 64_000, List.of(750, 150, 40, 52, 6, 2)),
        new Mix("engines", 2_000, List.of(120, 160, 170, 400, 20, 130)));

final SplittableRandom random = new SplittableRandom(1);
final Deque<Runnable> diskReads = new ArrayDeque<>();
final PlainBatchReader plain = new PlainBatchReader();
final BatchAnswers answers = new BatchAnswers(BATCH, 256 << 10);
final BatchAnswers late = new BatchAnswers(BATCH, 256 << 10);
Dataset data;
long[] tasks;
int liveTasks;
long version;

void main(String[] args) throws IOException {
  data = new Dataset(Layout.valueOf(args[1]), Integer.parseInt(args[2]));
  tasks = new long[Integer.parseInt(args[3])];
  DiskFolder folder = new DiskFolder(Files.createDirectory(Path.of(args[0])));
  StoreLimits limits = StoreLimits.DEFAULT.withBufferBytes(Long.getLong("buffer", 56) << 20);
  load(folder, limits);
  PagePool pool = new PagePool(Long.getLong("pool", 4096) << 20);
  RunStore store = RunStore.open(folder, pool, limits, random::nextLong);
  System.out.printf("%.1f bytes a key%n", store.usage().liveBytes() / (double) data.keys());
  while (store.preload()) {}
  write(store);
  read(store, pool);
}

void load(DiskFolder folder, StoreLimits limits) {
  int ranges = Runtime.getRuntime().availableProcessors();
  IntStream.range(0, ranges).parallel().forEach(range -> load(folder, limits, range, ranges));
  RangeWriter.assemble(folder, ranges);
  version = data.keys();
}

void load(DiskFolder folder, StoreLimits limits, long range, int ranges) {
  try (RangeWriter out = RangeWriter.open(folder, (int) range, limits, new Random()::nextLong)) {
    for (String bucket : range == 0 ? data.buckets() : List.<String>of()) {
      byte[] key = Keys.bucket(ByteString.copyFromUtf8(bucket));
      out.add(key, key.length, new byte[1], 1);
    }
    Directory directory = data.directoryOf(0);
    for (int k = (int) (range * data.keys() / ranges);
        k < (range + 1) * data.keys() / ranges;
        k++) {
      directory = k < directory.firstKey() + directory.files() ? directory : data.directoryOf(k);
      byte[] key = key(directory, directory.fileKey(k));
      byte[] value = value(k, k / 1000);
      out.add(key, key.length, value, value.length);
    }
    out.finish();
  }
}

/** The first third of the writes is not timed. */
void write(RunStore store) {
  long inserting = 0;
  long merging = 0;
  long bytesBefore = 0;
  int first = 0;
  int last = 0;
  long insertedByLast = 0;
  for (int done = 0; done < tasks.length; done += WRITES_PER_ENTRY) {
    List<Row> rows = writes(WRITES_PER_ENTRY);
    long start = System.nanoTime();
    store.write(rows);
    inserting += System.nanoTime() - start;
    if (store.backlog() > 0) {
      start = THREADS.getCurrentThreadCpuTime();
      while (store.maintain()) {}
      merging += THREADS.getCurrentThreadCpuTime() - start;
      last = done;
      if (done < tasks.length / 3) {
        first = done;
        inserting = 0;
        merging = 0;
        bytesBefore = store.usage().writtenBytes();
      }
      insertedByLast = inserting;
    }
  }
  double timed = last - first;
  try (LayerView view = (LayerView) store.view()) {
    System.out.printf(
        "a write: %.0f ns to buffer, %.0f ns and %.0f bytes to merge; buffered %d; levels %s MiB%n",
        insertedByLast / timed,
        merging / timed,
        (store.usage().writtenBytes() - bytesBefore) / timed,
        tasks.length - last,
        view.runs().levels().stream().map(level -> level.bytes() >> 20).toList());
  }
}

List<Row> writes(int count) {
  List<Row> rows = new ArrayList<>();
  IntStream.range(0, count).forEach(_ -> addWrite(rows));
  return rows;
}

void addWrite(List<Row> rows) {
  int percentile = random.nextInt(100);
  if (percentile < 5) {
    int key = popular();
    Directory directory = data.directoryOf(key);
    rows.add(new Row(key(directory, directory.fileKey(key)), newValue(), Row.Prior.PRESENT));
  } else if (percentile < 55 || liveTasks == 0) {
    int key = random.nextInt((int) data.keys());
    if (data.layout() == Layout.TABLES) {
      key = (int) data.fromEndOfBucket(key, files -> random.nextLong(Math.ceilDiv(files, 10)));
    }
    rows.add(newTask(liveTasks++, key));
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

Row newTask(int task, int neighbour) {
  tasks[task] = (long) neighbour << 32 | version;
  return new Row(taskKey(task), newValue(), Row.Prior.ABSENT);
}

byte[] taskKey(int task) {
  Directory directory = data.directoryOf((int) (tasks[task] >>> 32));
  return key(directory, directory.taskKey(0x5eed_1234L << 32 | (int) tasks[task]));
}

byte[] key(Directory directory, String name) {
  return Keys.object(directory.bucket(), ByteString.copyFromUtf8(name));
}

byte[] newValue() {
  return value(- ++version, version / WRITES_PER_ENTRY);
}

byte[] value(long owner, long index) {
  var record = quarry.meta.bench.data.Records.create("", owner, owner < 0 ? -owner : 0);
  return Records.encode(record, index, 1_800_000_000_000L + 2 * index);
}

void read(RunStore store, PagePool pool) {
  PoolFetcher fetcher = new PoolFetcher(pool, new ExecutorQueue(diskReads::add, diskReads::add));
  int rounds = Integer.getInteger("rounds", 12);
  Map<Mix, List<Long>> nanos = new HashMap<>();
  for (int round = 1; round <= rounds; round++) {
    for (Mix mix : mixes) {
      if (!mix.name.matches(System.getProperty("only", ".*"))) {
        continue;
      }
      long pages = pool.pagesRead().sum();
      long[] sums = time(mix, fetcher, store);
      List<Long> times = nanos.computeIfAbsent(mix, _ -> new ArrayList<>());
      if (round > rounds / 2) {
        times.add(sums[0] / mix.reads);
      }
      if (round == rounds) {
        Collections.sort(times);
        System.out.printf(
            "%-10s %6d ns (%d-%d); %d bytes answered, %d allocated; %.2f pages from disk%n",
            mix.name,
            times.get(times.size() / 2),
            times.getFirst(),
            times.getLast(),
            sums[1] / mix.reads,
            sums[2] / mix.reads,
            (pool.pagesRead().sum() - pages) / (double) mix.reads);
      }
    }
  }
}

/**
 * Returns the time without that of the disk's reads, the bytes answered, and the bytes allocated.
 */
long[] time(Mix mix, PoolFetcher fetcher, RunStore store) {
  long[] sums = new long[3];
  ReadBatch batch = new ReadBatch(BATCH);
  for (int done = 0; done < mix.reads; done += BATCH) {
    store.write(writes(WRITES_PER_BATCH));
    while (store.maintain()) {}
    StoreView view = store.view();
    batch.clear();
    IntStream.range(0, Math.min(BATCH, mix.reads - done)).forEach(_ -> addRead(mix, batch));
    sums[2] -= THREADS.getCurrentThreadAllocatedBytes();
    sums[0] -= System.nanoTime();
    for (int read = 0, end = 0; read < batch.size(); read++) {
      end = read < end ? end : fetcher.batches().answer(view, batch, read, batch.size(), answers);
      if (answers.outcome(read) == BatchAnswers.Outcome.DEFERRED) {
        sums[0] -= fetch(fetcher, view, batch, read);
      } else if (answers.outcome(read) == BatchAnswers.Outcome.FOUND) {
        sums[1] += answers.end(read) - answers.start(read);
      }
    }
    sums[0] += System.nanoTime();
    sums[2] += THREADS.getCurrentThreadAllocatedBytes();
    view.close();
  }
  return sums;
}

/** Returns how long the disk's reads took. Unlike a node, it starts a list again after each. */
long fetch(PoolFetcher fetcher, StoreView view, ReadBatch batch, int read) {
  long waited = 0;
  Fetch fetch = fetcher.start(view);
  while (plain.answer(fetch, batch, read, read + 1, late) > read && fetch.isIncomplete()) {
    fetch.load(_ -> {});
    waited -= System.nanoTime();
    fetcher.submit();
    while (!diskReads.isEmpty()) {
      diskReads.remove().run();
    }
    waited += System.nanoTime();
  }
  return waited;
}

void addRead(Mix mix, ReadBatch batch) {
  int kind = 0;
  for (int left = random.nextInt(1000); left >= mix.shares.get(kind); kind++) {
    left -= mix.shares.get(kind);
  }
  int key = kind < 2 && random.nextInt(5) == 0 ? random.nextInt((int) data.keys()) : popular();
  Directory directory = data.directoryOf(key);
  kind = kind == 4 && directory.parentPrefix().isEmpty() ? 3 : kind;
  String name =
      switch (kind) {
        case 0 -> directory.fileKey(key);
        case 1 -> directory.fileKey(key).replace(".parquet", ".pending");
        case 2, 3 -> directory.prefix();
        case 4 -> directory.parentPrefix();
        default -> "";
      };
  byte[] terms = (directory.bucket() + name + "/" + directory.prefix()).getBytes();
  int at = directory.bucket().length();
  if (kind < 2) {
    batch.addStat(terms, 0, at, at, name.length());
    return;
  }
  batch.addList(terms, 0, at, at, name.length(), kind == 2 ? 2 : kind == 4 ? 20 : 1000);
  if (kind < 5) {
    batch.setDelimiter(terms, at + name.length(), 1);
  } else {
    batch.setStartAfter(terms, at + 1, terms.length - at - 1);
  }
}

/** Close to Zipf's law, and in a table the newest files most. */
int popular() {
  long rank = (long) Math.pow(data.keys(), random.nextDouble());
  int key = (int) (rank * 2_654_435_761L % data.keys());
  return data.layout() == Layout.TABLES
      ? (int) data.fromEndOfBucket(key, files -> (int) Math.pow(files, random.nextDouble()) - 1)
      : key;
}

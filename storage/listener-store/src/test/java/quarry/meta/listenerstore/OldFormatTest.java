package quarry.meta.listenerstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.FileChecksum;
import quarry.meta.listenerstore.run.RunSummary;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.namespace.store.StoreView;

class OldFormatTest {
  private static final StoreLimits LIMITS = new StoreLimits(4096, 8 * PageFormat.SIZE, 30, 2, 0);

  private final RandomGenerator random = new SplittableRandom(12);
  private final ObjectChanges objects = new ObjectChanges(random);
  private final MemoryFolder old;
  private final List<String> rows;

  OldFormatTest() {
    IntStream.range(0, 12).forEach(_ -> objects.changes.batch());
    IntStream.range(0, 30).forEach(_ -> objects.batch());
    old = OldStores.of(objects.changes.rows, LIMITS, random);
    rows = Changes.text(objects.changes.rows);
  }

  @Test
  void anOldStoreIsReadWithoutAChangeAndConvertedWhenItIsOpened() throws IOException {
    List<FileInfo> files = RunStore.describe(old);
    assertThat(old.read(Manifest.NAME)).startsWith("QRUN\1".getBytes(UTF_8));
    for (FileInfo file : files) {
      byte[] bytes = old.read(file.name());
      assertThat(new FileChecksum().update(bytes, bytes.length).value()).isEqualTo(file.checksum());
    }
    try (RunStore store = RunStore.openReadOnly(old);
        StoreView view = store.view()) {
      assertThat(Changes.text(view)).isEqualTo(rows);
      Stream.generate(objects.changes::key)
          .limit(500)
          .forEach(key -> assertThat(view.get(key)).isEqualTo(objects.changes.rows.get(key)));
    }
    assertThat(RunStore.describe(old)).isEqualTo(files).hasSizeGreaterThan(3);

    assertThat(rowsOf(open(old))).isEqualTo(rows);
    assertThat(Manifest.read(old, Manifest.NAME).runs()).noneMatch(RunSummary::isOld);
    assertThat(old.list()).hasSameSizeAs(files);
  }

  @Test
  void threeLevelsThatAnEarlierReleaseWroteKeepTheirRowsAndTheirDeletes() throws IOException {
    MemoryFolder folder = new MemoryFolder();
    try (ZipFile zip = new ZipFile("src/test/fixtures/store-0.3.0.zip")) {
      for (ZipEntry file : Collections.list(zip.entries())) {
        folder.write(file.getName(), zip.getInputStream(file).readAllBytes());
      }
    }
    List<String> written =
        new String(folder.read("rows.txt"), UTF_8)
            .lines()
            .map(line -> line.split("=", 2))
            .map(row -> Changes.text(row[0].getBytes(UTF_8), row[1].getBytes(UTF_8)))
            .toList();
    Manifest manifest = Manifest.read(folder, Manifest.NAME);
    assertThat(manifest.levels()).noneMatch(List::isEmpty);
    assertThat(manifest.runs()).anyMatch(run -> run.deletes() > 0);

    assertThat(rowsOf(RunStore.openReadOnly(folder))).isEqualTo(written);
    assertThat(rowsOf(open(folder))).isEqualTo(written);
  }

  /** A run's writer holds a hash for each key and folder, and old runs had none for folders. */
  @Test
  void anOldRunWithTooManyFoldersForTheHeapBecomesSeveralRuns() throws IOException {
    StoreLimits limits = StoreLimits.DEFAULT.withBufferBytes(1 << 16);
    int keys = (int) limits.runRows() / 2;
    SortedMap<byte[], byte[]> deepRows = new TreeMap<>(Arrays::compareUnsigned);
    IntStream.range(0, keys)
        .mapToObj(n -> (n + "/a/b/c/d/e/f/g/h/file").getBytes(UTF_8))
        .forEach(key -> deepRows.put(key, key));
    MemoryFolder deep = OldStores.of(deepRows, StoreLimits.DEFAULT, random);
    assertThat(Manifest.read(deep, Manifest.NAME).runs()).hasSize(1);

    assertThat(rowsOf(RunStore.open(deep, new PagePool(1 << 16), limits, random::nextLong)))
        .hasSize(keys)
        .isEqualTo(Changes.text(deepRows));
    assertThat(Manifest.read(deep, Manifest.NAME).runs()).hasSizeGreaterThan(3);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/upgrade-stops-a-cluster-or-listener.md",
      withExceptions = AssertionError.class)
  void aStoreOfHexadecimalPathsDoesNotGrowByItsConversion() {
    assertThat(growthOfHexadecimalPaths()).isLessThan(1.05);
  }

  @Test
  void digitsThatDoNotLineUpArePackedToo() {
    assertThat(growthOfHexadecimalPaths()).isLessThan(1.2);
  }

  private double growthOfHexadecimalPaths() {
    SortedMap<byte[], byte[]> pathRows = new TreeMap<>(Arrays::compareUnsigned);
    Stream.generate(this::hexadecimalPath)
        .limit(2000)
        .forEach(key -> pathRows.put(key, new byte[1]));
    MemoryFolder paths = OldStores.of(pathRows, StoreLimits.DEFAULT, random);
    long before = bytesOf(paths);

    RunStore.open(paths, new PagePool(1 << 16), StoreLimits.DEFAULT, random::nextLong).close();

    return (double) bytesOf(paths) / before;
  }

  private byte[] hexadecimalPath() {
    StringJoiner path = new StringJoiner("/");
    for (int name = 0; name < 6; name++) {
      byte[] bytes = new byte[16 * random.nextInt(1, 6)];
      random.nextBytes(bytes);
      path.add(HexFormat.of().formatHex(bytes));
    }
    return path.toString().getBytes(UTF_8);
  }

  private static long bytesOf(MemoryFolder folder) {
    return RunStore.describe(folder).stream().mapToLong(FileInfo::size).sum();
  }

  @Test
  void aCrashAtAnyStepOfTheConversionKeepsEveryRow() {
    AtomicInteger halfDone = new AtomicInteger();
    old.setFaults(
        () -> {
          MemoryFolder left = old.crash(random);
          Stream<RunSummary> runs = Manifest.read(left, Manifest.NAME).runs();
          halfDone.addAndGet((int) runs.map(RunSummary::isOld).distinct().count() - 1);
          assertThat(rowsOf(RunStore.openReadOnly(left))).isEqualTo(rows);
          assertThat(rowsOf(open(left))).isEqualTo(rows);
          assertThat(left.list()).hasSameSizeAs(RunStore.describe(left));
        });
    open(old).close();
    assertThat(halfDone).hasValueGreaterThan(10);
  }

  @Test
  void aFullDiskOnlyDelaysTheConversionWhichNeedsRoomForFewRuns() {
    long used = old.usedBytes();
    old.setCapacity(used + PageFormat.SIZE);
    assertThatThrownBy(() -> open(old))
        .isInstanceOfSatisfying(StoreException.class, e -> assertThat(e.damaged()).isFalse());
    old.setCapacity(used * 3 / 2);
    assertThat(rowsOf(open(old))).isEqualTo(rows);
  }

  @Test
  void aDamagedPageOfRowsIsReportedAndItsRunIsKept() throws IOException {
    for (RunSummary run : Manifest.read(old, Manifest.NAME).runs().toList()) {
      for (long page = 0; page < run.indexAt(); page++) {
        MemoryFolder folder = old.copy();
        folder.flipBit(run.name(), (page * PageFormat.SIZE + random.nextInt(PageFormat.SIZE)) * 8);
        assertThatThrownBy(() -> open(folder))
            .isInstanceOfSatisfying(StoreException.class, e -> assertThat(e.damaged()).isTrue());
        assertThat(folder.list()).contains(run.name());
      }
    }
  }

  private RunStore open(MemoryFolder folder) {
    return RunStore.open(folder, new PagePool(1 << 16), LIMITS, random::nextLong);
  }

  private static List<String> rowsOf(RunStore store) {
    try (store;
        StoreView view = store.view()) {
      return Changes.text(view);
    }
  }
}

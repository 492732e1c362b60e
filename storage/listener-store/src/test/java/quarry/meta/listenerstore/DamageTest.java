package quarry.meta.listenerstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.FileChecksum;
import quarry.meta.listenerstore.run.RunSummary;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.BatchAnswers;
import quarry.meta.namespace.store.PlainBatchReader;
import quarry.meta.namespace.store.ReadBatch;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.namespace.store.StoreView;

class DamageTest {
  private static final RandomGenerator RANDOM = new SplittableRandom(7);
  private static final ObjectChanges OBJECTS = new ObjectChanges(RANDOM);
  private static final Changes CHANGES = OBJECTS.changes;
  private static final MemoryFolder INTACT = new MemoryFolder();

  static {
    RunStore.create(INTACT);
    StoreLimits limits = new StoreLimits(2048, 32 << 10, 16, 2, 0);
    try (RunStore store = RunStore.open(INTACT, new PagePool(0), limits, RANDOM::nextLong)) {
      IntStream.range(0, 25).forEach(_ -> store.write(CHANGES.batch()));
      IntStream.range(0, 5).forEach(_ -> store.write(OBJECTS.batch()));
    }
  }

  private final RandomGenerator random = new SplittableRandom(8);

  @Test
  void aFlippedBitInAnyPageIsReportedBeforeAnyWrongAnswer() throws IOException {
    int flips = 0;
    int reported = 0;
    for (FileInfo file : RunStore.describe(INTACT)) {
      for (long at = 0; at < file.size(); at += PageFormat.SIZE, flips++) {
        MemoryFolder folder = INTACT.copy();
        long end = Math.min(file.size(), at + PageFormat.SIZE);
        folder.flipBit(file.name(), random.nextLong(Byte.SIZE * at, Byte.SIZE * end));
        reported += isReported(folder, true) ? 1 : 0;
      }
    }
    assertThat(reported).isEqualTo(flips);
  }

  @Test
  void aRescueReadsPastAnyOneFlippedBitOfTheManifestButNotTwo() throws IOException {
    int bits = Byte.SIZE * INTACT.read(Manifest.NAME).length;
    for (int bit = 0; bit < bits; bit += 7) {
      MemoryFolder folder = INTACT.copy();
      folder.flipBit(Manifest.NAME, bit);
      byte[] damaged = folder.read(Manifest.NAME).clone();
      try (RunStore store = RunStore.openReadOnly(folder);
          StoreView view = store.view()) {
        assertThat(Changes.text(view)).isEqualTo(Changes.text(CHANGES.rows));
      }
      assertThat(folder.read(Manifest.NAME)).isEqualTo(damaged);

      folder.flipBit(Manifest.NAME, (bit + random.nextInt(1, bits)) % bits);
      assertThatThrownBy(() -> RunStore.openReadOnly(folder))
          .hasMessageContaining("fails its checksum");
    }
  }

  @Test
  void aMissingShortOrMisplacedFileIsReported() throws IOException {
    List<FileInfo> files = RunStore.describe(INTACT);
    String name = files.getFirst().name();
    byte[] bytes = INTACT.read(name);
    byte[] swapped = bytes.clone();
    System.arraycopy(bytes, PageFormat.SIZE, swapped, 0, PageFormat.SIZE);
    List<byte[]> wrong =
        List.of(Arrays.copyOf(bytes, bytes.length - 1), INTACT.read(files.get(1).name()), swapped);
    for (byte[] contents : wrong) {
      MemoryFolder folder = INTACT.copy();
      folder.write(name, contents);
      assertThat(isReported(folder, true)).isTrue();
    }
    for (String missing : List.of(name, Manifest.NAME)) {
      MemoryFolder folder = INTACT.copy();
      folder.delete(missing);
      assertThat(isReported(folder, true)).isTrue();
    }
  }

  @Test
  void generatedNonsenseWithGoodChecksumsIsReadOrReported() throws IOException {
    int reported = 0;
    for (int i = 0; i < 300; i++) {
      byte[] edits = new byte[random.nextInt(5, 40)];
      random.nextBytes(edits);
      reported += isReported(edited(edits), false) ? 1 : 0;
    }
    assertThat(reported).isPositive();
  }

  @FuzzTest
  void nonsenseWithGoodChecksumsIsReadOrReported(byte[] edits) throws IOException {
    isReported(edited(edits), false);
  }

  @FuzzTest
  void anyManifestWithAGoodChecksumIsReadOrReported(byte[] body) throws IOException {
    byte[] bytes = new ByteWriter(0).raw("QRUN\1".getBytes(UTF_8)).raw(body).toArray();
    long checksum = new FileChecksum().update(bytes, bytes.length).value();
    MemoryFolder folder = INTACT.copy();
    folder.write(
        Manifest.NAME, ByteBuffer.allocate(bytes.length + 8).put(bytes).putLong(checksum).array());
    isReported(folder, false);
  }

  /** The first two bytes pick a page, and each three after them a place in it and a new value. */
  private static MemoryFolder edited(byte[] edits) throws IOException {
    MemoryFolder folder = INTACT.copy();
    ByteBuffer in = ByteBuffer.wrap(Arrays.copyOf(edits, edits.length + 2));
    List<RunSummary> runs = Manifest.read(folder, Manifest.NAME).runs().toList();
    RunSummary run = runs.get(Math.floorMod(in.get(), runs.size()));
    int page = Math.floorMod(in.get(), run.pages());
    byte[] bytes = folder.read(run.name());
    while (in.remaining() >= 3) {
      int place = in.getChar();
      // Most of what steers a reader is near the start.
      bytes[page * PageFormat.SIZE + ((place & 4095) >> (place >> 13))] = in.get();
    }
    PageFormat.seal(bytes, page * PageFormat.SIZE, run.id(), page);
    folder.write(run.name(), bytes);
    return folder;
  }

  /** Reads everything in every way, and merges. Nothing but a report of damage may be thrown. */
  private boolean isReported(MemoryFolder folder, boolean mustBeRight) {
    PagePool pool = new PagePool(8 << 20);
    TestLoop loop = new TestLoop(pool, random);
    StoreLimits limits = new StoreLimits(1 << 20, 1 << 20, 100, 2, 0);
    try (RunStore store = RunStore.open(folder, pool, limits, random::nextLong);
        StoreView view = store.view()) {
      for (Map.Entry<byte[], byte[]> row : CHANGES.rows.entrySet()) {
        byte[] value = loop.<byte @Nullable []>read(view, rows -> rows.get(row.getKey()));
        assertThat(!mustBeRight || Arrays.equals(value, row.getValue())).isTrue();
      }
      List<String> listed = Changes.text(view);
      assertThat(!mustBeRight || listed.equals(Changes.text(CHANGES.rows))).isTrue();
      while (store.preload()) {}
      ReadBatch batch = Batches.draw(OBJECTS, random);
      if (mustBeRight) {
        List<String> right =
            Batches.answer(new PlainBatchReader(), new ModelView(CHANGES.rows), batch);
        assertThat(Batches.answer(loop.batches(), view, batch))
            .zipSatisfy(right, (ours, model) -> assertThat(ours).isIn(model, Batches.DEFERRED));
      } else {
        loop.batches()
            .answer(view, batch, 0, batch.size(), new BatchAnswers(Batches.SIZE, 1 << 20));
      }
      store.write(List.of(new Row(new byte[] {1}, null)));
      store.flush();
      return false;
    } catch (StoreException e) {
      assertThat(e.damaged()).isTrue();
      return true;
    }
  }
}

package quarry.meta.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.consensus.wire.Position;
import quarry.meta.files.Parallel;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.Audit;
import quarry.meta.namespace.BulkSource;
import quarry.meta.namespace.codec.Amount;
import quarry.meta.namespace.codec.BucketUsage;
import quarry.meta.namespace.codec.CompleteMark;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.state.Settings;
import quarry.meta.namespace.state.StorePosition;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.namespace.write.KnownClasses;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.storage.log.Logs;
import quarry.meta.storage.rocks.StoreOptions;
import quarry.meta.storage.runs.RunOptions;

class BulkLoadTest {
  private static final int BUCKETS = 7;
  private static final ReplicaStorage.Host HOST =
      new ReplicaStorage.Host(Runnable::run, _ -> {}, _ -> {});

  private record Entry(String bucket, ObjectRecord record) {}

  @TempDir Path temp;

  @ParameterizedTest
  @CsvSource({"0, 1, COPIES", "1, 3, COPIES", "5000, 1, HARD_LINKS", "5000, 23, COPIES"})
  void everyNodeHoldsTheRowsHoweverTheyWereDivided(int objects, int parts, BulkLoad.Sharing sharing)
      throws IOException {
    List<Entry> entries = entries(objects);
    List<StorageOptions> nodes = List.of(voter("v1"), listener("l1"), voter("v2"), listener("l2"));
    Position position =
        BulkLoad.run(nodes, source(entries, parts), sharing, CrashDisk.withoutSyncs()).position();

    Set<List<String>> contents = new HashSet<>();
    for (StorageOptions node : nodes) {
      try (ReplicaStorage storage = open(node)) {
        assertThat(storage.log().base()).isEqualTo(position);
        assertHolds(storage.store(), entries);
        contents.add(Calls.contents(storage.store()));
      }
    }
    BulkLoad.run(List.of(voter("v3")), source(entries, 2), sharing, CrashDisk.withoutSyncs());
    try (ReplicaStorage alone = open(voter("v3"))) {
      assertThat(contents).containsExactly(Calls.contents(alone.store()));
    }
  }

  @ParameterizedTest
  @CsvSource({"49, 1", "49, 2", "10, 2"})
  void rowsThatRepeatWithinOrBetweenPartsAreRefused(int repeated, int parts) {
    List<Entry> entries = entries(100);
    entries.set(50, entries.get(repeated));

    assertThatThrownBy(() -> load(source(entries, parts), CrashDisk.withoutSyncs()))
        .hasMessageContaining("repeat or are out of order");
    for (StorageOptions node : pair()) {
      assertThatThrownBy(() -> open(node).close()).hasMessageContaining("did not finish");
      assertThat(node.folder().resolve("state.new")).doesNotExist();
    }
  }

  @Test
  void aLoadThatStopsAtAnySyncLeavesEachFolderWholeOrRefusedOrUntouched() throws IOException {
    List<Entry> entries = entries(200);
    int refused = 0;
    for (int goodSyncs = 0; !loadsWithin(source(entries, 3), goodSyncs); goodSyncs++) {
      for (StorageOptions node : pair()) {
        if (Files.exists(node.folder().resolve("identity"))) {
          try (ReplicaStorage storage = open(node)) {
            assertHolds(storage.store(), entries);
          }
        } else if (Files.exists(node.folder().resolve("quarry-meta.unfinished"))) {
          assertThatThrownBy(() -> open(node).close()).hasMessageContaining("did not finish");
          refused++;
        } else {
          assertThat(node.folder().resolve("state")).doesNotExist();
        }
        Disk.deleteTree(node.folder());
      }
      Disk.deleteTree(temp.resolve("marks"));
    }
    assertThat(refused).isGreaterThan(30);
  }

  @Test
  void aLoadThatLeavesAnyFolderUnfinishedCanBeRunAgain() throws IOException {
    List<Entry> entries = entries(10);
    int between = 0;
    boolean failed = true;
    for (int goodSyncs = 0; failed; goodSyncs++) {
      FailingDisk disk = new FailingDisk(goodSyncs);
      var _ = catchIOException(() -> load(source(entries, 1), disk));
      failed = disk.hasFailed();
      if (pair().stream().filter(node -> Files.exists(node.folder().resolve("identity"))).count()
          == 1) {
        between++;
        load(source(entries, 1), CrashDisk.withoutSyncs());
        for (StorageOptions node : pair()) {
          try (ReplicaStorage storage = open(node)) {
            assertHolds(storage.store(), entries);
          }
        }
      }
      for (StorageOptions node : pair()) {
        Disk.deleteTree(node.folder());
      }
      Disk.deleteTree(temp.resolve("marks"));
    }
    assertThat(between).isPositive();
  }

  @ParameterizedTest
  @CsvSource({
    "v1, .sst",
    "v2, .sst",
    "l1, .run",
    "l2, .run",
    "v1, MANIFEST",
    "v2, MANIFEST",
    "v2, CURRENT"
  })
  void aByteThatTheDiskGotWrongFailsTheLoad(String node, String name) {
    List<StorageOptions> nodes = List.of(voter("v1"), listener("l1"), voter("v2"), listener("l2"));
    Disk disk =
        new Disk() {
          @Override
          public boolean isInMemory(Path folder) {
            return true;
          }

          @Override
          public void syncFolder(Path folder) throws IOException {
            for (Path file : list(folder)) {
              if (file.startsWith(temp.resolve(node))
                  && file.getFileName().toString().contains(name)) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[bytes.length / 20] ^= 1;
                Files.write(file, bytes);
              }
            }
          }
        };

    assertThatThrownBy(
            () -> BulkLoad.run(nodes, source(entries(500), 2), BulkLoad.Sharing.COPIES, disk))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("does not read back")
        .hasMessageContaining(temp.resolve(node).toString());
    for (StorageOptions each : nodes) {
      assertThatThrownBy(() -> open(each).close()).hasMessageContaining("did not finish");
    }
  }

  @Test
  void noBucketIsLoadedAsComplete() {
    SortedMap<String, UpdateBucket> configs =
        new TreeMap<>(Map.of("bucket", UpdateBucket.newBuilder().setComplete(true).build()));
    BulkSource source =
        target -> {
          target.write(loader -> loader.addConfigs(configs, 1));
          return 1;
        };

    assertThatThrownBy(() -> load(source, CrashDisk.withoutSyncs()))
        .hasMessageContaining("use 'import'");
  }

  @Test
  void aListenersReplicaIsNeverReplaced() throws IOException {
    open(listener("l1")).close();

    assertThatThrownBy(() -> load(source(entries(1), 1), CrashDisk.withoutSyncs()))
        .hasMessageContaining("already holds a replica");
    open(listener("l1")).close();
  }

  private static void assertHolds(DiskStore store, List<Entry> entries) {
    assertThat(Audit.matches(store, List.of(), Runnable::run)).isTrue();
    try (StoreView view = store.view()) {
      assertThat(StorePosition.decode(view.get(StorePosition.key())).totals().objects())
          .isEqualTo(entries.size());
      for (Entry entry : entries) {
        byte[] value = requireNonNull(view.get(Keys.object(entry.bucket, entry.record.getKey())));
        assertThat(Records.decode(value)).isEqualTo(entry.record.toBuilder().clearKey().build());
      }
      for (int i = 0; i < BUCKETS; i++) {
        String bucket = "bucket-" + i;
        List<Entry> own = entries.stream().filter(entry -> entry.bucket.equals(bucket)).toList();
        ByteString name = ByteString.copyFromUtf8(bucket);
        BucketUsage usage = BucketUsage.decode(name, view.get(BucketUsage.key(name).bytes()));
        Amount expected = new Amount();
        own.forEach(entry -> expected.add(1, entry.record.getSize()));
        assertThat(usage.isCounted()).isTrue();
        assertThat(usage.totals().toWire()).isEqualTo(expected.toWire());
        assertThat(view.get(CompleteMark.key(name))).isNull();
      }
      assertThat(KnownClasses.added(Settings.read(view)))
          .isEqualTo(
              entries.stream()
                  .map(entry -> entry.record.getStorageClass())
                  .collect(Collectors.toSet()));
    }
  }

  private static List<Entry> entries(int count) {
    Random random = new Random(count);
    List<Entry> entries = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      ObjectRecord.Builder record =
          ObjectRecord.newBuilder()
              .setKey(ByteString.copyFromUtf8("d%04d/f%06d-é".formatted(i / 30, i)))
              .setSize(1 + random.nextLong(Long.MAX_VALUE))
              .setEtag(Long.toHexString(random.nextLong()))
              .setStorageClass("OWN_" + i / 1000)
              .setVersion(1 + random.nextInt(1000))
              .setModifiedMs(1 + random.nextInt(1000));
      // The last bucket stays empty.
      entries.add(new Entry("bucket-" + i * (BUCKETS - 1) / count, record.build()));
    }
    return entries;
  }

  /** Hands the parts on from the last to the first, and the buckets after them. */
  private static BulkSource source(List<Entry> entries, int parts) {
    return target -> {
      Parallel.run(
          parts,
          i -> {
            List<Entry> part =
                entries.subList(
                    entries.size() * (parts - 1 - i) / parts, entries.size() * (parts - i) / parts);
            target.write(
                loader ->
                    part.forEach(
                        each -> loader.add(ByteString.copyFromUtf8(each.bucket), each.record)));
          });
      target.write(
          loader ->
              IntStream.range(0, BUCKETS)
                  .forEach(
                      i -> loader.add(BucketRecord.newBuilder().setName("bucket-" + i).build())));
      return 5;
    };
  }

  private boolean loadsWithin(BulkSource source, int goodSyncs) {
    try {
      load(source, new FailingDisk(goodSyncs));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private void load(BulkSource source, Disk disk) throws IOException {
    BulkLoad.run(pair(), source, BulkLoad.Sharing.COPIES, disk);
  }

  private List<StorageOptions> pair() {
    return List.of(voter("v1"), listener("l1"));
  }

  private static ReplicaStorage open(StorageOptions node) throws IOException {
    return new ReplicaStorage(node, HOST, CrashDisk.withoutSyncs());
  }

  private StorageOptions voter(String id) {
    return options(id, null);
  }

  private StorageOptions listener(String id) {
    return options(id, new RunOptions(1 << 20, StoreLimits.DEFAULT.dividedBy(1024)));
  }

  private StorageOptions options(String id, @Nullable RunOptions runs) {
    return new StorageOptions(
        temp.resolve(id),
        "c",
        id,
        runs == null,
        Logs.TINY,
        StoreOptions.SMALL,
        runs,
        temp.resolve("marks"));
  }
}

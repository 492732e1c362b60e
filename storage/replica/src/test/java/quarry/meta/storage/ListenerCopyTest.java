package quarry.meta.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.consensus.wire.CheckpointManifest;
import quarry.meta.consensus.wire.Eras;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.namespace.LoggedPayload;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.NamespaceOptions;
import quarry.meta.namespace.RowLog;
import quarry.meta.namespace.state.StepMetadata;
import quarry.meta.namespace.store.Row;
import quarry.meta.storage.format.Identity;
import quarry.meta.storage.rocks.RocksStore;
import quarry.meta.storage.rocks.StoreOptions;

/** A listener fills from a voter's RocksDB, from another listener, or from its own old folder. */
class ListenerCopyTest {
  @TempDir Path temp;
  private TestReplica voter;
  private List<String> rows;

  @BeforeEach
  void start() throws IOException {
    voter = TestReplica.create(temp.resolve("voter"), 5000);
    rows = voter.rows();
  }

  @AfterEach
  void stop() throws IOException {
    voter.close();
  }

  @Test
  void thatItsStoreIsOfAnotherLogIsKeptUntilItIsWithdrawn() throws IOException {
    for (boolean diverged : List.of(true, false)) {
      try (TestReplica listener = new TestReplica(temp.resolve("listener"), false)) {
        listener.checkpoints.recordDiverged(diverged);
      }
      try (TestReplica listener = new TestReplica(temp.resolve("listener"), false)) {
        assertThat(listener.checkpoints.foundDiverged()).isEqualTo(diverged);
      }
    }
  }

  @Test
  @Tag("slow")
  void aStoreThatIsSetAsideOutlastsTheNextCopyWhereverThatIsInterrupted() throws IOException {
    Position at = Position.newBuilder().setIndex(TestReplica.INDEX).setHash(10).build();
    try (TestReplica listener = new TestReplica(temp.resolve("filled"), false)) {
      assertThat(listener.copyFrom(voter, voter.checkpoint())).isTrue();
    }
    try (TestReplica other = TestReplica.create(temp.resolve("other"), 3)) {
      boolean wasInterrupted = true;
      for (int syncs = 0; wasInterrupted; syncs++) {
        Path folder = temp.resolve("listener-" + syncs);
        Calls.copyTree(temp.resolve("filled"), folder);
        FailingDisk disk = new FailingDisk(syncs);
        try (TestReplica listener = new TestReplica(folder, false, disk)) {
          setAside(listener, at);
        } catch (IOException e) {
          assertThat(disk.hasFailed()).isTrue();
        }
        wasInterrupted = disk.hasFailed();

        try (TestReplica listener = new TestReplica(folder, false)) {
          setAside(listener, at);
          assertThat(listener.copyFrom(other, other.checkpoint())).isTrue();
          List<Path> kept = Disk.list(folder.resolve("set-aside"));
          assertThat(kept).hasSize(1);
          assertIsWholeDataFolder(kept.getFirst(), at);
        }
      }
    }
  }

  private static void setAside(TestReplica listener, Position at) {
    CompletableFuture<Object> done = new CompletableFuture<>();
    listener.checkpoints.setAside(at, () -> done.complete(true));
    Calls.await(CompletableFuture.anyOf(done, listener.failure));
  }

  private void assertIsWholeDataFolder(Path folder, Position at) throws IOException {
    try (StoppedFolder stopped = new StoppedFolder(folder)) {
      assertThat(stopped.replayLog(at, _ -> {}).problems()).isEmpty();
    }
    try (TestReplica reopened = new TestReplica(folder, false)) {
      assertThat(reopened.rows()).isEqualTo(rows);
    }
  }

  @Test
  void aHundredThousandErasSurviveACopyAndItsConversion() throws IOException {
    StateMetadata.Builder whole = StateMetadata.newBuilder();
    try (TestReplica source = TestReplica.create(temp.resolve("source"), 0);
        TestReplica listener = new TestReplica(temp.resolve("listener"), false)) {
      Namespace namespace = namespaceOf(source);
      for (long index = 100; index < 1700; index++) {
        List<Long> values = Collections.nCopies(64, index << 20);
        Eras eras = Eras.newBuilder().addAllFirstIndexes(values).addAllFingerprints(values).build();
        whole.addClosedEras(eras).getPositionBuilder().setIndex(index);
        StepMetadata step =
            new StepMetadata(
                StateMetadata.newBuilder().setPosition(whole.getPosition()).build().toByteArray(),
                StateMetadata.newBuilder().addClosedEras(eras).build().toByteString());
        namespace.apply(List.of(), index, _ -> step);
      }

      assertThat(listener.copyFrom(source, source.checkpoint())).isTrue();

      assertThat(listener.checkpoint().getStateMetadata().equals(whole.build())).isTrue();
    }
  }

  @Test
  void aVotersStoreIsConvertedAndThenCopiedAsItIs() throws IOException {
    try (TestReplica first = new TestReplica(temp.resolve("first"), false);
        TestReplica second = new TestReplica(temp.resolve("second"), false)) {
      CheckpointManifest tables = voter.checkpoint();
      assertThat(first.checkpoints.converts(tables)).isTrue();
      assertThat(first.copyFrom(voter, tables)).isTrue();
      first.checkpoints.release(tables.getId());

      CheckpointManifest runs = first.checkpoint();
      assertThat(second.checkpoints.converts(runs)).isFalse();
      assertThat(second.copyFrom(first, runs)).isTrue();
      assertThat(second.rows()).isEqualTo(rows);
      first.checkpoints.release(runs.getId());
    }
    assertThat(namesIn("first/state")).containsExactly("live", "runs-2");
  }

  @Test
  void aListenerConvertsAndAppliesRowsOfEveryKindButTheVotersOwn() throws IOException {
    RowLog leader = new RowLog();
    StateMetadata at =
        StateMetadata.newBuilder().setPosition(Position.newBuilder().setIndex(9)).build();
    try (TestReplica source = TestReplica.create(temp.resolve("source"), 0);
        TestReplica listener = new TestReplica(temp.resolve("listener"), false)) {
      namespaceOf(source).apply(List.of(leader.append(rowsOfEachScope('1'))), 9, at.toByteArray());
      assertThat(listener.copyFrom(source, source.checkpoint())).isTrue();
      LoggedPayload later = leader.append(rowsOfEachScope('2'));
      namespaceOf(source).apply(List.of(later), 10, at.toByteArray());
      namespaceOf(listener).apply(List.of(later), 10, at.toByteArray());

      List<String> all = source.rows();
      assertThat(all).as("with the position's").hasSize(9);
      assertThat(listener.rows()).isEqualTo(all.subList(2, all.size()));
    }
  }

  private static Row[] rowsOfEachScope(char name) {
    return "Zaqu"
        .chars()
        .mapToObj(prefix -> new Row(new byte[] {(byte) prefix, (byte) name}, new byte[1]))
        .toArray(Row[]::new);
  }

  private static Namespace namespaceOf(TestReplica replica) {
    return new Namespace(replica.storage.store(), new NamespaceOptions("c", 0, () -> 0, () -> 1));
  }

  @Test
  void tablesAreStillPassedOnOnceTheirConversionHasDeletedThem() throws IOException {
    try (TestReplica first = new TestReplica(temp.resolve("first"), false);
        TestReplica second = new TestReplica(temp.resolve("second"), false)) {
      CheckpointManifest tables = voter.checkpoint();
      assertThat(first.copyFrom(voter, tables)).isTrue();
      assertThat(second.copyFrom(first, tables)).isTrue();
      assertThat(second.rows()).isEqualTo(rows);
    }
  }

  @Test
  void aReleasedFolderOpensWholeWhereverItsConversionIsInterrupted() throws IOException {
    for (int syncs = 0; ; syncs++) {
      Path folder = releasedFolder();
      FailingDisk disk = new FailingDisk(syncs);
      try (TestReplica listener = new TestReplica(folder, false, disk)) {
        CompletableFuture<Object> installed = new CompletableFuture<>();
        listener.checkpoints.install(installed::complete);
        Calls.await(CompletableFuture.anyOf(installed, listener.failure));
      } catch (IOException e) {
        assertThat(disk.hasFailed()).isTrue();
      }
      try (TestReplica listener = new TestReplica(folder, false)) {
        if (listener.checkpoints.unfinishedConversion() != null) {
          assertThat(listener.install()).isTrue();
        }
        assertThat(listener.rows()).as("interrupted at sync %d", syncs).isEqualTo(rows);
      }
      if (!disk.hasFailed()) {
        assertThat(syncs).isGreaterThan(10);
        return;
      }
    }
  }

  @Test
  void aHalfConvertedFolderIsNotBackedUpAndAnAbandonedConversionIsDeleted() throws IOException {
    Path folder = releasedFolder();
    new TestReplica(folder, false).close();
    try (StoppedFolder stopped = new StoppedFolder(folder)) {
      assertThatThrownBy(() -> stopped.openRows(temp.resolve("scratch")))
          .hasMessageContaining("half converted");
    }

    try (TestReplica listener = new TestReplica(folder, false)) {
      assertThat(
              Objects.requireNonNull(listener.checkpoints.unfinishedConversion())
                  .getPosition()
                  .getIndex())
          .isEqualTo(TestReplica.INDEX);
      listener.checkpoints.abandonConversion();
      assertThat(listener.install()).isFalse();
      assertThat(listener.checkpoints.unfinishedConversion()).isNull();
      assertThat(namesIn("old/state")).containsExactly("live", "runs-1");

      assertThat(listener.copyFrom(voter, voter.checkpoint())).isTrue();
      assertThat(listener.rows()).isEqualTo(rows);
    }
  }

  @Test
  void aReleasedFolderWithARottenTableGivesNoRow() throws IOException {
    Path folder = releasedFolder();
    for (Path file : Disk.list(folder.resolve("state/rocksdb-1"))) {
      if (file.toString().endsWith(".sst")) {
        Calls.flipBit(file, 100);
      }
    }
    try (TestReplica listener = new TestReplica(folder, false)) {
      assertThat(listener.install()).isFalse();
      assertThat(listener.rows()).isEmpty();
    }
    assertThat(folder.resolve("damaged/conversion/rocksdb")).isDirectoryContaining("glob:**.sst");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\d+\\.sst", "CURRENT", "MANIFEST-\\d+"})
  void aConversionThatLacksAFileOfItsSourceGivesWayToAFreshCopy(String name) throws IOException {
    Path folder = releasedFolder();
    new TestReplica(folder, false).close();
    for (Path file : Disk.list(folder.resolve("state/converting-2/rocksdb"))) {
      if (file.getFileName().toString().matches(name)) {
        Files.delete(file);
      }
    }
    assertConversionIsSetAside(folder);
  }

  @Test
  void aConversionGoesOnPastATornRecordOfItsSource() throws IOException {
    Path folder = releasedFolder();
    new TestReplica(folder, false).close();
    Path source = folder.resolve("state/converting-2/rocksdb");
    byte[] torn = Arrays.copyOf(new byte[] {1, 2, 3, 4, 20, 0, 1, 9}, 27);
    Files.write(
        source.resolve(Files.readString(source.resolve("CURRENT")).strip()),
        torn,
        StandardOpenOption.APPEND);

    try (TestReplica listener = new TestReplica(folder, false)) {
      assertThat(listener.install()).isTrue();
      assertThat(listener.rows()).isEqualTo(rows);
    }
  }

  @Test
  void aConversionThatEndsWithRowsMissingIsNotInstalled() throws IOException {
    Path folder = releasedFolder();
    new TestReplica(folder, false).close();
    // As when a range begins again, and its first table has been dropped.
    try (RocksStore source =
        RocksStore.open(folder.resolve("state/converting-2/rocksdb"), StoreOptions.SMALL)) {
      String key = rows.get(100).substring(0, rows.get(100).indexOf('='));
      source.write(List.of(new Row(HexFormat.of().parseHex(key), null)));
    }
    assertConversionIsSetAside(folder);
  }

  @Test
  void aConversionThatHasBegunGetsNoSecondPlan() throws IOException {
    Path folder = releasedFolder();
    new TestReplica(folder, false).close();
    Files.createDirectory(folder.resolve("state/converting-2/runs"));
    Files.delete(folder.resolve("state/converting-2/plan"));

    try (TestReplica listener = new TestReplica(folder, false)) {
      assertThat(listener.checkpoints.unfinishedConversion()).isNull();
    }
    assertThat(folder.resolve("damaged/conversion/rocksdb")).isDirectory();
  }

  private void assertConversionIsSetAside(Path folder) throws IOException {
    try (TestReplica listener = new TestReplica(folder, false)) {
      CompletableFuture<Object> installed = new CompletableFuture<>();
      listener.checkpoints.install(installed::complete);
      assertThat(Calls.await(CompletableFuture.anyOf(installed, listener.failure)))
          .isEqualTo(false);
      assertThat(folder.resolve("damaged/conversion/rocksdb")).isDirectory();
      assertThat(listener.copyFrom(voter, voter.checkpoint())).isTrue();
      assertThat(listener.rows()).isEqualTo(rows);
    }
  }

  /** A voter's store and log are laid out as a listener's were. */
  private Path releasedFolder() throws IOException {
    Path folder = temp.resolve("old");
    voter.close();
    Calls.copyTree(temp.resolve("voter"), folder);
    voter = new TestReplica(temp.resolve("voter"), true);
    Disk.deleteTree(folder.resolve("voter"));
    new StoredFile<>("QDIR", Identity.parser())
        .write(
            new Disk(),
            folder.resolve("identity"),
            Identity.newBuilder().setClusterId("c").setNodeId("node").build());
    return folder;
  }

  private List<String> namesIn(String folder) throws IOException {
    return Disk.list(temp.resolve(folder)).stream().map(p -> p.getFileName().toString()).toList();
  }
}

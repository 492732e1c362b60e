package quarry.meta.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.consensus.VoterStore;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.namespace.Namespace;
import quarry.meta.storage.log.Logs;
import quarry.meta.storage.rocks.StoreOptions;

/** Restores that are cut short or repeated. A backup here is known by its index. */
class NewVoterTest {
  private static final long MONDAY = 10;
  private static final long TUESDAY = 20;
  private static final ReplicaStorage.Host HOST =
      new ReplicaStorage.Host(Runnable::run, store -> {}, failure -> {});

  @TempDir Path temp;

  @Test
  void aRestoreThatStoppedAtAnySyncIsEitherWholeOrCanBeRunAgain() throws IOException {
    int repeated = 0;
    for (int goodSyncs = 0; !restoresWithin(goodSyncs); goodSyncs++) {
      if (Files.exists(data().resolve("identity"))) {
        assertStartsAt(MONDAY);
      } else {
        restore(TUESDAY);
        assertStartsAt(TUESDAY);
        repeated++;
      }
      Disk.deleteTree(data());
      Disk.deleteTree(mark());
    }
    assertThat(repeated).isGreaterThan(5);
  }

  @Test
  void noNodeRunsOnAnUnfinishedRestore() throws IOException {
    assertThatThrownBy(
            () ->
                ReplicaStorage.format(
                    options(),
                    _ -> {
                      throw new IOException("cut short");
                    },
                    CrashDisk.withoutSyncs()))
        .hasMessage("cut short");

    assertThatThrownBy(() -> open().close()).hasMessageContaining("did not finish. Run it again");
    restore(MONDAY);
    assertStartsAt(MONDAY);
  }

  @Test
  void aMistakenRestoreThatNeverRanIsRepeatedOnceItsFolderIsEmptied() throws IOException {
    restore(MONDAY);
    assertThatThrownBy(() -> restore(TUESDAY)).hasMessageContaining("empty the folder");

    Disk.deleteTree(data());
    restore(TUESDAY);
    assertStartsAt(TUESDAY);
  }

  @Test
  void aVoterThatHasRunIsRestoredOnlyByTheWayThatTheRefusalNames() throws IOException {
    restore(MONDAY);
    open().close();
    NewVoter.discardIfUnused(options());
    assertThatThrownBy(() -> restore(TUESDAY))
        .hasMessageContainingAll("already holds a replica", mark().toString());
    assertStartsAt(MONDAY);

    Disk.deleteTree(data());
    assertThatThrownBy(() -> restore(TUESDAY))
        .hasMessageContainingAll("has run before", mark().toString());
    Files.delete(mark());
    restore(TUESDAY);
    assertStartsAt(TUESDAY);
  }

  @Test
  void aFolderThatHasRunAndLostItsIdentityIsNotTakenForUnfinished() throws IOException {
    restore(MONDAY);
    // As if the restore had been killed just after it wrote the identity.
    Files.createFile(data().resolve("quarry-meta.unfinished"));
    open().close();
    Files.delete(data().resolve("identity"));
    Files.delete(mark());

    assertThatThrownBy(() -> restore(TUESDAY)).hasMessageContaining("already holds a replica");
  }

  @Test
  void aRestoredStoreThatIsLostBeforeTheFirstStartIsNotTakenForAnEmptyOne() throws IOException {
    restore(MONDAY);
    Calls.flipBit(data().resolve("state/live"), 9);

    try (ReplicaStorage storage = open()) {
      assertThat(storeIndex(storage)).isZero();
      // A replica whose log starts after its store serves nothing until it has a checkpoint.
      assertThat(storage.log().base()).isEqualTo(position(MONDAY));
    }
  }

  private boolean restoresWithin(int goodSyncs) {
    try {
      restore(MONDAY, new FailingDisk(goodSyncs));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private void restore(long index) throws IOException {
    restore(index, CrashDisk.withoutSyncs());
  }

  private void restore(long index, Disk disk) throws IOException {
    BulkLoad.run(List.of(options()), _ -> index, BulkLoad.Sharing.COPIES, disk);
  }

  private static Position position(long index) {
    return Position.newBuilder().setIndex(index).setTerm(1).build();
  }

  private void assertStartsAt(long index) throws IOException {
    try (ReplicaStorage storage = open()) {
      assertThat(storage.voterStore().disk()).isEqualTo(VoterStore.Disk.CURRENT);
      assertThat(storeIndex(storage)).isEqualTo(index);
    }
  }

  private static long storeIndex(ReplicaStorage storage) throws IOException {
    return StateMetadata.parseFrom(Namespace.stateMetadataOf(storage.store()))
        .getPosition()
        .getIndex();
  }

  private ReplicaStorage open() throws IOException {
    return new ReplicaStorage(options(), HOST, CrashDisk.withoutSyncs());
  }

  private StorageOptions options() {
    return new StorageOptions(
        data(), "c", "v1", true, Logs.TINY, StoreOptions.SMALL, null, temp.resolve("marks"));
  }

  private Path data() {
    return temp.resolve("data");
  }

  private Path mark() {
    return temp.resolve("marks/c.v1.mark");
  }
}

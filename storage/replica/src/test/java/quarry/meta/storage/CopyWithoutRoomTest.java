package quarry.meta.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.consensus.Checkpoints;
import quarry.meta.consensus.wire.CheckpointFile;
import quarry.meta.consensus.wire.CheckpointManifest;
import quarry.meta.consensus.wire.Position;
import quarry.meta.storage.log.Logs;

/** A listener whose disk holds its old store or the new one, but not both. */
class CopyWithoutRoomTest {
  private static final int OPENINGS = 3;

  @TempDir Path temp;
  private TestReplica source;
  private CheckpointManifest checkpoint;

  @BeforeEach
  void start() throws IOException {
    source = listenerWith("source", 6000);
    checkpoint = source.checkpoint();
  }

  @AfterEach
  void stop() throws IOException {
    source.close();
  }

  @Test
  void itCatchesUp() throws IOException {
    listenerWith("late", 5000).close();

    assertThat(catchesUp(temp.resolve("late"))).isTrue();
  }

  @Test
  void itDoesOnceItIsEmptied() throws IOException {
    assertThat(catchesUp(temp.resolve("empty"))).isTrue();
  }

  @Test
  void itDoesAlthoughAnEarlierDownloadHasFilledItsDisk() throws IOException {
    Path folder = temp.resolve("late");
    listenerWith("late", 5000).close();
    try (TestReplica listener = new TestReplica(folder, false, diskOf(folder, 1.5))) {
      assertThatThrownBy(() -> listener.copyUnlessItFails(source, checkpoint))
          .hasStackTraceContaining(SmallDisk.FULL);
    }

    assertThat(catchesUp(folder)).isTrue();
  }

  @Test
  void aSpoolThatHasFilledTheDiskIsGivenUp() throws IOException {
    assertThat(logKeptOnAFullDisk(1000)).isLessThan(0.25);
  }

  @Test
  void aLogThatLeadsOnFromTheStoreIsKeptOnAFullDisk() throws IOException {
    assertThat(logKeptOnAFullDisk(TestReplica.INDEX)).isEqualTo(1);
  }

  /** The share that outlasts an opening, of a log that begins after an index. */
  private double logKeptOnAFullDisk(long base) throws IOException {
    Path folder = temp.resolve("late");
    List<String> rows;
    try (TestReplica listener = listenerWith("late", 100)) {
      listener.storage.log().reset(Position.newBuilder().setIndex(base).build());
      Logs.fill(listener.storage.log(), 300);
      rows = listener.rows();
    }
    Disk full =
        new Disk() {
          @Override
          public long freeBytes(Path anywhere) {
            return 0;
          }
        };
    try (TestReplica listener = new TestReplica(folder, false, full)) {
      assertThat(listener.rows()).isEqualTo(rows);
      assertThat(listener.storage.log().last().getIndex()).isEqualTo(base + 300);
      return (base + 300 - listener.storage.log().base().getIndex()) / 300.0;
    }
  }

  @Test
  void itsStoreIsNotWantedIfTheCopyWouldNotFitEvenThen() throws IOException {
    Path folder = temp.resolve("late");
    listenerWith("late", 1000).close();
    try (TestReplica listener = new TestReplica(folder, false, diskOf(folder, 0.9))) {
      assertThat(roomAt(listener).lackingBytes()).isPositive();
      assertThat(roomAt(listener).wantsStoresRoom()).isFalse();
    }
  }

  @Test
  void aDropThatIsInterruptedAnywhereLeavesTheWholeStoreOrNone() throws IOException {
    List<String> rows = source.rows();
    listenerWith("late", 6000).close();
    boolean wasInterrupted = true;
    for (int syncs = 0; wasInterrupted; syncs++) {
      Path folder = temp.resolve("late-" + syncs);
      Calls.copyTree(temp.resolve("late"), folder);
      FailingDisk disk = new FailingDisk(syncs).only("checkpoint-change");
      try (TestReplica listener = new TestReplica(folder, false, disk)) {
        listener.checkpoints.dropStore();
        Calls.await(listener.failure);
      }
      wasInterrupted = disk.hasFailed();
      try (TestReplica listener = new TestReplica(folder, false)) {
        assertThat(listener.rows()).isIn(List.of(), wasInterrupted ? rows : List.of());
      }
      assertThat(folder.resolve("damaged")).doesNotExist();
    }
  }

  private Checkpoints.Room roomAt(TestReplica listener) {
    return Calls.result(done -> listener.checkpoints.measureRoom(checkpoint, done));
  }

  private Disk diskOf(Path folder, double copies) {
    long copyBytes = checkpoint.getFilesList().stream().mapToLong(CheckpointFile::getSize).sum();
    return new SmallDisk(folder.resolve(DataFolder.STATE), (long) (copyBytes * copies));
  }

  private TestReplica listenerWith(String name, int objects) throws IOException {
    try (TestReplica voter = TestReplica.create(temp.resolve("voter-of-" + name), objects)) {
      TestReplica listener = new TestReplica(temp.resolve(name), false);
      CheckpointManifest tables = voter.checkpoint();
      assertThat(listener.copyFrom(voter, tables)).isTrue();
      listener.checkpoints.release(tables.getId());
      return listener;
    }
  }

  /** Opens the folder again after each failure, as a node does. */
  private boolean catchesUp(Path folder) throws IOException {
    Disk disk = diskOf(folder, 1.5);
    for (int opening = 0; opening < OPENINGS; opening++) {
      try (TestReplica listener = new TestReplica(folder, false, disk)) {
        if (roomAt(listener).wantsStoresRoom() && !listener.rows().isEmpty()) {
          listener.checkpoints.dropStore();
          assertThat(Calls.await(listener.failure)).isInstanceOf(StoreDroppedException.class);
        } else if (listener.copyUnlessItFails(source, checkpoint)) {
          return listener.rows().equals(source.rows());
        }
      } catch (IOException | CompletionException e) {
        if (!String.valueOf(e.getMessage()).contains(SmallDisk.FULL)) {
          throw e;
        }
      }
    }
    return false;
  }

  /** Fails every sync while a folder holds too much. No sync reaches the real disk. */
  private static final class SmallDisk extends Disk {
    static final String FULL = "No space left on device";

    private final Path root;
    private final long capacityBytes;

    SmallDisk(Path root, long capacityBytes) {
      this.root = root;
      this.capacityBytes = capacityBytes;
    }

    @Override
    public long freeBytes(Path folder) throws IOException {
      Map<Object, Long> sizes = new HashMap<>();
      measure(root, sizes);
      return Math.max(0, capacityBytes - sizes.values().stream().mapToLong(size -> size).sum());
    }

    @Override
    public void sync(Path file, FileChannel channel) throws IOException {
      syncFolder(file);
    }

    @Override
    public void syncFolder(Path path) throws IOException {
      if (freeBytes(path) == 0) {
        throw new IOException(FULL);
      }
    }

    /** Counts the links to one file once. */
    private static void measure(Path path, Map<Object, Long> sizes) throws IOException {
      try {
        BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
        if (file.isDirectory()) {
          for (Path child : Disk.list(path)) {
            measure(child, sizes);
          }
        } else {
          sizes.put(file.fileKey(), file.size());
        }
      } catch (NoSuchFileException e) {
        // It has just been deleted, or is yet to be made.
      }
    }
  }
}

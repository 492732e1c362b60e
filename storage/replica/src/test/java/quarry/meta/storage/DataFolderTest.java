package quarry.meta.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.consensus.VoterStore;
import quarry.meta.consensus.wire.VoterState;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.storage.log.Logs;
import quarry.meta.storage.rocks.StoreOptions;

/** A sound folder stays so when its node cannot see it, or has opened another. */
class DataFolderTest {
  @TempDir Path temp;
  private Path data;

  @BeforeEach
  void runOnce() throws IOException {
    data = temp.resolve("data");
    try (TestReplica voter = TestReplica.create(data, 100)) {
      Logs.fill(voter.storage.log(), 60);
    }
  }

  @ParameterizedTest
  @CsvSource({"755, 750", "2775, 2770", "700, 700", "1777, 1777"})
  void aNodeClosesItsFolderToOtherUsersUnlessAllShareIt(String before, String after)
      throws IOException {
    Files.setAttribute(data, "unix:mode", Integer.parseInt(before, 8));

    new TestReplica(data, true).close();

    assertThat(mode()).endsWith(after);
  }

  @Test
  void aSecondNodeThatIsRefusedLeavesTheFoldersMode() throws IOException {
    try (var _ = new TestReplica(data, true)) {
      openToAll();

      assertThatThrownBy(() -> new TestReplica(data, true)).hasMessageContaining("in use");
      assertThat(mode()).endsWith("777");
    }
  }

  @Test
  void rootDoesNotShutTheNodesUserOutOfAFolderThatItDoesNotOwn() throws IOException {
    assumeThat(Files.getAttribute(data, "unix:uid")).isEqualTo(0);
    Files.setAttribute(data.resolve("lock"), "unix:uid", 10001);
    openToAll();

    new TestReplica(data, true).close();

    assertThat(mode()).endsWith("777");
  }

  private void openToAll() throws IOException {
    Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("rwxrwxrwx"));
  }

  private String mode() throws IOException {
    return Integer.toOctalString((int) Files.getAttribute(data, "unix:mode"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "state/rocksdb-1", "state/rocksdb-1/CURRENT"})
  void aPartThatCannotBeLookedAtIsNotTakenForMissing(String name) throws IOException {
    Path part = data.resolve(name);
    Path hidden = Files.move(part, temp.resolve("hidden"));
    // A link to itself fails every stat, with another error than "no such file".
    Files.createSymbolicLink(part, part);
    assertThatThrownBy(() -> new TestReplica(data, true).close())
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(DamagedDataException.class)
        .hasMessageContaining(name);

    Files.delete(part);
    Files.move(hidden, part);
    try (TestReplica voter = new TestReplica(data, true)) {
      assertThat(voter.storage.voterStore().disk()).isEqualTo(VoterStore.Disk.CURRENT);
      assertThat(voter.storage.log().last().getIndex()).isEqualTo(TestReplica.INDEX + 60);
      assertThat(voter.rows()).hasSize(102);
    }
    assertThat(data.resolve("damaged")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"vote", "trim", "idle"})
  void aFolderThatIsMountedUnderARunningVoterIsLeftAsItIs(String work) throws IOException {
    Path volume = Files.move(data, temp.resolve("volume"));
    Map<Path, Integer> before = checksums(volume);
    try (TestReplica voter = new TestReplica(data, true)) {
      Logs.fill(voter.storage.log(), 200);
      voter.storage.store().write(List.of(new Row(new byte[] {'b'}, new byte[] {1})));
      Files.move(data, temp.resolve("mount-point"));
      Files.move(volume, data);

      switch (work) {
        case "vote" -> voter.storage.voterStore().save(VoterState.getDefaultInstance(), () -> {});
        case "trim" -> voter.storage.log().compact(190, 0);
        default ->
            assertThatThrownBy(() -> voter.storage.measureSpace(0)).isInstanceOf(IOException.class);
      }
      assertThat(Calls.await(voter.failure)).isInstanceOf(IOException.class);
    }

    assertThat(checksums(data)).isEqualTo(before);
    new TestReplica(data, true).close();
    assertThat(data.resolve(DamagedParts.FOLDER)).doesNotExist();
  }

  @Test
  void aListenersFlushWritesNothingIntoAVolumeOnItsStatesFolder() throws IOException {
    Path volume = temp.resolve("volume");
    Path own = temp.resolve("listener");
    new TestReplica(volume, false).close();
    Map<Path, Integer> before = checksums(volume);
    try (TestReplica listener = new TestReplica(own, false)) {
      listener.storage.store().write(List.of(new Row(new byte[] {'b'}, new byte[] {1})));
      Path mountPoint = Files.move(own.resolve("state"), temp.resolve("mount-point"));
      Files.move(volume.resolve("state"), own.resolve("state"));
      listener.storage.store().flush();
      Files.move(own.resolve("state"), volume.resolve("state"));
      Files.move(mountPoint, own.resolve("state"));
    }

    assertThat(checksums(volume)).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "state"})
  void aVolumeThatIsMountedOnASubfolderIsNoticed(String part) throws IOException {
    Path volume = Files.move(data, temp.resolve("volume"));
    try (TestReplica voter = new TestReplica(data, true)) {
      Logs.fill(voter.storage.log(), 200);
      Files.move(data.resolve(part), temp.resolve("mount-point"));
      Files.move(volume.resolve(part), data.resolve(part));

      assertThatThrownBy(() -> voter.storage.measureSpace(0))
          .hasMessageContaining(part + " is no longer the folder");
    }
  }

  @Test
  void aFlushWritesNothingIntoAFolderThatHasJustBeenMounted() throws IOException {
    Path volume = temp.resolve("volume");
    TestReplica.create(volume, 200).close();
    Map<Path, Integer> before = checksums(volume);
    try (TestReplica voter = new TestReplica(data, true)) {
      voter.storage.store().write(List.of(new Row(new byte[] {'b'}, new byte[] {1})));
      Path mountPoint = Files.move(data, temp.resolve("mount-point"));
      Files.move(volume, data);
      try {
        voter.storage.store().flush();
      } catch (StoreException refused) {
        // Either outcome will do.
      }
      Files.move(data, volume);
      Files.move(mountPoint, data);
    }

    assertThat(checksums(volume)).isEqualTo(before);
  }

  @Test
  void aDeletionThatAMountInterruptsStaysInTheLockedFolder() throws IOException {
    Path volume = temp.resolve("volume");
    TestReplica.create(volume, 200).close();
    Map<Path, Integer> before = checksums(volume);
    var options =
        new StorageOptions(
            data, "c", "v1", true, Logs.TINY, StoreOptions.SMALL, null, temp.resolve("marks"));
    try (DataFolder folder = new DataFolder(new Disk(), options)) {
      Path state = folder.disk().held(folder.path(DataFolder.STATE));
      Path mountPoint = Files.move(data, temp.resolve("mount-point"));
      Files.move(volume, data);
      Disk.deleteTree(state);
      assertThat(mountPoint.resolve(DataFolder.STATE)).doesNotExist();
    }

    assertThat(checksums(data)).isEqualTo(before);
  }

  @Test
  void aDamagedPartDoesNotDisplaceAnEarlierOneThatHoldsMore() throws IOException {
    Files.writeString(data.resolve("log/note"), "the first");
    Files.write(data.resolve("state/note"), new byte[1 << 20]);
    for (int round = 0; round < 4; round++) {
      Files.delete(data.resolve("state/live"));
      for (Path file : Disk.list(data.resolve("log"))) {
        if (file.toString().endsWith(".log")) {
          Files.delete(file);
        }
      }
      new TestReplica(data, true).close();
    }

    assertThat(data.resolve("damaged").toFile().list())
        .containsExactlyInAnyOrder("log", "log.1", "log.2", "log.3", "state", "state.1");
    assertThat(data.resolve("damaged/log.1/note")).exists();
    assertThat(data.resolve("damaged/state.1/note")).exists();
  }

  /** Leaves out temporary files, which a job under way may make and every start discards. */
  private static Map<Path, Integer> checksums(Path folder) throws IOException {
    Map<Path, Integer> checksums = new TreeMap<>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (!file.toString().endsWith(".tmp")) {
          checksums.put(folder.relativize(file), Arrays.hashCode(Files.readAllBytes(file)));
        }
      }
    }
    return checksums;
  }
}

package quarry.meta.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.consensus.VoterStore;
import quarry.meta.listenerstore.io.DirectRead;
import quarry.meta.storage.log.Logs;
import quarry.meta.storage.rocks.StoreOptions;

class BadSectorsTest {
  @TempDir Path temp;
  private StorageOptions options;

  @BeforeEach
  void fill() throws IOException {
    Path data = temp.resolve("data");
    options =
        new StorageOptions(
            data, "c", "v1", true, Logs.TINY, StoreOptions.SMALL, null, temp.resolve("marks"));
    ReplicaStorage.format(options, _ -> {}, CrashDisk.withoutSyncs());
    try (ReplicaStorage storage = open()) {
      Logs.fill(storage.log(), 200);
    }
  }

  @Test
  void aLogWithABadSectorIsSetAsideAndTheVoterKnowsThatItIsLost() throws IOException {
    search(new Spoiled(BadSectorsTest::isSecondSegment));

    assertThat(damaged().toFile().list()).containsExactly("log");
    try (ReplicaStorage storage = open()) {
      assertThat(storage.voterStore().disk()).isEqualTo(VoterStore.Disk.LOST);
    }
  }

  @Test
  void aStoreWithABadSectorIsSetAsideWithoutTheLog() throws IOException {
    search(new Spoiled(file -> file.endsWith("CURRENT")));

    assertThat(damaged().toFile().list()).containsExactly("state");
    try (ReplicaStorage storage = open()) {
      assertThat(storage.log().last().getIndex()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @CsvSource({"voter, voter, true", "identity, identity, true", "state/live, state, false"})
  void aSmallFileWithABadSectorIsSetAsideAsIfItsBytesWereWrong(
      String name, String part, boolean lost) throws IOException {
    byte[] bytes = Files.readAllBytes(options.folder().resolve(name));

    search(new Spoiled(file -> file.endsWith(name)));

    assertThat(damaged().toFile().list()).containsExactly(part);
    try (ReplicaStorage storage = open()) {
      assertThat(storage.voterStore().disk() == VoterStore.Disk.LOST).isEqualTo(lost);
    }
    assertThat(damaged().resolve(name)).hasBinaryContent(bytes);
  }

  @Test
  void aConversionWithABadSectorIsSetAsideWithoutTheLiveStore() throws IOException {
    Path source = Files.createDirectories(options.folder().resolve("state/converting-2/rocksdb"));
    Files.write(source.resolve("bad.sst"), new byte[100]);

    search(new Spoiled(file -> file.endsWith("bad.sst")));

    assertThat(damaged().toFile().list()).containsExactly("conversion");
    assertThat(damaged().resolve("conversion/rocksdb/bad.sst")).exists();
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void manyFilesAreDamagedOnlyIfTheirBadPlacesLieBetweenSoundOnes(int badPieces, boolean damage)
      throws IOException {
    for (int i = 0; i < 6; i++) {
      Path file = options.folder().resolve("state/rocksdb-1/" + i + ".big");
      Files.write(file, new byte[4 * DirectRead.PIECE_BYTES]);
    }
    Spoiled disk = new Spoiled(file -> file.toString().endsWith(".big"));
    disk.isBadPiece = piece -> piece >= 1 && piece <= badPieces;

    search(disk);

    assertThat(Files.exists(damaged().resolve("state"))).isEqualTo(damage);
  }

  @Test
  void aBadSectorInAFileThatTheStoreNeverReadsIsNoDamage() throws IOException {
    search(new Spoiled(file -> file.endsWith("LOG") || file.toString().contains("LOG.old.")));

    assertThat(damaged()).doesNotExist();
  }

  /** A listener reads past the page cache, where a copy of a bad sector may still look sound. */
  @Test
  void aFileThatIsInThePageCacheIsReadFromTheDevice() throws IOException {
    assumeThat(new Disk().isInMemory(temp)).isFalse();
    int bytes = (8 << 20) + 100;
    Files.write(options.folder().resolve("state/rocksdb-1/cached"), new byte[bytes]);
    long before = bytesFromDevice();

    search(new Disk());

    assertThat(bytesFromDevice() - before).isGreaterThanOrEqualTo(bytes);
    assertThat(damaged()).doesNotExist();
  }

  private static long bytesFromDevice() throws IOException {
    Properties counters = new Properties();
    counters.load(new StringReader(Files.readString(Path.of("/proc/thread-self/io"))));
    return Long.parseLong(counters.getProperty("read_bytes"));
  }

  @Test
  void anErrorThatPassesIsNoDamage() throws IOException {
    Spoiled disk = new Spoiled(BadSectorsTest::isSecondSegment);
    disk.errorsLeft = 3;
    search(disk);

    assertThat(disk.errorsLeft).isZero();
    assertThat(damaged()).doesNotExist();
  }

  @Test
  void aDeviceThatStopsWorkingIsNoDamage() throws IOException {
    Spoiled disk = new Spoiled(BadSectorsTest::isSecondSegment);
    disk.goodProbes = 1;
    search(disk);

    assertThat(damaged()).doesNotExist();
  }

  @Test
  void manyUnreadableFilesAreNoDamage() throws IOException {
    search(new Spoiled(file -> file.toString().endsWith(".log")));

    assertThat(damaged()).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"/identity$|/log/", "/identity$|/state/", "/state/", "/"})
  void aSmallFileAmongManyUnreadableOnesIsNoDamage(String unreadable) throws IOException {
    search(new Spoiled(file -> Pattern.compile(unreadable).matcher(file.toString()).find()));

    assertThat(damaged()).doesNotExist();
  }

  @Test
  void aFolderCanBeRescuedJustAfterItsIdentityWasSetAside() throws IOException {
    search(new Spoiled(file -> file.endsWith("identity")));

    try (StoppedFolder folder = new StoppedFolder(options.folder())) {
      assertThat(folder.problems()).singleElement().asString().contains("identity is missing");
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/bad-sector-keeps-node-down.md",
      withExceptions = AssertionError.class)
  void aLogWithBadSectorsInFourOfItsFilesIsSetAside() throws IOException {
    assumeThat(options.folder().resolve("log/0000000006.log")).exists();

    search(new Spoiled(file -> file.toString().matches(".*/000000000[2-5]\\.log")));

    assertThat(damaged().resolve("log")).exists();
  }

  private static boolean isSecondSegment(Path file) {
    return file.endsWith("0000000002.log");
  }

  private void search(Disk disk) throws IOException {
    BadSectors.setAside(options, () -> false, disk, Duration.ZERO);
  }

  private Path damaged() {
    return options.folder().resolve(DamagedParts.FOLDER);
  }

  private ReplicaStorage open() throws IOException {
    var host = new ReplicaStorage.Host(Runnable::run, _ -> {}, _ -> {});
    return new ReplicaStorage(options, host, CrashDisk.withoutSyncs());
  }

  private static final class Spoiled extends Disk {
    private final Predicate<Path> isBad;
    LongPredicate isBadPiece = _ -> true;
    int errorsLeft = Integer.MAX_VALUE;
    int goodProbes = Integer.MAX_VALUE;

    Spoiled(Predicate<Path> isBad) {
      this.isBad = isBad;
    }

    @Override
    public boolean canReadPiece(Path file, long at) throws IOException {
      if (isBad.test(file) && isBadPiece.test(at / DirectRead.PIECE_BYTES) && errorsLeft > 0) {
        errorsLeft--;
        return false;
      }
      return super.canReadPiece(file, at);
    }

    @Override
    public boolean isStored(Path file, ByteBuffer bytes) {
      return goodProbes-- > 0;
    }
  }
}

package quarry.meta.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.archive.wire.BaseFile;
import quarry.meta.archive.wire.ChangeFile;
import quarry.meta.files.DurableFiles;
import quarry.meta.namespace.read.Pins;

/** An archive gives every moment that it lists, and damage costs no more of them than it must. */
class MomentsTest extends ArchiveFixture {
  /** Or else a replay from the first entry would make up for any base that is lost. */
  @BeforeEach
  void trimTheFirstEntry() {
    cluster.trimmedThrough = 1;
  }

  @Test
  void theMomentsBeforeAFirstBaseThatHadToStartAgainAreAGap() throws IOException {
    cluster.failingRange = 1;
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      Archive archive = loseThePin(archiver);

      assertThat(archive.bases()).extracting(Point::index).containsExactly(10L);
      assertThat(archive.gaps())
          .containsExactly(new Gap(archive.firstMoment(), archive.bases().getFirst()));
      assertThatThrownBy(() -> stateAt(archive, 5)).hasMessageContaining("a gap from index 1 ");
      assertExact(archive);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFirstBaseThatIsWholeOutlivesItsPinAndTheArchiver(boolean wasRenamed) throws IOException {
    Queue<Runnable> copies = new ArrayDeque<>();
    try (Archiver archiver = archiver(ArchiveOptions.UNCHANGED, copies::add)) {
      catchUp(archiver);
      churn(archiver, 5);
      copies.remove().run();
    }
    if (wasRenamed) {
      Path bases = folder().resolve("bases");
      Files.move(bases.resolve("next.backup"), bases.resolve("%020d.backup".formatted(1)));
    }
    cluster.pinsFrom = Long.MAX_VALUE;
    try (Archiver archiver = archiver()) {
      Archive archive = churn(archiver, 5);
      assertThat(archive.bases()).extracting(Point::index).containsExactly(1L);
      assertExact(archive);
    }
  }

  @Test
  void aFirstBaseThatHasToStartAgainCostsNoMoment() throws IOException {
    cluster.trimmedThrough = 0;
    cluster.failingRange = 1;
    try (Archiver archiver = archiver()) {
      catchUp(archiver);

      assertThat(loseThePin(archiver).gaps()).isEmpty();
    }
  }

  @Test
  void norDoesItOnceANodeReturnsWithTheLogsFirstEntries() throws IOException {
    cluster.writeOther("q1", "value").commit();
    cluster.churn(30);
    long begun = cluster.index();
    cluster.failingRange = 1;
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      assertThat(loseThePin(archiver).gaps()).hasSize(1);
      cluster.trimmedThrough = 0;
      for (int round = 0; round < 3; round++) {
        cluster.nowMs += GapFiller.LONGEST_RETRY_MS;
        catchUp(archiver);
      }
      Archive archive = churn(archiver, 1);

      assertThat(archive.gaps()).isEmpty();
      for (long index = begun; index <= cluster.index(); index++) {
        assertThat(stateAt(archive, index)).isEqualTo(cluster.stateAt(index));
      }
      assertExact(archive);
    }
  }

  @Test
  void firstEntriesThatDoNotLeadToTheLogsDigestMakeNoBaseAndHoldUpNoOther() throws IOException {
    cluster.entries.set(0, cluster.entries.getFirst().toBuilder().removeChanges(0).build());
    cluster.trimmedThrough = 0;
    cluster.failingRange = 1;
    try (Archiver archiver = archiver(new ArchiveOptions(null, ofSeconds(2)))) {
      catchUp(archiver);
      loseThePin(archiver);
      cluster.pinsFrom = 0;
      for (int round = 0; round < 3; round++) {
        cluster.nowMs += 600_000;
        churn(archiver, 30);
      }
      Archive archive = churn(archiver, 1);

      assertThat(archive.gaps()).hasSize(1);
      assertThat(archive.bases()).hasSizeGreaterThan(1);
    }
  }

  @Test
  void aBaseThatWasDamagedWhileTheArchiverWasDownIsCopiedAgain() throws IOException {
    Queue<Runnable> copies = new ArrayDeque<>();
    try (Archiver archiver = archiver(ArchiveOptions.UNCHANGED, copies::add)) {
      catchUp(archiver);
      copies.remove().run();
    }
    Files.writeString(folder().resolve("bases/next.backup"), "rubbish");
    try (Archiver archiver = archiver()) {
      churn(archiver, 5);
      cluster.nowMs += Archiver.BASE_RETRY_MS;
      Archive archive = churn(archiver, 5);
      assertThat(archive.bases()).extracting(Point::index).containsExactly(1L);
      assertExact(archive);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBaseWhoseNodeWasSilentForLessThanTheLeaseIsStillCopied(boolean restarts)
      throws IOException {
    try (Archiver archiver = archiver()) {
      silenceTheFirstPin(archiver);
      pass(archiver, Pins.MAX_LEASE.minusMinutes(1));
      if (!restarts) {
        assertFirstBaseIsCopied(archiver);
        return;
      }
    }
    try (Archiver archiver = archiver()) {
      assertFirstBaseIsCopied(archiver);
    }
  }

  private void assertFirstBaseIsCopied(Archiver archiver) throws IOException {
    cluster.silentBelow = 0;
    pass(archiver, ofSeconds(30));
    Archive archive = churn(archiver, 2);
    assertThat(archive.gaps()).isEmpty();
    assertThat(archive.bases()).extracting(Point::index).containsExactly(1L, 10L);
    assertThat(stateAt(archive, 5)).isEqualTo(cluster.stateAt(5));
    assertExact(archive);
  }

  @Test
  void aNodeThatIsSilentForLongerThanTheLeaseIsNoLongerAsked() throws IOException {
    try (Archiver archiver = archiver()) {
      silenceTheFirstPin(archiver);
      pass(archiver, Pins.MAX_LEASE.plusMinutes(1));
      assertThat(cluster.renewals).isPositive();
      cluster.renewals = 0;
      pass(archiver, ofSeconds(60));
      assertThat(cluster.renewals).isZero();
      assertThat(churn(archiver, 1).gaps()).hasSize(1);
    }
  }

  @Test
  void aGapDoesNotCostTheBaseThatWasBeingCopied() throws IOException {
    cluster.failingRange = 1;
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      churn(archiver, 4);
      cluster.churn(10);
      cluster.trimmedThrough = cluster.index();
      cluster.failingRange = -1;
      catchUp(archiver);
      pass(archiver, ofSeconds(30));
      Archive archive = churn(archiver, 1);
      assertThat(archive.gaps()).isEqualTo(archive.missingEntries());
      assertExact(archive);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGapDoesNotCostABaseThatIsWholeThoughItsPinIsLost(boolean restarts) throws IOException {
    Queue<Runnable> copies = new ArrayDeque<>();
    try (Archiver archiver = archiver(ArchiveOptions.UNCHANGED, copies::add)) {
      catchUp(archiver);
      churn(archiver, 4);
      copies.remove().run();
      cluster.churn(10);
      cluster.trimmedThrough = cluster.index();
      cluster.pinsFrom = 2;
      if (!restarts) {
        assertBothSidesOfTheGapGetABase(archiver, copies);
        return;
      }
    }
    try (Archiver archiver = archiver(ArchiveOptions.UNCHANGED, copies::add)) {
      assertBothSidesOfTheGapGetABase(archiver, copies);
    }
  }

  private void assertBothSidesOfTheGapGetABase(Archiver archiver, Queue<Runnable> copies)
      throws IOException {
    for (int round = 0; round < 3; round++) {
      pass(archiver, ofSeconds(3));
      while (!copies.isEmpty()) {
        copies.remove().run();
      }
    }
    Archive archive = churn(archiver, 1);
    assertThat(archive.bases()).extracting(Point::index).containsExactly(1L, 15L);
    assertThat(archive.gaps()).hasSize(1).isEqualTo(archive.missingEntries());
    assertExact(archive);
  }

  @Test
  void aPinIsReleasedOnlyOnceItsBaseIsInTheManifest() throws IOException {
    Queue<Runnable> copies = new ArrayDeque<>();
    try (Archiver archiver = archiver(ArchiveOptions.UNCHANGED, copies::add)) {
      catchUp(archiver);
      copies.remove().run();
      assertThat(cluster.openPins).containsOnlyKeys(1L);
      assertThat(churn(archiver, 1).bases()).hasSize(1);
      assertThat(cluster.openPins).isEmpty();
    }
  }

  @Test
  void aDiskThatIsFullForAWhileDoesNotCostTheFirstBase() throws IOException {
    DiskWithoutRoomForABase disk = new DiskWithoutRoomForABase();
    try (Archiver archiver = archiver(folder(), ArchiveOptions.UNCHANGED, disk)) {
      catchUp(archiver);
      churn(archiver, 5);
      pass(archiver, ofSeconds(20));
      assertThat(folder().resolve("bases")).isEmptyDirectory();

      disk.isFull = false;
      pass(archiver, ofSeconds(60));
      Archive archive = churn(archiver, 1);
      assertThat(archive.bases()).extracting(Point::index).containsExactly(1L);
      assertThat(cluster.openPins).isEmpty();
      assertExact(archive);
    }
  }

  @Test
  void aFullDiskKeepsNoPinForMomentsThatHaveABase() throws IOException {
    DiskWithoutRoomForABase disk = new DiskWithoutRoomForABase();
    disk.isFull = false;
    try (Archiver archiver = archiver(folder(), new ArchiveOptions(null, ofSeconds(2)), disk)) {
      catchUp(archiver);
      disk.isFull = true;
      churn(archiver, 30);
      assertThat(churn(archiver, 1).awaitedPins()).hasSize(1);
      assertThat(cluster.openPins).isEmpty();
    }
  }

  private static final class DiskWithoutRoomForABase extends DurableFiles {
    boolean isFull = true;

    @Override
    public void sync(Path file, FileChannel channel) throws IOException {
      if (isFull && file.endsWith("backup")) {
        throw new IOException("No space left on device");
      }
    }

    @Override
    public void syncFolder(Path folder) {}
  }

  @Test
  void aPinOfADamagedStoreIsNotTriedAgain() throws IOException {
    cluster.damagedBelow = 2;
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      churn(archiver, 5);
      pass(archiver, ofSeconds(20));
      assertThat(churn(archiver, 1).bases()).extracting(Point::index).containsExactly(6L);
      assertThat(cluster.openPins).isEmpty();
    }
  }

  @Test
  void anEarlierPinWhoseMomentsHaveExpiredIsReleased() throws IOException {
    try (Archiver archiver = archiver()) {
      silenceTheFirstPin(archiver);
    }
    cluster.silentBelow = 0;
    cluster.failingRange = 1;
    try (Archiver archiver = archiver(new ArchiveOptions(ofSeconds(1), null))) {
      for (int round = 0; round < 5; round++) {
        churn(archiver, 20);
      }
      assertThat(churn(archiver, 1).awaitedPins()).doesNotContainKey(1L);
      assertThat(cluster.openPins).doesNotContainKey(1L);
    }
  }

  private void silenceTheFirstPin(Archiver archiver) throws IOException {
    cluster.failingRange = 1;
    catchUp(archiver);
    cluster.failingRange = -1;
    cluster.silentBelow = 2;
    cluster.churn(9);
    cluster.nowMs += Archiver.BASE_RETRY_MS;
    catchUp(archiver);
    // The newest moments do not wait for that node.
    assertThat(churn(archiver, 3).bases()).extracting(Point::index).containsExactly(10L);
  }

  private void pass(Archiver archiver, Duration time) throws IOException {
    for (long second = 0; second < time.toSeconds(); second++) {
      cluster.nowMs += 1_000;
      archiver.step();
    }
  }

  @Test
  void whatTheSecondReleaseTrimmedIsNoGapThoughItsRetentionThenGrew() throws IOException {
    cluster.trimmedThrough = 1;
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      churn(archiver, 20);
    }
    // That release starts no file at a base, and records neither its age nor what has expired.
    Archive full = Archive.open(folder());
    Point inFirstFile = new Point(9, 31 * 9, cluster.entries.get(8).getTimeMs());
    folderOf(full)
        .writeManifest(
            full.manifest.toBuilder()
                .clearSteadyMs()
                .setBases(0, BaseFile.newBuilder().setAt(inFirstFile.toStored()))
                .build(),
            NO_SYNCS);
    assertThat(Archive.open(folder()).gaps()).isEmpty();

    try (Archiver archiver = archiver()) {
      Archive archive = churn(archiver, 1);
      assertThat(archive.firstMoment()).isEqualTo(inFirstFile);
      assertThat(archive.gaps()).isEmpty();
    }
  }

  @Test
  void aGapLastsUntilTheBaseAfterIt() throws IOException {
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      Point before = churn(archiver, 4).end();
      cluster.churn(10);
      cluster.trimmedThrough = 12;
      cluster.failingRange = 1;
      catchUp(archiver);
      Archive archive = loseThePin(archiver);

      assertThat(archive.bases()).extracting(Point::index).containsExactly(1L, 24L);
      assertThat(archive.gaps()).containsExactly(new Gap(before, archive.bases().getLast()));
      assertExact(archive);
    }
  }

  @Test
  void expiredEntriesThatShareAFileWithTheFirstBaseAreNoGapEvenIfTheRetentionGrows()
      throws IOException {
    try (Archiver archiver = archiver(new ArchiveOptions(null, ofSeconds(2)))) {
      catchUp(archiver);
      churn(archiver, 20);
      churn(archiver, 15);
    }
    // As release 0.2.0 leaves it: the first base has expired, and the file after it is needed.
    Archive full = Archive.open(folder());
    folderOf(full)
        .writeManifest(
            full.manifest.toBuilder().removeBases(0).setRetentionMs(1000).build(), NO_SYNCS);
    assertThat(Archive.open(folder()).gaps()).isEmpty();

    try (Archiver archiver = archiver(new ArchiveOptions(ofSeconds(999), null))) {
      Archive archive = churn(archiver, 1);
      assertThat(archive.start()).isEqualTo(full.start());
      assertThat(archive.firstMoment()).isEqualTo(full.bases().get(1));
      assertThat(archive.gaps()).isEmpty();
    }
  }

  @Test
  void noChangesFromBeforeABaseAreNeededAfterIt() throws IOException {
    Queue<Runnable> copies = new ArrayDeque<>();
    try (Archiver archiver = archiver(new ArchiveOptions(null, ofSeconds(2)), copies::add)) {
      catchUp(archiver);
      copies.remove().run();
      churn(archiver, 8);
      // The base falls due while the archiver is behind, and the log goes on during the copy.
      cluster.churn(43);
      while (copies.isEmpty()) {
        archiver.step();
        cluster.nowMs += Archiver.BLOCK_MS;
      }
      copies.remove().run(); // Its scan, after which it is pinned.
      archiver.step();
      assertThat(archiver.archive().orElseThrow().end().index()).isLessThan(cluster.index());
      churn(archiver, 7);
      copies.remove().run();
      assertExact(churn(archiver, 3));
    }
    Archive archive = Archive.open(folder());
    Point base = archive.bases().get(1);
    assertThat(base.index()).isEqualTo(52);
    for (ChangeFile file : archive.files()) {
      if (file.getStart().getIndex() < base.index()) {
        Files.delete(folderOf(archive).pathOf(file));
      }
    }
    for (long index = base.index(); index <= cluster.index(); index++) {
      assertThat(stateAt(archive, index)).isEqualTo(cluster.stateAt(index));
    }
    assertThat(archive.indexAt(base.timeMs() + 100)).isEqualTo(base.index() + 1);
  }

  @Test
  void aDamagedBaseIsNamedThoughTheChangesAfterItAreDamagedToo() throws IOException {
    cluster.churn(40);
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      churn(archiver, 9);
    }
    Archive archive = Archive.open(folder());
    List<Path> damaged =
        List.of(
            folderOf(archive).pathOf(archive.manifest.getBases(0)),
            folderOf(archive).pathOf(archive.files().getFirst()));
    for (Path file : damaged) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length - 10] ^= 1;
      Files.write(file, bytes);
    }
    assertThat(String.join("\n", Verification.run(archive, temp, _ -> {})))
        .contains(damaged.stream().map(Path::toString).toList());
  }

  private Archive loseThePin(Archiver archiver) throws IOException {
    cluster.failingRange = -1;
    cluster.pinsFrom = cluster.index() + 1;
    cluster.churn(9);
    cluster.nowMs += Archiver.BASE_RETRY_MS;
    catchUp(archiver);
    return churn(archiver, 3);
  }
}

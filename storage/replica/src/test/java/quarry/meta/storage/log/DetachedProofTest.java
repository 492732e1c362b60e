package quarry.meta.storage.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.history.Lineage;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;
import quarry.meta.protocol.LogPosition;
import quarry.meta.storage.Calls;
import quarry.meta.storage.CrashDisk;
import quarry.meta.storage.Disk;

/** A log gives a kept entry only if the cluster's log has it, and gives each such sound write. */
class DetachedProofTest {
  @TempDir Path temp;
  private final Random random = new Random(0);
  private final List<Throwable> failures = new ArrayList<>();

  /** The entries that the node has logged, and neither voided nor lost to damage. */
  private final Set<Entry> sound = new HashSet<>();

  private Branch cluster = new Branch(random).elect().nameAStart();
  private FileLog log;

  /** Whether logs have files that name no membership, and so readers must bring their eras. */
  private boolean spools;

  @BeforeEach
  void create() throws IOException {
    FileLog.create(CrashDisk.withoutSyncs(), folder());
    open();
    log.noteMembership(0, Membership.getDefaultInstance());
  }

  @AfterEach
  void close() {
    log.close();
    assertThat(failures).isEmpty();
  }

  static IntStream seeds() {
    return IntStream.range(0, 90);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void throughForksElectionsResetsAndDamage(int seed) throws IOException {
    random.setSeed(seed * 7919L + 1);
    spools = seed % 3 == 0;
    for (int step = 0; step < 60; step++) {
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> cluster.write(random.nextInt(random.nextBoolean() ? 3 : 40));
        case 3 -> cluster.elect();
        case 4 -> cluster.nameAStart();
        case 5 -> goBackToOldDisks();
        case 6 -> logWritesThatNeverCommit();
        case 7 -> log.compact(random.nextLong(cluster.size()), 0);
        case 8 -> {
          log.close();
          open();
        }
        case 9 -> {
          log.close();
          List<SegmentFile> files = SegmentFile.list(folder());
          zeroASectorOf(files.get(random.nextInt(files.size())).path());
          copyACheckpoint();
        }
        default -> copyACheckpoint();
      }
      follow();
      if (step % 10 == 9) {
        List<Entry> served = served();
        assertThat(served).allMatch(entry -> cluster.has(HashChain.positionOf(entry)));
        assertThat(sound)
            .filteredOn(entry -> entry.getKind() != Entry.Kind.BARRIER)
            .filteredOn(entry -> entry.getIndex() <= log.base().getIndex())
            .filteredOn(entry -> cluster.has(HashChain.positionOf(entry)))
            .allMatch(Set.copyOf(served)::contains);
      }
    }
  }

  @Test
  void aLostBranchIsNotGivenThoughItsForkIsTrimmedAndBothHaveTheSameTerm() throws IOException {
    Branch restored = cluster.write(10).forkAfter(12).elect().nameAStart().write(200);
    cluster.elect().nameAStart().write(100);
    follow();
    log.cold().trim(0, 0, Instant.MIN);
    log.compact(60, 0);
    Branch lost = cluster;
    cluster = restored;
    copyACheckpoint();

    assertThat(log.holdsDetached(100)).isTrue();
    assertThat(served()).isEmpty();
    assertThat(Logs.proven(log, lost.cursorAt(99), 1, cluster.eras())).isEmpty();
  }

  @Test
  void aLogThatOutlivesItsStoreIsGivenThoughTheLeadHasMoved() throws IOException {
    cluster.write(60).elect().write(40);
    follow();
    log.cold().trim(0, 0, Instant.MIN);
    log.compact(50, 0);
    List<Entry> held = Logs.readAll(log);
    log.close();
    open();
    cluster.elect();
    copyACheckpoint();

    assertThat(served()).isEqualTo(held);
  }

  @Test
  void aZeroedSectorCostsOnlyTheRestOfItsFile() throws IOException {
    cluster.write(100);
    follow();
    log.close();
    zeroASectorOf(SegmentFile.list(folder()).get(3).path());
    copyACheckpoint();

    assertThat(sound).hasSizeBetween(80, 101);
    assertThat(served()).containsExactlyInAnyOrderElementsOf(sound);
  }

  @Test
  void filesThatNameNoMembershipAreProvedByTheStateThatTheyLedTo() {
    startNameless();
    log.noteMembership(20, cluster.stateAt(20).getMembership());
    List<Entry> held = Logs.readAll(log);
    copyACheckpoint();

    assertThat(served()).isEqualTo(held);
  }

  @Test
  void orByTheEraOfACursorThatTheyFollow() {
    startNameless();
    copyACheckpoint();
    Branch other = cluster.forkAfter(5).elect().nameAStart().write(200);

    assertThat(served()).isEmpty();
    assertThat(Logs.proven(log, other.cursorAt(20), 1, other.eras())).isEmpty();
    assertThat(Logs.proven(log, cluster.cursorAt(20), 1, other.eras())).isEmpty();
    assertThat(Logs.proven(log, cluster.cursorAt(20), 1, cluster.eras())).hasSize(1);
    assertThat(served()).isEqualTo(cluster.between(10, 103));
  }

  @Test
  void whichServesForItsOwnTermThoughTheMembershipHasChanged() {
    startNameless();
    cluster.nameAStart();
    copyACheckpoint();

    assertThat(Logs.proven(log, cluster.cursorAt(20), 1, cluster.eras())).hasSize(1);
    assertThat(served()).isEqualTo(cluster.between(10, 62));
  }

  @Test
  void aCursorWithALostHashAndThePresentEraProvesNothingAcrossTheFork() {
    startNameless();
    Branch lost = cluster;
    cluster = lost.forkAfter(30).elect().nameAStart().write(200);
    copyACheckpoint();

    for (long index = 31; index < lost.size(); index++) {
      long era = cluster.eras().applyAsLong(index);
      LogPosition mixed = new LogPosition(0, index, era, lost.at(index).getHash());
      assertThat(Logs.proven(log, mixed, 1, cluster.eras())).as("after %d", index).isEmpty();
    }
    assertThat(Logs.proven(log, cluster.cursorAt(30), 1, cluster.eras())).isEmpty();
    assertThat(Logs.proven(log, cluster.cursorAt(29), 4000, cluster.eras())).hasSize(1);
  }

  @Test
  void norOnceTheForkIsTrimmed() {
    startNameless();
    long lostHash = cluster.at(20).getHash();
    cluster = cluster.forkAfter(5).elect().nameAStart().write(200);
    copyACheckpoint();
    LogPosition mixed = new LogPosition(0, 20, cluster.eras().applyAsLong(20), lostHash);

    assertThat(Logs.proven(log, mixed, 1, cluster.eras())).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/one-cursor-unlocks-a-lost-branch.md",
      withExceptions = AssertionError.class)
  void norIfBothBranchesAlsoHaveTheSameTerm() {
    cluster.write(3).elect().nameAStart();
    startNameless();
    long lostHash = cluster.at(20).getHash();
    cluster = cluster.forkAfter(5).elect().nameAStart().write(200);
    copyACheckpoint();
    LogPosition mixed = new LogPosition(0, 20, cluster.eras().applyAsLong(20), lostHash);

    assertThat(Logs.proven(log, mixed, 1, cluster.eras())).isEmpty();
  }

  @Test
  void andSoAreThoseAfterAnElection() {
    startNameless();
    copyACheckpoint();

    assertThat(Logs.proven(log, cluster.cursorAt(62), 1, cluster.eras())).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/kept-log-gives-a-lost-branch.md",
      withExceptions = AssertionError.class)
  void evenIfAVoterHasRebootedSince() {
    startNameless();
    cluster.nameAStart();
    copyACheckpoint();

    assertThat(Logs.proven(log, cluster.cursorAt(62), 1, cluster.eras())).hasSize(1);
  }

  @Test
  void anArchivesPositionProvesThemThoughTheVotersHaveSinceRestarted() {
    startNameless();
    cluster.elect().nameAStart();
    copyACheckpoint();

    assertThat(afterStored(cluster.at(20))).isEqualTo(cluster.between(20, 21));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 9, 10, 30, 61, 62, 63, 80})
  void butNeverALostBranch(int fork) {
    startNameless();
    Branch lost = cluster;
    cluster = lost.forkAfter(fork).elect().nameAStart().write(200);
    copyACheckpoint();

    for (long index = 10; index < lost.size(); index++) {
      assertThat(afterStored(lost.at(index)))
          .allMatch(entry -> cluster.has(HashChain.positionOf(entry)));
    }
    assertThat(served()).allMatch(entry -> cluster.has(HashChain.positionOf(entry)));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/archiver-goes-on-in-a-lost-branch.md",
      withExceptions = AssertionError.class)
  void notEvenIfAnOldDiskBroughtBackWritesThatHadNotCommitted() {
    Branch deposed = cluster.write(3).forkAfter(5).write(30);
    cluster.elect();
    startNameless();
    Position lost = cluster.at(20);
    cluster = deposed.elect().nameAStart().write(200);
    copyACheckpoint();

    assertThat(afterStored(lost)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/upgrade-hides-a-kept-log.md",
      withExceptions = AssertionError.class)
  void anArchivesPositionProvesThemAfterAnEarlierPowerCut() {
    cluster.write(3).elect().nameAStart();
    startNameless();
    copyACheckpoint();

    assertThat(afterStored(cluster.at(20))).isEqualTo(cluster.between(20, 21));
  }

  @Test
  void theSameMembershipDoesNotProveTheTermOfALeaderThatCommittedNothing() {
    startNameless();
    cluster = cluster.forkAfter(62).electInALaterTerm().write(200);
    copyACheckpoint();

    assertThat(afterStored(cluster.at(20))).hasSize(1);
    assertThat(afterStored(cluster.at(62))).isEmpty();
    assertThat(served()).isEqualTo(cluster.between(10, 62));
  }

  /** The next entry for a reader that has stored no era. */
  private List<Entry> afterStored(Position stored) {
    Lineage lineage = Lineage.of(cluster.stateAt(cluster.size()));
    long index = stored.getIndex();
    LogPosition cursor = new LogPosition(0, index, lineage.onlyEraAt(index), stored.getHash());
    return Logs.proven(log, cursor, 1, lineage::eraAt);
  }

  /** As release 0.4.0 leaves a log. */
  private void startNameless() {
    cluster.write(60).elect().write(40);
    log.reset(cluster.at(10));
    follow();
  }

  private void goBackToOldDisks() {
    long lost = random.nextLong(Math.min(cluster.size() - 1, random.nextBoolean() ? 5 : 80));
    cluster = cluster.forkAfter(cluster.size() - lost);
    for (int elections = random.nextInt(3); elections >= 0; elections--) {
      cluster.elect();
    }
    cluster.nameAStart().write(random.nextInt(60));
    copyACheckpoint();
  }

  private void logWritesThatNeverCommit() {
    long shared = cluster.size();
    Branch deposed = cluster.forkAfter(shared).write(1 + random.nextInt(30));
    if (random.nextBoolean()) {
      deposed.nameAStart().write(20);
    }
    deposed.between(shared, deposed.size()).forEach(log::append);
    cluster.elect().write(random.nextInt(60));
    if (random.nextBoolean()) {
      log.truncateAfter(shared);
    } else {
      copyACheckpoint();
    }
  }

  /** The log may spool some writes before the checkpoint tells their membership. */
  private void copyACheckpoint() {
    cluster.write(1 + random.nextInt(20));
    log.resetKeeping(cluster.at(cluster.size()));
    sound.removeIf(entry -> entry.getIndex() > cluster.size());
    long installed = cluster.size();
    cluster.write(spools ? random.nextInt(30) : 0);
    follow();
    log.noteMembership(installed, cluster.stateAt(installed).getMembership());
  }

  private void follow() {
    for (Entry entry : cluster.between(log.last().getIndex(), cluster.size())) {
      log.append(entry);
      sound.add(entry);
    }
    Calls.finish(log::sync);
  }

  /** Then salvages the closed log, and starts an empty one. */
  private void zeroASectorOf(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int at = Math.min(bytes.length, 512 * (1 + random.nextInt(6)));
    int from = Math.max(0, at - 200);
    String rest = new String(bytes, from, bytes.length - from, ISO_8859_1);
    sound.removeIf(
        entry ->
            !entry.getPayload().isEmpty()
                && rest.contains(entry.getPayload().toString(ISO_8859_1)));
    Arrays.fill(bytes, at, Math.min(bytes.length, at + 512), (byte) 0);
    Files.write(file, bytes);
    LogSalvage.keepAll(CrashDisk.withoutSyncs(), folder());
    Disk.deleteTree(folder());
    create();
  }

  /** All that a reader could get from before the log's base. */
  private List<Entry> served() {
    LongUnaryOperator eras = cluster.eras();
    List<Entry> served = new ArrayList<>();
    for (long next = 1; next <= log.base().getIndex(); ) {
      long from = next;
      long era = spools ? eras.applyAsLong(from - 1) : LogPosition.UNKNOWN;
      LogPosition cursor = new LogPosition(0, from - 1, era, cluster.at(from - 1).getHash());
      List<Entry> page =
          from > log.coldBaseIndex()
              ? Calls.result(done -> log.fetchCold(from, 1000, done))
              : Logs.proven(log, cursor, 1000, eras);
      served.addAll(page);
      next += Math.max(1, page.size());
    }
    return served;
  }

  private Path folder() {
    return temp.resolve("log");
  }

  private void open() throws IOException {
    log = Logs.open(folder(), Logs.TINY, CrashDisk.withoutSyncs(), failures::add);
    log.cold().trim(Long.MAX_VALUE, 0, Instant.MIN);
  }
}

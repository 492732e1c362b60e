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
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.history.SpoolMembership;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.FeedRefusal;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.PeerMessage;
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

  /** Whether the log spools entries after it starts afresh, and the copy then never finishes. */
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
    cluster = restored;
    copyACheckpoint();

    assertThat(log.holdsDetached(100)).isTrue();
    assertThat(served()).isEmpty();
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

  @ParameterizedTest
  @ValueSource(ints = {5, 9, 10, 30, 61, 62, 63, 80, 103})
  void andOtherwiseByNothing(int fork) {
    startNameless();
    cluster = cluster.forkAfter(fork).elect().nameAStart().write(200);
    copyACheckpoint();

    assertThat(log.holdsDetached(20)).isTrue();
    assertThat(served()).isEmpty();
  }

  @Test
  void theSpoolOfACopyThatNeverFinishedIsGivenThoughAVoterHasRebootedSince() {
    startNameless();
    new SpoolMembership(log).onMessage(refusal(10, 30));
    cluster.nameAStart();
    copyACheckpoint();

    assertThat(served()).isEqualTo(cluster.between(10, 103));
  }

  @Test
  void soIsOneThatHeardOnlyAManifestFromAheadOfIt() {
    SpoolMembership spool = new SpoolMembership(log);
    cluster.write(60).elect().write(40);
    log.reset(cluster.at(10));
    spool.onMessage(manifest(90));
    follow();
    spool.poll();
    cluster.nameAStart();
    copyACheckpoint();

    assertThat(served()).isEqualTo(cluster.between(10, 103));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 10, 11, 30, 61, 62, 63, 64, 80, 103})
  void erasThatWereLearntLaterProveASpoolUpToAForkAndNoFurther(int fork) throws IOException {
    startNameless();
    cluster.nameAStart().write(10);
    follow();
    new SpoolMembership(log).onMessage(manifest(110));
    List<Entry> held = Logs.readAll(log);
    cluster = cluster.forkAfter(fork).elect().nameAStart().write(200);
    log.resetKeeping(cluster.at(105));
    log.close();
    open();

    assertThat(served())
        .isEqualTo(
            held.stream().filter(entry -> cluster.has(HashChain.positionOf(entry))).toList());
  }

  @Test
  void aRestartedLogCanTellAChildTheMembershipAtEachEntry() throws IOException {
    cluster.write(3).nameAStart().write(40).nameAStart().write(40);
    follow();
    log.close();
    open();
    log.noteMembership(80, cluster.stateAt(80).getMembership());

    for (long index = 2; index <= cluster.size(); index++) {
      assertThat(log.membershipAt(index)).isEqualTo(cluster.stateAt(index).getMembership());
    }
  }

  @Test
  void aSpoolTakesNoMembershipFromAnotherBranch() {
    startNameless();
    cluster = cluster.forkAfter(5).elect().nameAStart().write(200);
    SpoolMembership spool = new SpoolMembership(log);
    spool.onMessage(refusal(70, 80));
    spool.onMessage(manifest(90));
    copyACheckpoint();

    assertThat(served()).isEmpty();
  }

  @Test
  void aSpoolIsNotGivenOnceAnOldDiskHasBroughtBackWritesThatHadNotCommitted() {
    Branch deposed = cluster.write(3).forkAfter(5).write(30);
    cluster.elect();
    startNameless();
    new SpoolMembership(log).onMessage(refusal(10, 30));
    cluster = deposed.elect().nameAStart().write(200);
    copyACheckpoint();

    assertThat(log.holdsDetached(20)).isTrue();
    assertThat(served()).isEmpty();
  }

  /** What a node at an index tells one that is behind its log. */
  private PeerMessage refusal(long restartAt, long applied) {
    PeerMessage.Builder message = PeerMessage.newBuilder();
    message
        .getRelayBuilder()
        .getRefusalBuilder()
        .setReason(FeedRefusal.Reason.BEHIND)
        .setRestartAt(cluster.at(restartAt))
        .setApplied(cluster.stateAt(applied));
    return message.build();
  }

  private PeerMessage manifest(long index) {
    PeerMessage.Builder message = PeerMessage.newBuilder();
    message.getCatchUpBuilder().getManifestBuilder().setStateMetadata(cluster.stateAt(index));
    return message.build();
  }

  /** As a log is when it has started afresh, and as release 0.4.0 leaves one. */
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

  /** A log that spools hears only what other nodes say of their own states. */
  private void copyACheckpoint() {
    cluster.write(1 + random.nextInt(20));
    long base = cluster.size();
    log.resetKeeping(cluster.at(base));
    sound.removeIf(entry -> entry.getIndex() > base);
    if (!spools) {
      log.noteMembership(base, cluster.stateAt(base).getMembership());
      follow();
      return;
    }
    cluster.write(random.nextInt(30));
    if (random.nextInt(3) == 0) {
      cluster.nameAStart().write(random.nextInt(30));
    }
    long theirs = random.nextLong(base, cluster.size() + 1);
    SpoolMembership spool = new SpoolMembership(log);
    boolean isRefusal = random.nextBoolean();
    spool.onMessage(isRefusal ? refusal(base, theirs) : manifest(theirs));
    follow();
    spool.poll();
    follow();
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
      List<Entry> page =
          from > log.coldBaseIndex()
              ? Calls.result(done -> log.fetchCold(from, 1000, done))
              : Logs.proven(log, from, 1000, eras);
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

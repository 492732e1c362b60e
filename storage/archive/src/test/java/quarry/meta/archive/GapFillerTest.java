package quarry.meta.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.protocol.wire.ChangeEntry;

class GapFillerTest extends ArchiveFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gapsAreFilledAsFarBackAsANodeThatReturnsHasTheEntries(boolean restarts) throws IOException {
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      churn(archiver, 4);
      miss(archiver, 13);
      churn(archiver, 2);
      miss(archiver, 7);
      // This gap follows a file that is still empty.
      assertThat(miss(archiver, 11).gaps()).hasSize(3);
      if (!restarts) {
        assertFilled(archiver);
        return;
      }
    }
    try (Archiver archiver = archiver()) {
      assertFilled(archiver);
    }
  }

  @Test
  void aNodeThatHasOnlyTheEndOfAGapShortensIt() throws IOException {
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      Gap gap = miss(archiver, 12).gaps().getFirst();
      long middle = gap.to().index() - 6;
      Archive archive = withLogAfter(archiver, middle);

      assertThat(archive.missingEntries())
          .extracting(it -> it.to().index())
          .containsExactly(middle);
      assertThat(archive.gaps()).as("no base leads to those entries").containsExactly(gap);
      assertExact(archive);
    }
  }

  @Test
  void aLogThatIsTrimmedDuringEachQuestionStillGivesAGapsEnd() throws IOException {
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      long end = miss(archiver, 200).gaps().getFirst().to().index();
      cluster.trimmedDuringRefusal = 1;
      withLogAfter(archiver, 20);
      for (int step = 0; step < 30; step++) {
        archiver.step();
      }
      Archive archive = catchUp(archiver);

      assertThat(archive.missingEntries().getLast().to().index()).isLessThan(end / 2);
      assertExact(archive);
    }
  }

  /** Each node is away again before the next returns, and the log's time is sometimes reset. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void anEntryIsMissingOnlyIfNoNodeEverHadIt(int seed) throws IOException {
    Random random = new Random(seed);
    int last = 30;
    boolean[] wasOffered = new boolean[last + 1];
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      while (cluster.index() < last - 1) {
        if (random.nextInt(4) == 0) {
          cluster.resetTime(150, true);
        } else {
          cluster.churn(1);
        }
      }
      miss(archiver, 1);
    }
    for (int node = 0; node < 12; node++) {
      cluster.keptAfter = node < 11 ? random.nextInt(1, last) : 1;
      cluster.keptThrough =
          node < 11 ? Math.min(last, cluster.keptAfter + random.nextInt(1, 8)) : last;
      Arrays.fill(wasOffered, (int) cluster.keptAfter + 1, (int) cluster.keptThrough + 1, true);
      try (Archiver archiver = archiver()) {
        withLogAfter(archiver, last);
        Archive archive = withLogAfter(archiver, last);
        for (int index = 2; index <= last; index++) {
          assertThat(archive.holdsChangesAfter(index - 1)).isEqualTo(wasOffered[index]);
        }
        assertExact(archive);
      }
    }
    Archive whole = Archive.open(folder());
    assertThat(whole.gaps()).isEmpty();
    for (ChangeEntry entry : cluster.entries.subList(0, last)) {
      long index = entry.getIndex();
      assertThat(stateAt(whole, index)).isEqualTo(cluster.stateAt(index));
      long timeMs = entry.getTimeMs() + 10;
      assertThat(whole.indexAt(timeMs))
          .isEqualTo(
              cluster.entries.stream()
                  .filter(e -> e.getTimeMs() <= timeMs)
                  .toList()
                  .getLast()
                  .getIndex());
    }
  }

  /** Some are a clone's. Each is away again before the next returns. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void aKeptLogIsTakenJustIfItsHashesLeadToWhatIsProved(int seed) throws IOException {
    Random random = new Random(seed);
    cluster.marksKept = true;
    long heldAfter;
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      heldAfter = miss(archiver, 39).end().index();
    }
    for (int node = 0; node < 12; node++) {
      cluster.keptAfter = random.nextLong(1, 40);
      cluster.keptThrough = Math.min(40, cluster.keptAfter + random.nextInt(1, 25));
      boolean isClone = random.nextBoolean();
      cluster.keptForksAfter =
          isClone ? random.nextLong(cluster.keptAfter, cluster.keptThrough) : Long.MAX_VALUE;
      // A start within a gap has no hash, and the entry after it has.
      long provedAt = Math.min(40, heldAfter + 1);
      if (Math.min(cluster.keptThrough, cluster.keptForksAfter) >= provedAt) {
        heldAfter = Math.min(heldAfter, cluster.keptAfter);
      }
      try (Archiver archiver = archiver()) {
        withLogAfter(archiver, 40);
        Archive archive = withLogAfter(archiver, 40);
        for (int index = 1; index < 40; index++) {
          assertThat(archive.holdsChangesAfter(index)).isEqualTo(index >= heldAfter);
        }
        assertExact(archive);
      }
    }
  }

  /** The clone's log ends before the present one begins, or goes on beside it. */
  @ParameterizedTest
  @ValueSource(ints = {20, 35})
  void anArchiverThatIsBehindLeavesAClonesKeptLogAndTakesTheLogAfterIt(int keptThrough)
      throws IOException {
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      cluster.churn(39);
      cluster.marksKept = true;
      cluster.keptAfter = 1;
      cluster.keptForksAfter = 12;
      cluster.keptThrough = keptThrough;
      Archive archive = withLogAfter(archiver, 30);

      assertExact(archive);
      assertThat(archive.holdsChangesAfter(keptThrough == 20 ? 30 : 35)).isTrue();
    }
  }

  @Test
  void aKeptLogThatLeadsToThePresentOneLeavesNoGap() throws IOException {
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      cluster.churn(39);
      cluster.marksKept = true;
      cluster.keptAfter = 1;
      cluster.keptThrough = 30;
      cluster.trimmedThrough = 30;
      Archive archive = catchUp(archiver);

      assertThat(archive.bases()).hasSize(1);
      assertEveryMoment(archive);
    }
  }

  @Test
  void theLogsFirstEntriesAreAddedWhileANodeHasThemAndAreNoMoments() throws IOException {
    cluster.churn(20);
    long begun = cluster.index();
    try (Archiver archiver = archiver()) {
      Archive archive = churn(archiver, 0);

      assertThat(entriesAfter(archive, 0)).isEqualTo(cluster.entries);
      assertThat(archive.indexAt(ModelCluster.START_MS - 1)).isZero();
      assertThat(archive.firstMoment().index()).isEqualTo(begun);
      assertThat(archive.gaps()).isEmpty();
      assertExact(churn(archiver, 3));
    }
  }

  /** Nothing tells that log from a clone's. */
  @Test
  @ExpectedToFail(
      value = "journal/archiver-proves-kept-logs.md",
      withExceptions = AssertionError.class)
  void soAreThoseOfAKeptLogThatEndsInAGap() throws IOException {
    cluster.churn(40);
    cluster.marksKept = true;
    cluster.keptThrough = 20;
    cluster.trimmedThrough = 30;
    try (Archiver archiver = archiver()) {
      assertThat(churn(archiver, 0).holdsChangesAfter(0)).isTrue();
    }
  }

  @Test
  void firstEntriesThatLeaveTheLogMeanwhileMakeNoGap() throws IOException {
    cluster.churn(20);
    long begun = cluster.index();
    Queue<Runnable> questions = new ArrayDeque<>();
    gapThread = questions::add;
    try (Archiver archiver = archiver()) {
      archiver.step();
      questions.remove().run();
      archiver.step();
      cluster.trimmedThrough = begun;
      questions.remove().run();
      cluster.nowMs += 2 * GapFiller.LONGEST_RETRY_MS;
      Archive archive = churn(archiver, 3);
      cluster.nowMs += 2 * GapFiller.LONGEST_RETRY_MS;
      archiver.step();

      assertThat(questions).isEmpty();
      assertThat(archive.gapAfter(0).orElseThrow().to().index()).isEqualTo(begun);
      assertThat(archive.firstMoment().index()).isEqualTo(begun);
      assertThat(archive.gaps()).isEmpty();
      assertThat(archive.missingEntries()).isEmpty();
      assertExact(archive);
    }
    cluster.trimmedThrough = 0;
    gapThread = Runnable::run;
    try (Archiver archiver = archiver()) {
      assertThat(entriesAfter(catchUp(archiver), 0)).isEqualTo(cluster.entries);
    }
  }

  @Test
  void theFirstEntriesTakeAtMostAQuarterOfTheFreeRoom() throws IOException {
    cluster.churn(200);
    gapThread = _ -> {};
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
    }
    long room = cluster.entries.stream().mapToLong(ChangeEntry::getSerializedSize).sum();
    for (int start = 0; start < 3; start++) {
      try (ArchiveWriter writer =
          new ArchiveWriter(new FolderSink(folder(), NO_SYNCS), cluster::monotonicMs)) {
        GapFiller.Room free = () -> room - writer.current().changeBytes();
        GapFiller filler =
            new GapFiller(writer, cluster, Runnable::run, cluster::monotonicMs, free);
        while (filler.step()) {
          cluster.nowMs++;
        }
        assertThat(writer.current().changeBytes()).isBetween(1L, room / 4);
        assertExact(writer.current());
      }
    }
  }

  @Test
  void aShorterRetentionFreesTheFirstEntriesAtOnce() throws IOException {
    cluster.churn(20);
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      assertThat(churn(archiver, 30).start().index()).isZero();
    }
    try (Archiver archiver = archiver(new ArchiveOptions(ofSeconds(1), null))) {
      Archive archive = catchUp(archiver);
      assertThat(archive.start()).isEqualTo(archive.bases().getFirst());
      assertExact(archive);
    }
  }

  @Test
  void halfFetchedFirstEntriesAreNoGap() throws IOException {
    cluster.churn(20);
    Queue<Runnable> questions = new ArrayDeque<>();
    gapThread = questions::add;
    try (Archiver archiver = archiver()) {
      archiver.step();
      questions.remove().run();
      archiver.step();

      Archive archive = archiver.archive().orElseThrow();
      assertThat(archive.holes()).isNotEmpty();
      assertThat(archive.gaps()).isEmpty();
    }
  }

  private void assertFilled(Archiver archiver) throws IOException {
    Archive partly = withLogAfter(archiver, 10);
    assertThat(partly.gaps()).extracting(gap -> gap.from().index()).containsExactly(5L);
    assertExact(partly);

    Archive whole = withLogAfter(archiver, 5);
    assertThat(whole.gaps()).isEmpty();
    assertEveryMoment(whole);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aResetOfTheLogsTimeInAGapOrAtItsEndIsFound(int entriesAfter) throws IOException {
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      cluster.logTimeMs += 1_000_000;
      cluster.churn(2);
      cluster.logTimeMs -= 1_000_000;
      miss(archiver, 1 + entriesAfter);
      churn(archiver, 3);
      Archive archive = withLogAfter(archiver, 0);

      assertThat(archive.gaps()).isEmpty();
      assertExact(archive);
      for (ChangeEntry entry : cluster.entries.subList(3, cluster.entries.size() - 1)) {
        assertThat(archive.indexAt(entry.getTimeMs())).isEqualTo(entry.getIndex());
      }
    }
  }

  @Test
  void changesAreFollowedWhileAQuestionWaitsAndItsGapMayExpire() throws IOException {
    Queue<Runnable> questions = new ArrayDeque<>();
    gapThread = questions::add;
    try (Archiver archiver = archiver(new ArchiveOptions(ofSeconds(3), ofSeconds(2)))) {
      catchUp(archiver);
      miss(archiver, 9);
      for (int round = 0; round < 5; round++) {
        churn(archiver, 20);
      }
      assertThat(questions).hasSize(1);
      cluster.trimmedThrough = 0;
      questions.remove().run();

      Archive archive = churn(archiver, 1);
      assertThat(archive.start().index()).isGreaterThan(10);
      assertExact(archive);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedFileBeforeAGapStopsNeitherItsFillingNorTheArchiver(boolean isMissing)
      throws IOException {
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      churn(archiver, 4);
      Archive archive = miss(archiver, 13);
      Path file = folderOf(archive).pathOf(archive.files().getFirst());
      if (isMissing) {
        Files.delete(file);
      } else {
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1));
      }
      archive = withLogAfter(archiver, 0);

      assertThat(entriesAfter(archive, 5)).isEqualTo(cluster.entries.subList(5, 19));
      assertThat(String.join("\n", Verification.run(archive, temp, _ -> {})))
          .contains(file.toString());
    }
  }

  /** Lets this many entries leave every log before the archiver has read them. */
  private Archive miss(Archiver archiver, int entries) throws IOException {
    cluster.churn(entries);
    cluster.trimmedThrough = cluster.index();
    return catchUp(archiver);
  }

  private Archive withLogAfter(Archiver archiver, long index) throws IOException {
    cluster.trimmedThrough = index;
    // The rest of the round that is under way, and then a whole one.
    for (int step = 0; step < 10; step++) {
      cluster.nowMs += GapFiller.LONGEST_RETRY_MS;
      archiver.step();
    }
    return churn(archiver, 1);
  }

  private void assertEveryMoment(Archive archive) throws IOException {
    assertExact(archive);
    for (ChangeEntry entry : cluster.entries.subList(0, cluster.entries.size() - 1)) {
      assertThat(stateAt(archive, entry.getIndex())).isEqualTo(cluster.stateAt(entry.getIndex()));
      assertThat(archive.indexAt(entry.getTimeMs())).isEqualTo(entry.getIndex());
    }
  }
}

package quarry.meta.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.archive.ModelCluster.State;
import quarry.meta.files.DurableFiles;
import quarry.meta.follow.OutsideClock;
import quarry.meta.follow.WitnessedTime;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;

/** Archives a model, and compares the two. Bases are copied on the caller's thread. */
abstract class ArchiveFixture {
  static final DurableFiles NO_SYNCS =
      new DurableFiles() {
        @Override
        public void sync(Path file, FileChannel channel) {}

        @Override
        public void syncFolder(Path folder) {}
      };

  @TempDir Path temp;
  ModelCluster cluster = new ModelCluster();

  /** That of the newest archiver. */
  ModelSource scans = new ModelSource(cluster);

  Executor gapThread = Runnable::run;

  Path folder() {
    return temp.resolve("archive");
  }

  static ArchiveFolder folderOf(Archive archive) {
    return (ArchiveFolder) archive.store;
  }

  Archiver archiver(ArchiveOptions options) throws IOException {
    return archiver(folder(), options, NO_SYNCS);
  }

  Archiver archiver(Path folder, ArchiveOptions options, DurableFiles disk) throws IOException {
    return archiver(folder, options, disk, Runnable::run);
  }

  Archiver archiver(ArchiveOptions options, Executor baseThread) throws IOException {
    return archiver(folder(), options, NO_SYNCS, baseThread);
  }

  private Archiver archiver(
      Path folder, ArchiveOptions options, DurableFiles disk, Executor baseThread)
      throws IOException {
    return archiver(new FolderSink(folder, disk), options, baseThread);
  }

  Archiver archiver(ArchiveSink sink, ArchiveOptions options, Executor baseThread) {
    scans = new ModelSource(cluster);
    return new Archiver(
        sink, cluster, scans, options, outsideClock(), cluster::monotonicMs, baseThread, gapThread);
  }

  /** Agrees with any time, since few stories keep the model's two clocks together. */
  OutsideClock outsideClock() {
    return new OutsideClock() {
      @Override
      public long millis() {
        return cluster.millis();
      }

      @Override
      public WitnessedTime compare(WitnessedTime known, long lastIndex, long lastEntryMs) {
        return known.agreedAt(lastEntryMs);
      }

      @Override
      public WitnessedTime afterSteps(WitnessedTime known, List<ClockDoubt> doubts) {
        return known;
      }
    };
  }

  Archiver archiver() throws IOException {
    return archiver(ArchiveOptions.UNCHANGED);
  }

  /** Reads all that there is, and lets the time pass after which it is durable. */
  Archive catchUp(Archiver archiver) throws IOException {
    for (int round = 0; round < 2; round++) {
      while (archiver.step()) {
        cluster.nowMs++;
      }
      cluster.nowMs += Archiver.BLOCK_MS;
    }
    Archive archive = archiver.archive().orElseThrow();
    assertThat(archive.end().index()).isEqualTo(cluster.index());
    return archive;
  }

  /** Archives this many more entries. */
  Archive churn(Archiver archiver, int entries) throws IOException {
    cluster.churn(entries);
    return catchUp(archiver);
  }

  State stateAt(Archive archive, long index) throws IOException {
    try (ArchivedNamespace namespace = archive.namespaceAt(index, temp)) {
      return State.of(namespace);
    }
  }

  static List<ChangeEntry> entriesAfter(Archive archive, long index) throws IOException {
    List<ChangeEntry> entries = new ArrayList<>();
    try (ChangeReader reader = archive.changesAfter(index)) {
      for (ChangePage page; (page = reader.next()) != null; ) {
        entries.addAll(page.getEntriesList());
      }
    }
    return entries;
  }

  /** It holds each entry once and has a base for each moment, but for its gaps, and verifies. */
  void assertExact(Archive archive) throws IOException {
    long from = archive.start().index();
    for (Gap gap : archive.holes()) {
      assertHolds(archive, from, gap.from().index());
      from = gap.to().index();
    }
    assertHolds(archive, from, archive.end().index());
    assertThat(Verification.run(archive, temp, _ -> {})).isEmpty();

    long newestBase = archive.bases().stream().mapToLong(Point::index).max().orElse(0);
    for (long index = archive.firstMoment().index() + 1; index <= newestBase; index++) {
      assertThat(archive.baseFor(index).isEmpty())
          .as("no base leads to %d", index)
          .isEqualTo(isInGap(archive, index));
    }
  }

  private static boolean isInGap(Archive archive, long index) {
    return archive.gaps().stream()
        .anyMatch(gap -> gap.from().index() < index && index < gap.to().index());
  }

  private void assertHolds(Archive archive, long after, long through) throws IOException {
    assertThat(entriesAfter(archive, after))
        .isEqualTo(cluster.entries.subList((int) after, (int) through));
    if (archive.baseFor(through).isPresent()) {
      assertThat(stateAt(archive, through)).isEqualTo(cluster.stateAt(through));
    }
  }
}

package quarry.meta.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.meta.archive.CrashingDisk.Image;

class ArchiverCrashTest extends ArchiveFixture {
  private static final ArchiveOptions SHORT = new ArchiveOptions(ofSeconds(3), ofSeconds(2));

  /** What a crash left, when the archiver had reported this index durable. */
  private record Crashed(Image image, long durableIndex) {}

  private final List<Crashed> crashes = new ArrayList<>();
  private final Set<Object> seen = new HashSet<>();
  private long durableIndex;

  @Test
  void aCrashAtAnyStepLosesNothingDurableAndIsResumedWithNoGapOrRepeat() throws IOException {
    Gap realGap = liveThroughBasesRetentionAndAGap();
    assertThat(crashes).hasSizeGreaterThan(150);
    // The log is whole again, so that any gap after a restart would be the archiver's fault.
    cluster.trimmedThrough = 0;

    for (int i = 0; i < crashes.size(); i++) {
      Crashed crashed = crashes.get(i);
      Path folder = crashed.image.writeTo(temp.resolve("crash-" + i));
      if (crashed.durableIndex > 0) {
        Archive left = Archive.open(folder);
        assertThat(left.end().index()).isGreaterThanOrEqualTo(crashed.durableIndex);
        assertExact(left);
      }
      cluster.pinsFrom = i % 2 == 0 ? 0 : Long.MAX_VALUE;
      ArchiveOptions keepAll = new ArchiveOptions(ofSeconds(9999), null);
      try (Archiver again =
          new Archiver(
              folder, cluster, keepAll, NO_SYNCS, cluster, cluster::monotonicMs, Runnable::run)) {
        catchUp(again);
        Archive resumed = catchUp(again);
        assertThat(resumed.gaps()).isSubsetOf(realGap);
        assertThat(resumed.baseFor(cluster.index())).isPresent();
        assertExact(resumed);
        try (Stream<Path> files = Files.walk(folder)) {
          assertThat(files.filter(Files::isRegularFile).mapToLong(f -> f.toFile().length()).sum())
              .as("nothing is left over after %s number %d", crashed.image.crash(), i)
              .isEqualTo(
                  resumed.baseBytes()
                      + resumed.changeBytes()
                      + Files.size(folder.resolve("manifest")));
        }
      }
    }
  }

  private Gap liveThroughBasesRetentionAndAGap() throws IOException {
    Path folder = temp.toRealPath().resolve("archive");
    CrashingDisk disk =
        new CrashingDisk(folder, Files.createDirectory(temp.resolve("links")), this::keep);
    cluster.churn(10);
    try (Archiver archiver =
        new Archiver(folder, cluster, SHORT, disk, cluster, cluster::monotonicMs, Runnable::run)) {
      Archive archive = catchUp(archiver);
      long start = archive.start().index();
      for (int round = 0; round < 7; round++) {
        durableIndex = archive.end().index();
        disk.crash();
        cluster.churn(11);
        if (round == 5) {
          cluster.trimmedThrough = cluster.index();
        }
        archive = catchUp(archiver);
      }
      assertThat(archive.start().index()).as("retention has run").isGreaterThan(start);
      return archive.gaps().getFirst();
    }
  }

  private void keep(Image image) {
    TreeMap<Path, Integer> contents = new TreeMap<>();
    image.files().forEach((path, bytes) -> contents.put(path, Arrays.hashCode(bytes)));
    if (seen.add(List.of(contents, durableIndex))) {
      crashes.add(new Crashed(image, durableIndex));
    }
  }
}

package quarry.meta.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.commons.io.function.IORunnable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import quarry.meta.archive.wire.BaseFile;
import quarry.meta.archive.wire.Manifest;
import quarry.meta.remote.BucketException;
import quarry.meta.remote.Location.Remote;

/** Every archiver here starts on a new machine, with an empty disk. */
class BucketArchiveTest extends ArchiveFixture {
  private static final ArchiveOptions SHORT = new ArchiveOptions(ofSeconds(3), ofSeconds(2));
  private static final ArchiveOptions LONG = new ArchiveOptions(ofSeconds(9999), ofSeconds(9999));

  private final ModelBucket bucket = new ModelBucket();
  private final Remote root = new Remote(bucket, "meta");
  private IORunnable watch = () -> {};
  private Executor sweepThread = Runnable::run;
  private long durableIndex;

  @Test
  void losingTheMachineAtAnyStepLosesNothingThatWasReportedDurable() throws IOException {
    Map<Map<String, ByteString>, Long> images = new LinkedHashMap<>();
    bucket.aroundWrite = () -> images.put(Map.copyOf(bucket.objects), durableIndex);
    liveThroughBasesAndRetention();
    bucket.aroundWrite = () -> {};
    assertThat(images).hasSizeGreaterThan(50);

    for (var image : images.entrySet()) {
      bucket.objects.clear();
      bucket.objects.putAll(image.getKey());
      if (image.getValue() > 0) {
        assertThat(Archive.open(root).end().index()).isGreaterThanOrEqualTo(image.getValue());
        assertExact(Archive.open(root));
      }
      try (Archiver next = inBucket(new ArchiveOptions(ofSeconds(9999), null))) {
        catchUp(next);
        cluster.nowMs += 2_000;
        catchUp(next);
      }
      assertWhole();
      assertNothingIsLeftOver();
    }
  }

  @Test
  void lostRequestsAndLostRepliesCostOnlyTime() throws IOException {
    Random random = new Random(1);
    bucket.aroundWrite =
        () -> {
          if (random.nextInt(6) == 0) {
            throw new BucketException("connection reset", true, null);
          }
        };
    liveThroughBasesAndRetention();
    assertWhole();
  }

  @Test
  @Tag("slow")
  void anArchiverThatWakesAtAnyStepAfterATakeoverHarmsNothing() throws IOException {
    for (int step = 0; step < 150; step++) {
      cluster = new ModelCluster();
      bucket.objects.clear();
      AtomicInteger left = new AtomicInteger(step);
      bucket.aroundWrite =
          () -> {
            if (left.getAndDecrement() == 0) {
              try (Archiver second = inBucket(LONG)) {
                churn(second, 4);
                churn(second, 3);
              }
            }
          };
      assertThatThrownBy(this::followAGrowingLog)
          .as("step %d", step)
          .hasMessageContaining("another archiver has taken over");
      Archive archive = Archive.open(root);
      assertThat(archive.retention()).isEqualTo(LONG.retention());
      assertThat(archive.missingEntries()).isEmpty();
      assertExact(archive);
    }
  }

  @Test
  void aSweepThatRunsLateSparesWhatWasWrittenSince() throws IOException {
    List<Runnable> sweeps = new ArrayList<>();
    sweepThread = sweeps::add;
    liveThroughBasesAndRetention();
    int before = bucket.objects.size();
    sweeps.forEach(Runnable::run);
    assertThat(bucket.objects).hasSizeLessThan(before);
    assertWhole();

    liveThroughBasesAndRetention();
    sweeps.forEach(Runnable::run);
    assertWhole();
  }

  @Test
  void aSweepSparesABaseThatIsUploadedAndNotYetNamed() throws IOException {
    try (BucketSink sink = sink()) {
      sink.create(Manifest.getDefaultInstance());
      Files.writeString(sink.workFolder().nextBase(), "base");
      BaseFile staged = sink.stage(BaseFile.getDefaultInstance());
      sink.deleteLeftovers(Manifest.getDefaultInstance());
      assertThat(sink.store().locationOf(staged).read()).hasContent("base");
    }
  }

  @Test
  void aSecondArchiverIsRefusedWhileTheFirstWrites() throws IOException {
    try (Archiver first = inBucket(LONG)) {
      churn(first, 3);
      watch = () -> churn(first, 1);
      assertThatThrownBy(() -> inBucket(LONG)).hasMessageContaining("another archiver is writing");
      assertExact(churn(first, 3));
    }
  }

  @Test
  void anUnfitBucketIsRefused() {
    bucket.ignoresConditions = true;
    assertThatThrownBy(() -> inBucket(LONG)).hasMessageContaining("ignores If-Match");
    bucket.objects.clear();
    bucket.objects.put("meta/photos/a", ByteString.EMPTY);
    assertThatThrownBy(() -> inBucket(LONG)).hasMessageContaining("is not empty");
    assertThat(bucket.objects).hasSize(1);
  }

  @Test
  void aFolderThatWasCopiedToTheBucketGoesOnAndExpiresThere() throws IOException {
    try (Archiver local = archiver()) {
      catchUp(local);
      churn(local, 20);
    }
    try (Stream<Path> files = Files.walk(folder())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        bucket.upload("meta/" + folder().relativize(file), file, ofSeconds(1));
      }
    }
    try (Archiver moved = inBucket(LONG)) {
      assertThat(churn(moved, 5).start().index()).isZero();
    }
    assertWhole();
    liveThroughBasesAndRetention();
    assertThat(bucket.objects.keySet()).noneMatch(key -> key.endsWith(".changes"));
  }

  @Test
  void aReadFetchesNoBlockBeforeItsStart() throws IOException {
    Archive archive = archiveOfTenBlocks();
    bucket.gets.set(0);
    assertThat(entriesAfter(archive, cluster.index() - 1)).hasSize(1);
    assertThat(bucket.gets).hasValue(1);
  }

  @Test
  void verificationNamesAMissingOrDamagedBlock() throws IOException {
    Archive archive = archiveOfTenBlocks();
    var block = bucket.objects.lowerEntry("meta/manifest");
    bucket.objects.put(block.getKey(), block.getValue().substring(1));
    assertThat(Verification.run(archive, temp, _ -> {})).anyMatch(it -> it.contains("is damaged"));
    bucket.objects.remove(block.getKey());
    assertThat(Verification.run(archive, temp, _ -> {}))
        .anyMatch(it -> it.matches("s3://vault/meta/changes/.* is missing"));
  }

  /**
   * A damaged base is passed over in the search for wrong clocks, and an unreachable one is not.
   */
  @Test
  void aFailedRequestIsNotTakenForDamage() throws IOException {
    Archive archive = archiveOfTenBlocks();
    bucket.beforeRead =
        key -> {
          if (key.endsWith(".backup")) {
            throw new BucketException("access denied", false, null);
          }
        };
    assertThatThrownBy(() -> Verification.run(archive, temp, _ -> {})).hasMessage("access denied");
    assertThatThrownBy(() -> archive.indexAtMoment(cluster.entries.get(5).getTimeMs()))
        .hasMessageContaining("access denied");
  }

  @Test
  void aRefusedBaseEndsTheArchiver() throws IOException {
    bucket.beforeUpload =
        key -> {
          if (key.endsWith(".backup")) {
            throw new BucketException("access denied", false, null);
          }
        };
    try (Archiver archiver = inBucket(LONG)) {
      assertThatThrownBy(() -> churn(archiver, 3)).hasMessageContaining("access denied");
    }
  }

  private Archive archiveOfTenBlocks() throws IOException {
    try (Archiver archiver = inBucket(LONG)) {
      catchUp(archiver);
      for (int block = 0; block < 10; block++) {
        churn(archiver, 3);
      }
    }
    return Archive.open(root);
  }

  private void liveThroughBasesAndRetention() throws IOException {
    cluster.churn(10);
    try (Archiver archiver = inBucket(SHORT)) {
      long start = catchUp(archiver).start().index();
      for (int round = 0; round < 7; round++) {
        durableIndex = churn(archiver, 11).end().index();
      }
      assertThat(Archive.open(root).start().index()).as("retention has run").isGreaterThan(start);
    }
  }

  private void followAGrowingLog() throws IOException {
    try (Archiver archiver = inBucket(SHORT)) {
      for (int step = 0; step < 100; step++) {
        cluster.churn(4);
        cluster.nowMs += Archiver.BLOCK_MS;
        archiver.step();
      }
    }
  }

  private void assertWhole() throws IOException {
    Archive archive = Archive.open(root);
    assertThat(archive.missingEntries()).isEmpty();
    assertThat(archive.baseFor(cluster.index())).isPresent();
    assertExact(archive);
  }

  private void assertNothingIsLeftOver() throws IOException {
    ArchiveBucket store = new ArchiveBucket(root);
    Manifest manifest = store.readManifest();
    List<String> named = new ArrayList<>(List.of("meta/manifest", "meta/probe"));
    manifest.getBasesList().forEach(base -> named.add(store.locationOf(base).key()));
    manifest.getFilesList().forEach(file -> named.add(store.locationOf(file).key()));
    assertThat(bucket.objects.keySet()).allMatch(key -> named.stream().anyMatch(key::startsWith));
  }

  private Archiver inBucket(ArchiveOptions options) throws IOException {
    return archiver(sink(), options, Runnable::run);
  }

  private BucketSink sink() throws IOException {
    return new BucketSink(
        root, Files.createTempDirectory(temp, null), NO_SYNCS, watch, sweepThread);
  }
}

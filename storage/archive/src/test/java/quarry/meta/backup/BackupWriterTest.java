package quarry.meta.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.files.DurableFiles;
import quarry.meta.namespace.Tally;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ObjectRecord;

class BackupWriterTest {
  private static final int RANGES = 40;
  private static final BucketRecord BUCKET = BucketRecord.newBuilder().setName("bucket").build();

  /** Every third range is empty, and the others hold one object. */
  private static final List<Integer> FULL_RANGES =
      IntStream.range(0, RANGES).filter(range -> range % 3 != 0).boxed().toList();

  @TempDir Path temp;
  private final Queue<Integer> scanned = new ConcurrentLinkedQueue<>();

  @Test
  void rangesAreCopiedTogetherAndStoredInOrder() throws IOException {
    CompletableFuture<Boolean> thirdBegan = new CompletableFuture<>();
    backUp(
        "pin",
        range -> {
          if (range == 1) {
            thirdBegan.orTimeout(1, TimeUnit.MINUTES).join();
          } else if (range == 2) {
            thirdBegan.complete(true);
          }
        });

    assertWhole();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file())))
        .isEqualTo("rw-------");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 17, RANGES - 1})
  void aBackupThatWasCutShortGoesOnAfterItsLastWholeRange(int failing) throws IOException {
    cutShortAt(failing);
    Files.write(
        temp.resolve("b.qmb.partial/backup"), new byte[] {1, 2, 3}, StandardOpenOption.APPEND);

    backUp("pin", _ -> {});

    assertThat(scanned)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(failing, RANGES).boxed().toList());
    assertWhole();
  }

  @Test
  void aFailedWriteOfAWaitingRangeFailsTheBackup() throws IOException {
    DurableFiles failing =
        new DurableFiles() {
          @Override
          public void sync(Path file, FileChannel channel) throws IOException {
            if (file.endsWith("range-5")) {
              throw new IOException("Input/output error");
            }
          }
        };
    try (PartialBackup partial = new PartialBackup(file(), failing)) {
      Source source = new Source(Optional.of("pin"), _ -> {});
      assertThatThrownBy(() -> BackupWriter.write(source, partial, _ -> {}))
          .hasMessage("Input/output error");
    }
    assertThat(file()).doesNotExist();

    backUp("pin", _ -> {});
    assertWhole();
  }

  @Test
  void aBackupThatCannotBeReadBackGetsNoNameAndIsNotResumed() throws IOException {
    cutShortAt(17);
    Path unfinished = temp.resolve("b.qmb.partial/backup");
    byte[] bytes = Files.readAllBytes(unfinished);
    Arrays.fill(bytes, 200, 300, (byte) 0);
    Files.write(unfinished, bytes);

    assertThatThrownBy(() -> backUp("pin", _ -> {})).hasMessageContaining("could not be read back");
    assertThat(temp).isEmptyDirectory();

    backUp("pin", _ -> {});
    assertWhole();
  }

  @Test
  void nothingIsKeptFromAnotherSnapshot() throws IOException {
    cutShortAt(17);

    backUp("another pin", _ -> {});

    assertThat(scanned).hasSize(RANGES);
    assertWhole();
  }

  @Test
  void aFileThatEndsBetweenTwoFramesIsDamaged() throws IOException {
    cutShortAt(17);

    assertThatThrownBy(() -> BackupFile.verify(temp.resolve("b.qmb.partial/backup")))
        .hasMessageContaining("is damaged");
  }

  @Test
  void aLinkInPlaceOfTheFolderIsRefused() throws IOException {
    Path elsewhere = Files.createDirectory(temp.resolve("elsewhere"));
    Files.createSymbolicLink(temp.resolve("b.qmb.partial"), elsewhere);

    assertThatThrownBy(() -> backUp("pin", _ -> {})).hasMessageContaining("is in the way");
    assertThat(elsewhere).isEmptyDirectory();
  }

  @Test
  void aFinishedBackupThatACrashLeftLinkedIsNotWrittenAgain(@TempDir Path elsewhere)
      throws IOException {
    Path finished = Files.writeString(elsewhere.resolve("monday.qmb"), "finished");
    Files.createLink(
        Files.createDirectory(temp.resolve("b.qmb.partial")).resolve("backup"), finished);

    backUp("pin", _ -> {});

    assertWhole();
    assertThat(finished).hasContent("finished");
  }

  @Test
  void aSecondNameMadeWhileABackupRunsLetsNoOtherCommandIn(@TempDir Path snapshot)
      throws IOException {
    Path file = temp.resolve("b.qmb");
    try (PartialBackup running = new PartialBackup(file)) {
      running.append().write('1');
      Files.createLink(snapshot.resolve("backup"), temp.resolve("b.qmb.partial/backup"));

      assertThatThrownBy(() -> new PartialBackup(file))
          .isInstanceOf(OverlappingFileLockException.class);
      running.finish();
    }
    assertThat(file).hasContent("1");
  }

  @Test
  void aBackupWhoseFileWasRemovedDoesNotNameAnothersAsItsOwn() throws IOException {
    Path file = temp.resolve("b.qmb");
    PartialBackup first = new PartialBackup(file);
    Files.delete(temp.resolve("b.qmb.partial/backup"));
    try (PartialBackup second = new PartialBackup(file)) {
      try (first) {
        assertThatThrownBy(first::finish).hasMessageContaining("taken over");
      }
      second.append().write('2');
      second.finish();
    }
    assertThat(file).hasContent("2");
  }

  @Test
  void aLoadInPartsRefusesEveryFlippedByteCutAndMissingFrame() throws IOException {
    backUp("pin", _ -> {});
    assertThat(new BackupLoad(file(), 1).check()).isEqualTo(BackupFile.verify(file()));
    byte[] whole = Files.readAllBytes(file());
    List<Long> cuts = Lz4Frames.cut(file(), 1);
    assertThat(cuts).hasSize(RANGES + 3);

    // LZ4 ignores the top bit of the mark that ends a frame, which precedes its checksum.
    BackupInfo intact = BackupFile.verify(file());
    for (long cut : cuts.subList(1, cuts.size())) {
      byte[] harmless = whole.clone();
      harmless[(int) cut - 1 - Integer.BYTES] ^= (byte) 0x80;
      Files.write(file(), harmless);
      assertThat(new BackupLoad(file(), 1).check()).isEqualTo(intact);
    }

    List<byte[]> damaged = new ArrayList<>();
    for (int at = 0; at < whole.length; at += 3) {
      int bit = cuts.contains(at + 1L + Integer.BYTES) ? at % 7 : at % 8;
      damaged.add(whole.clone());
      damaged.getLast()[at] ^= (byte) (1 << bit);
      damaged.add(Arrays.copyOf(whole, at));
    }
    cuts.subList(0, cuts.size() - 1)
        .forEach(cut -> damaged.add(Arrays.copyOf(whole, cut.intValue())));
    ByteString bytes = ByteString.copyFrom(whole);
    ByteString beforeFullRange = bytes.substring(0, cuts.get(2).intValue());
    damaged.add(beforeFullRange.concat(bytes.substring(cuts.get(3).intValue())).toByteArray());
    damaged.add(bytes.concat(bytes.substring(cuts.get(RANGES + 1).intValue())).toByteArray());
    for (byte[] each : damaged) {
      Files.write(file(), each);
      assertThatThrownBy(() -> new BackupLoad(file(), 1).check())
          .hasMessageContaining("is damaged");
    }
  }

  private void cutShortAt(int failing) {
    IntConsumer cut =
        range -> {
          if (range == failing) {
            throw new IllegalStateException("cut off");
          }
        };
    assertThatThrownBy(() -> backUp("pin", cut)).hasMessage("cut off");
    assertThat(file()).doesNotExist();
    scanned.clear();
  }

  private void assertWhole() throws IOException {
    List<BucketObjects> runs = new ArrayList<>();
    BackupFile.read(
        file(),
        new BackupFile.Visitor() {
          @Override
          public void objects(BucketObjects run) {
            runs.add(run);
          }
        });
    assertThat(runs).isEqualTo(FULL_RANGES.stream().map(BackupWriterTest::run).toList());
    assertThat(temp.toFile().list()).containsExactly("b.qmb");
  }

  private Path file() {
    return temp.resolve("b.qmb");
  }

  private void backUp(String token, IntConsumer beforeRange) throws IOException {
    try (PartialBackup partial = new PartialBackup(file())) {
      IntConsumer noted = beforeRange.andThen(scanned::add);
      BackupWriter.write(new Source(Optional.of(token), noted), partial, _ -> {});
    }
  }

  private static BucketObjects run(int range) {
    return BucketObjects.newBuilder()
        .setBucket(BUCKET.getName())
        .addObjects(ObjectRecord.newBuilder().setKey(ByteString.copyFromUtf8("k" + (100 + range))))
        .build();
  }

  private record Source(Optional<String> token, IntConsumer beforeRange) implements BackupSource {
    @Override
    public String clusterId() {
      return "cluster";
    }

    @Override
    public long index() {
      return 7;
    }

    @Override
    public long loggedObjects() {
      return FULL_RANGES.size();
    }

    @Override
    public OptionalLong loggedDigest() {
      Tally tally = new Tally();
      tally.add(BUCKET);
      FULL_RANGES.forEach(range -> tally.add(run(range)));
      return OptionalLong.of(tally.digest());
    }

    @Override
    public SortedMap<String, ByteString> settings() {
      return new TreeMap<>();
    }

    @Override
    public List<BucketRecord> buckets() {
      return List.of(BUCKET);
    }

    @Override
    public int ranges() {
      return RANGES;
    }

    @Override
    public void scan(int range, Runs runs) throws IOException {
      beforeRange.accept(range);
      if (FULL_RANGES.contains(range)) {
        runs.accept(run(range));
      }
    }
  }
}

package quarry.meta.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.backup.BackupFile;
import quarry.meta.backup.BackupInfo;
import quarry.meta.backup.BackupSource;
import quarry.meta.backup.BackupWriter;
import quarry.meta.backup.ClusterCopy;
import quarry.meta.backup.PartialBackup;
import quarry.meta.backup.SmallCopies;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;

/** Backups and bases that are scanned without a pin, while the log goes on. */
class ClusterCopyTest extends ArchiveFixture {
  private static final int KEYS = 120;

  private Random random = new Random(1);

  @BeforeEach
  void fill() {
    for (int i = 0; i < KEYS; i++) {
      cluster.put(i % 2 == 0 ? "logs" : "logs-2", "k" + i);
    }
    cluster.commit();
    cluster.churn(5);
    scans = new ModelSource(cluster);
    scans.beforeEachPage = this::write;
  }

  @Test
  void aCopyThatIsKilledAndRefusedAgainAndAgainEndsExactlyAtItsIndex() throws IOException {
    for (int seed = 0; seed < 30; seed++) {
      random = new Random(seed);
      cluster = new ModelCluster();
      fill();
      scans.beforeEachPage =
          () -> {
            write();
            refuseIf(random.nextInt(15) == 0, ErrorCode.UNAVAILABLE);
          };
      int runs = 1;
      while (!scanUnlessKilled()) {
        runs++;
      }
      write();

      assertHoldsTheModel(backUp());
      assertThat(runs).as("seed %d", seed).isBetween(2, 60);
      assertThat(temp.resolve("b.qmb.scan")).doesNotExist();
      Files.delete(file());
    }
  }

  @Test
  void aSealedCopyCanBeSealedAgainAtALaterIndex() throws IOException {
    try (ClusterCopy copy = open()) {
      copy.scan(_ -> {});
      assertThat(copy.seal(pin()).ranges()).isGreaterThan(2);
    }
    int pages = scans.pages.size();
    cluster.churn(30);

    assertHoldsTheModel(backUp());
    assertThat(scans.pages).hasSize(pages);
  }

  @Test
  void copyingTheOtherRowsMayOutlastTheLog() throws IOException {
    try (ClusterCopy copy = open()) {
      copy.scan(_ -> {});
      write();
      BackupSource slow =
          before(
              "scanOtherRows",
              pin(),
              () -> {
                write();
                cluster.trimmedThrough = cluster.index();
              });
      long pinned = cluster.index();

      assertThat(copy.seal(slow).index()).isEqualTo(pinned);
    }
  }

  @Test
  void aScanThatIsAheadOfItsPinIsOfAnotherLog() throws IOException {
    scan();
    cluster = new ModelCluster();
    cluster.put("logs", "k0").commit();

    try (ClusterCopy copy = open()) {
      assertThatThrownBy(() -> copy.seal(pin()))
          .isInstanceOfSatisfying(
              QuarryException.class, e -> assertThat(ClusterCopy.hasLostLog(e)).isTrue());
    }
  }

  @Test
  void aChangeThatTheStreamLeavesOutFailsTheDigest() throws IOException {
    scan();
    cluster.put("logs", "k0").commit();
    cluster.put("logs", "k0").commit();
    cluster.entries.add(cluster.entries.removeLast().toBuilder().clearChanges().build());

    assertThatIOException().isThrownBy(this::backUp).withMessageContaining("digest");
    assertThat(file()).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.pages", "0.changes"})
  void aFlippedBitGivesNoBackup(String name) throws IOException {
    scan();
    flipABit(name);

    assertThatIOException().isThrownBy(this::backUp).withMessageContaining(name + " is damaged");
    assertThat(file()).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aScanWithADamagedStateOrAMissingFileStartsAgain(boolean isMissing) throws IOException {
    scan();
    if (isMissing) {
      Files.delete(temp.resolve("b.qmb.scan/1.changes"));
    } else {
      flipABit("state");
    }

    assertHoldsTheModel(backUp());
  }

  @Test
  void anArchiveGetsItsBasesThoughNoPinLastsForAScan() throws IOException {
    try (Archiver archiver = archiverWithShortPins()) {
      for (int round = 0; round < 6; round++) {
        cluster.nowMs += Archiver.BASE_RETRY_MS;
        cluster.churn(10);
        while (archiver.step()) {
          cluster.nowMs++;
        }
      }
      scans.beforeEachPage = () -> {};
      catchUp(archiver);
      Archive archive = catchUp(archiver);

      assertThat(archive.bases()).hasSizeGreaterThan(1);
      assertExact(archive);
      assertThat(folder().resolve("bases/next.backup.scan")).doesNotExist();
    }
  }

  @Test
  void anArchiverThatRestartsGoesOnWithItsScan() throws IOException {
    try (Archiver archiver = archiver(new ArchiveOptions(null, ofSeconds(2)))) {
      catchUp(archiver);
      scans.beforeEachPage = () -> refuseIf(scans.pages.size() == 50, ErrorCode.UNAVAILABLE);
      assertThat(churn(archiver, 25).bases()).hasSize(1);
    }

    try (Archiver archiver = archiver()) {
      Archive archive = churn(archiver, 5);

      assertThat(archive.bases()).hasSize(2);
      assertExact(archive);
      assertThat(scans.pages).hasSizeBetween(1, 25);
    }
  }

  private Archiver archiverWithShortPins() throws IOException {
    LogSource source =
        new LogSource() {
          @Override
          public Pinned pin(Optional<String> token) {
            Pinned fresh = cluster.pin(Optional.empty());
            return new Pinned(
                fresh.cursor(),
                fresh.timeMs(),
                fresh.oldReset(),
                fresh.unwatched(),
                lostAtAScan(fresh.namespace()),
                fresh.release());
          }

          @Override
          public Optional<Pinned> renew(String token) {
            return Optional.empty();
          }

          @Override
          public Page changesAfter(Cursor cursor, boolean patient) {
            return cluster.changesAfter(cursor, patient);
          }
        };
    ArchiveOptions options = new ArchiveOptions(null, ofSeconds(2));
    return new Archiver(
        new FolderSink(folder(), NO_SYNCS),
        source,
        scans,
        options,
        outsideClock(),
        cluster::monotonicMs,
        Runnable::run,
        gapThread);
  }

  private static BackupSource lostAtAScan(BackupSource pinned) {
    return before("scan", pinned, () -> refuseIf(true, ErrorCode.PIN_LOST));
  }

  private static BackupSource before(String call, BackupSource pinned, Runnable action) {
    return (BackupSource)
        Proxy.newProxyInstance(
            BackupSource.class.getClassLoader(),
            new Class<?>[] {BackupSource.class},
            (_, method, arguments) -> {
              if (method.getName().equals(call)) {
                action.run();
              }
              return method.invoke(pinned, arguments);
            });
  }

  private static void refuseIf(boolean refused, ErrorCode code) {
    if (refused) {
      throw QuarryException.of(Replies.error(code, ""));
    }
  }

  private void write() {
    for (int changes = 0; changes < 4; changes++) {
      String bucket = random.nextBoolean() ? "logs" : "logs-2";
      String key = "k" + random.nextInt(KEYS);
      if (random.nextBoolean()) {
        cluster.put(bucket, key);
      } else {
        cluster.delete(bucket, key, "");
      }
    }
    cluster.churn(1);
  }

  private boolean scanUnlessKilled() throws IOException {
    try (ClusterCopy copy = open()) {
      copy.scan(
          _ -> {
            if (random.nextInt(20) == 0) {
              throw new CancellationException();
            }
          });
      return true;
    } catch (QuarryException | CancellationException e) {
      return false;
    }
  }

  private void scan() throws IOException {
    try (ClusterCopy copy = open()) {
      copy.scan(_ -> {});
    }
  }

  private BackupInfo backUp() throws IOException {
    try (PartialBackup partial = new PartialBackup(file(), NO_SYNCS);
        ClusterCopy copy = open()) {
      copy.scan(_ -> {});
      BackupInfo info = BackupWriter.write(copy.seal(pin()), partial, _ -> {});
      assertThat(temp.resolve("b.qmb.scan")).isDirectoryNotContaining("glob:**.pages");
      copy.discard();
      return info;
    }
  }

  private void assertHoldsTheModel(BackupInfo info) throws IOException {
    List<ObjectRecord> objects = new ArrayList<>();
    BackupFile.read(
        file(),
        new BackupFile.Visitor() {
          @Override
          public void objects(BucketObjects run) {
            objects.addAll(run.getObjectsList());
          }
        });
    ModelCluster.State state = cluster.stateAt(cluster.index());
    assertThat(info.index()).isEqualTo(cluster.index());
    assertThat(info.digest()).isEqualTo(state.tally().digest());
    assertThat(objects).isEqualTo(state.objects().stream().map(run -> run.getObjects(0)).toList());
  }

  private void flipABit(String name) throws IOException {
    Path path = temp.resolve("b.qmb.scan").resolve(name);
    byte[] bytes = Files.readAllBytes(path);
    bytes[20] ^= 4;
    Files.write(path, bytes);
  }

  private BackupSource pin() {
    return cluster.pin(Optional.empty()).namespace();
  }

  private ClusterCopy open() throws IOException {
    return SmallCopies.open(file(), scans, NO_SYNCS);
  }

  private Path file() {
    return temp.resolve("b.qmb");
  }
}

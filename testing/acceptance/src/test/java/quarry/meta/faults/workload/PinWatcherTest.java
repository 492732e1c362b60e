package quarry.meta.faults.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.archive.Archive;
import quarry.meta.archive.wire.BaseFile;
import quarry.meta.archive.wire.ChangeFile;
import quarry.meta.archive.wire.LogPoint;
import quarry.meta.archive.wire.Manifest;
import quarry.meta.archive.wire.NextBase;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Snapshot;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;

/**
 * The test plays an archiver that lacks the base at index 5. The pins are a real node's, since a
 * watcher that could not ask about them would excuse every gap.
 */
@Tag("slow")
@SuppressWarnings("NullAway.Init") // JUnit sets the fields.
class PinWatcherTest {
  private static LocalCluster cluster;
  private static QuarryClient client;

  @TempDir Path folder;
  private final Snapshot pin = client.snapshot(1, Duration.ofMinutes(10));

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster =
        LocalCluster.start(new ClusterSpec(dir).voters(1).listeners(0).small().withoutLedgerview());
    client = QuarryClient.builder(cluster.describe().addresses()).build();
    client.createBucket("bucket");
  }

  @AfterAll
  static void stop() throws Exception {
    try {
      client.close();
    } finally {
      cluster.discard();
    }
  }

  @Test
  void aPinThatIsGivenUpThoughItsNodeHasItIsFound() throws IOException {
    PinWatcher watcher = watchAwaitedPin();
    assertThat(watcher.isWaiting()).isTrue();

    write(withoutBase());

    assertThat(watcher.problems())
        .containsExactly("the pin at index 5 was given up, and its node still had it");
  }

  @Test
  void aMissingBaseThatWasNeverAwaitedIsFound() throws IOException {
    write(withoutBase());

    assertThat(new PinWatcher(folder, client).problems())
        .singleElement()
        .asString()
        .contains("no pin was lost there");
  }

  @Test
  void aLostPinExcusesItsOwnGapAndNoOther() throws IOException {
    PinWatcher watcher = watchAwaitedPin();
    pin.close();
    assertThat(watcher.isWaiting()).isFalse();
    write(withoutBase());
    assertThat(watcher.problems()).isEmpty();

    write(withoutBase().addFiles(file(20, 30)));

    assertThat(watcher.problems()).singleElement().asString().contains("no base at index 20");
  }

  @Test
  void aPinThatBecameABaseIsNoProblem() throws IOException {
    PinWatcher watcher = watchAwaitedPin();

    write(withoutBase().addBases(0, base(5)));

    assertThat(watcher.isWaiting()).isFalse();
    assertThat(watcher.problems()).isEmpty();
  }

  @Test
  void aLaterBaseDoesNotExcuseAGapWhoseEndWasFetched() throws IOException {
    PinWatcher watcher = new PinWatcher(folder, client);
    write(withFirstBase().addFiles(file(20, 30)));
    watcher.step();

    write(withFirstBase().addFiles(part(15, 20)).addFiles(file(20, 30)).addBases(base(30)));

    assertThat(watcher.problems()).singleElement().asString().contains("no base at index 20");
  }

  @Test
  void thePartsOfAGapNeedNoBaseOfTheirOwn() throws IOException {
    write(
        withFirstBase()
            .addFiles(part(13, 14))
            .addFiles(part(15, 20))
            .addFiles(file(20, 30))
            .addBases(base(20)));

    assertThat(new PinWatcher(folder, client).problems()).isEmpty();
  }

  @Test
  void aGapThatFollowsAnothersPartIsJudgedByItself() throws IOException {
    write(
        withFirstBase()
            .addFiles(part(13, 14))
            .addFiles(part(15, 20))
            .addFiles(file(20, 30))
            .addBases(base(20))
            .addFiles(file(40, 50)));

    assertThat(new WholeGaps().in(Archive.open(folder)).entrySet())
        .extracting(whole -> whole.getValue().from().index() + " to " + whole.getKey())
        .containsExactly("12 to 20", "30 to 40");
  }

  private PinWatcher watchAwaitedPin() throws IOException {
    write(withoutBase().addEarlierBases(NextBase.newBuilder().setAt(at(5)).setToken(pin.token())));
    PinWatcher watcher = new PinWatcher(folder, client);
    watcher.step();
    return watcher;
  }

  private static Manifest.Builder withoutBase() {
    return Manifest.newBuilder()
        .setRetentionMs(Duration.ofDays(1).toMillis())
        .addFiles(file(5, 9))
        .addFiles(file(9, 12))
        .addBases(base(9));
  }

  private static Manifest.Builder withFirstBase() {
    return withoutBase().addBases(0, base(5));
  }

  /** Entries that were fetched from within a gap. */
  private static ChangeFile part(long start, long end) {
    return file(start, end).toBuilder().setStart(at(start).toBuilder().clearHash()).build();
  }

  private static ChangeFile file(long start, long end) {
    return ChangeFile.newBuilder().setStart(at(start)).setEnd(at(end)).build();
  }

  private static BaseFile base(long index) {
    return BaseFile.newBuilder().setAt(at(index)).setAddedAtSteadyMs(1).build();
  }

  private static LogPoint at(long index) {
    return LogPoint.newBuilder().setIndex(index).setHash(31 * index).build();
  }

  /** As docs/reference/formats.md describes it. */
  private void write(Manifest.Builder manifest) throws IOException {
    byte[] body = manifest.build().toByteArray();
    ByteBuffer bytes = ByteBuffer.allocate(body.length + 3 * Integer.BYTES);
    bytes.putInt(0x514d414d).putInt(1).put(body);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.array(), 0, bytes.position());
    Files.write(folder.resolve("manifest"), bytes.putInt((int) checksum.getValue()).array());
  }
}

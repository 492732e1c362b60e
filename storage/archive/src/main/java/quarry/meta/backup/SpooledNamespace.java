package quarry.meta.backup;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import quarry.meta.backup.wire.SpoolSeal;
import quarry.meta.client.Cursor;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.LogCursor;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.StoredRow;

/** A whole copy on the local disk: spooled objects, and all else that a pin held at their index. */
final class SpooledNamespace implements BackupSource {
  private static final int ROWS_PER_FRAME = 1000;

  private final SpooledObjects objects;
  private final SpoolSeal seal;
  private final Pin pin;
  private final SpoolFile buckets;
  private final SpoolFile otherRows;

  SpooledNamespace(SpoolFolder folder, SpooledObjects objects, SpoolSeal seal) throws IOException {
    this.objects = objects;
    this.seal = seal;
    this.pin = Pin.parseFrom(seal.getPin());
    this.buckets = open(folder, "buckets", seal.getBucketBytes());
    this.otherRows = open(folder, "other-rows", seal.getOtherRowBytes());
  }

  /** Copies all of a namespace but its objects into the folder. */
  static SpoolSeal copyRest(BackupSource pinned, SpoolFolder folder) throws IOException {
    SpoolFile buckets = open(folder, "buckets", 0);
    for (BucketRecord bucket : pinned.buckets()) {
      buckets.append(bucket);
    }
    SpoolFile otherRows = open(folder, "other-rows", 0);
    AtomicLong count = new AtomicLong();
    pinned.scanOtherRows(
        row -> {
          otherRows.append(row);
          if (count.incrementAndGet() % ROWS_PER_FRAME == 0) {
            otherRows.flush();
          }
        });
    Pin.Builder pin =
        Pin.newBuilder()
            // Two copies at one index may be cut into different parts.
            .setPinId(ThreadLocalRandom.current().nextLong())
            .setCursor(
                LogCursor.newBuilder()
                    .setClusterId(pinned.clusterId())
                    .setHistoryId(pinned.historyId())
                    .setIndex(pinned.index())
                    .setHash(pinned.cursor().hash())
                    .setEra(pinned.cursor().era())
                    .setEraIndex(pinned.cursor().eraIndex()))
            .setLimited(!pinned.isWhole())
            .setEstimatedObjects(pinned.loggedObjects())
            .setOtherRowsLevel(pinned.otherRowsLevel())
            .putAllSettings(pinned.settings());
    pinned.loggedDigest().ifPresent(pin::setDigest);
    return SpoolSeal.newBuilder()
        .setPin(pin.build().toByteString())
        .setBucketBytes(buckets.sync())
        .setOtherRowBytes(otherRows.sync())
        .build();
  }

  private static SpoolFile open(SpoolFolder folder, String name, long length) throws IOException {
    SpoolFile file = folder.file(name);
    file.resumeAt(length);
    return file;
  }

  SpoolSeal seal() {
    return seal;
  }

  @Override
  public Optional<String> token() {
    return Optional.of("spool " + Long.toHexString(pin.getPinId()));
  }

  @Override
  public String clusterId() {
    return pin.getCursor().getClusterId();
  }

  @Override
  public long historyId() {
    return pin.getCursor().getHistoryId();
  }

  @Override
  public Cursor cursor() {
    return Cursor.of(pin.getCursor());
  }

  @Override
  public long index() {
    return pin.getCursor().getIndex();
  }

  @Override
  public boolean isWhole() {
    return !pin.getLimited();
  }

  @Override
  public long loggedObjects() {
    return pin.getEstimatedObjects();
  }

  @Override
  public OptionalLong loggedDigest() {
    return pin.hasDigest() ? OptionalLong.of(pin.getDigest()) : OptionalLong.empty();
  }

  @Override
  public SortedMap<String, ByteString> settings() {
    return new TreeMap<>(pin.getSettingsMap());
  }

  @Override
  public List<BucketRecord> buckets() throws IOException {
    List<BucketRecord> all = new ArrayList<>();
    buckets.read(BucketRecord.parser(), all::add);
    return all;
  }

  @Override
  public int otherRowsLevel() {
    return pin.getOtherRowsLevel();
  }

  @Override
  public void scanOtherRows(RowSink rows) throws IOException {
    otherRows.read(StoredRow.parser(), rows::accept);
  }

  @Override
  public int ranges() {
    return objects.parts();
  }

  @Override
  public void scan(int range, Runs runs) throws IOException {
    objects.read(range, runs);
  }

  @Override
  public void release(int range) throws IOException {
    objects.delete(range);
  }
}

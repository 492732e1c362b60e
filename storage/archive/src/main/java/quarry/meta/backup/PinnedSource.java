package quarry.meta.backup;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import quarry.meta.client.BucketDetails;
import quarry.meta.client.BucketInfo;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;
import quarry.meta.namespace.read.Pins;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ScanPage;
import quarry.meta.protocol.wire.StoredRow;
import quarry.meta.protocol.wire.Versioning;

/** A running node's namespace, through the public client. */
public record PinnedSource(Snapshot snapshot) implements BackupSource {
  /** Takes up an unfinished backup's snapshot, if its node still has it, or else opens one. */
  public static PinnedSource open(Session session, Optional<String> token) {
    Snapshot snapshot =
        token
            .map(session::resumeSnapshot)
            .filter(earlier -> earlier.cursor().clusterId().equals(session.cursor().clusterId()))
            .filter(PinnedSource::isHeld)
            .orElseGet(
                () -> session.withObjectModel().snapshot(Limits.SCAN_RANGES, Pins.MAX_LEASE));
    if (snapshot.isLimited()) {
      snapshot.close();
      throw new IllegalArgumentException(
          "a backup or an archive holds every bucket, and this credential is limited to some; use"
              + " 'export'");
    }
    return new PinnedSource(snapshot);
  }

  /** Takes up a snapshot, unless its node says that it is lost. Throws if it cannot tell. */
  public static Optional<PinnedSource> renew(Session session, String token) {
    Snapshot snapshot = session.resumeSnapshot(token);
    try {
      use(snapshot);
      return Optional.of(new PinnedSource(snapshot));
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.PIN_LOST) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Starts its lease again. */
  public void keep() {
    use(snapshot);
  }

  private static void use(Snapshot snapshot) {
    snapshot.scan(snapshot.ranges().getFirst(), false).iterator().next();
  }

  private static boolean isHeld(Snapshot snapshot) {
    try {
      use(snapshot);
      return true;
    } catch (QuarryException lost) {
      return false;
    }
  }

  @Override
  public String clusterId() {
    return snapshot.cursor().clusterId();
  }

  @Override
  public long historyId() {
    return snapshot.cursor().historyId();
  }

  @Override
  public Cursor cursor() {
    return snapshot.cursor();
  }

  @Override
  public long index() {
    return snapshot.index();
  }

  @Override
  public boolean isWhole() {
    return !snapshot.isLimited();
  }

  @Override
  public long loggedObjects() {
    return snapshot.estimatedObjects();
  }

  @Override
  public OptionalLong loggedDigest() {
    return snapshot.digest();
  }

  @Override
  public SortedMap<String, ByteString> settings() {
    return new TreeMap<>(snapshot.settings());
  }

  @Override
  public List<BucketRecord> buckets() {
    return isWhole()
        ? snapshot.listBuckets("").stream().map(BucketInfo::toRecord).toList()
        : snapshot.describeBuckets("").stream().map(PinnedSource::withSharing).toList();
  }

  /** A limited credential gets no other rows, yet a copy that lacked these would lose blobs. */
  private static BucketRecord withSharing(BucketDetails bucket) {
    BucketRecord.Builder record = bucket.info().toRecord().toBuilder().clearConfig();
    if (bucket.countsBlobs()) {
      record.getConfigBuilder().setCountBlobs(true);
    }
    if (bucket.versioning() != Versioning.UNVERSIONED) {
      record.getConfigBuilder().setVersioning(bucket.versioning());
    }
    return record.setObjectModel(bucket.usesObjectModel()).build();
  }

  @Override
  public int otherRowsLevel() {
    return snapshot.otherRowsLevel();
  }

  @Override
  public void scanOtherRows(RowSink rows) throws IOException {
    for (ScanPage page : snapshot.scanOtherRows()) {
      for (StoredRow row : page.getOtherRowsList()) {
        rows.accept(row);
      }
    }
  }

  @Override
  public Optional<String> token() {
    return Optional.of(snapshot.token());
  }

  @Override
  public int ranges() {
    return snapshot.ranges().size();
  }

  @Override
  public void scan(int range, Runs runs) throws IOException {
    for (ScanPage page : snapshot.scan(snapshot.ranges().get(range), true)) {
      for (BucketObjects run : page.getBucketsList()) {
        runs.accept(run);
      }
    }
  }
}

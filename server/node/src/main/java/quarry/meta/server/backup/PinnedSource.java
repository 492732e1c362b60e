package quarry.meta.server.backup;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import quarry.meta.client.BucketInfo;
import quarry.meta.client.Snapshot;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ScanPage;

/** A running node's namespace, through the public client. */
public record PinnedSource(Snapshot snapshot) implements BackupSource {
  public PinnedSource {
    if (snapshot.isLimited()) {
      throw new IllegalArgumentException(
          "a backup holds every bucket, and this credential is limited to some; use 'export'");
    }
  }

  @Override
  public String clusterId() {
    return snapshot.cursor().clusterId();
  }

  @Override
  public long index() {
    return snapshot.index();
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
    return snapshot.listBuckets("").stream().map(BucketInfo::toRecord).toList();
  }

  @Override
  public void scan(Runs runs) throws IOException {
    for (Snapshot.Range range : snapshot.ranges()) {
      for (ScanPage page : snapshot.scan(range, true)) {
        for (BucketObjects run : page.getBucketsList()) {
          runs.accept(run);
        }
      }
    }
  }
}

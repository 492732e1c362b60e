package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quarry.meta.backup.BackupSource;
import quarry.meta.namespace.codec.VersionRows;
import quarry.meta.protocol.ScanPosition;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.sort.RowSorter;

/**
 * Keeps old versions and delete markers on the local disk, until an export has come to their keys.
 * It is filled first, and then read. For one thread.
 */
final class OldVersionSpool implements Closeable {
  private static final long BUFFER_BYTES = 8 << 20;

  private final RowSorter sorter;
  private RowSorter.@Nullable Rows sorted;
  private @Nullable BucketObjects ahead;

  /** Of the last object or version that the export has. */
  private ByteString lastPosition = ByteString.EMPTY;

  private long size;

  OldVersionSpool(Path folder) {
    this.sorter = new RowSorter(folder, BUFFER_BYTES, (_, later) -> later);
  }

  /** Takes a run of one record. */
  void add(BucketObjects version) throws IOException {
    ObjectRecord record = version.getObjects(0);
    sorter.add(
        VersionRows.key(version.getBucketBytes(), record.getKey(), VersionIds.rank(record)).bytes(),
        version.toByteArray());
    size++;
  }

  long size() {
    return size;
  }

  /** Hands on a current object after those of earlier keys. Its own follow with the next call. */
  void merge(String bucket, ObjectRecord object, BackupSource.Runs out) throws IOException {
    ByteString position = ScanPosition.of(bucket, object.getKey());
    moveBefore(position, out);
    lastPosition = position;
    out.accept(
        BucketObjects.newBuilder()
            .setBucket(bucket)
            .addObjects(
                object.toBuilder()
                    .setLatest(true)
                    .setNullRank(
                        object.getVersionId() == VersionIds.NULL ? VersionIds.rank(object) : 0))
            .build());
  }

  /** Hands on those before a scan position, or with null all that are left. */
  void moveBefore(@Nullable ByteString end, BackupSource.Runs out) throws IOException {
    if (sorted == null) {
      sorted = sorter.sorted();
      ahead = next(sorted);
    }
    for (; ahead != null; ahead = next(sorted)) {
      ByteString position = ScanPosition.of(ahead.getBucket(), ahead.getObjects(0).getKey());
      if (end != null && Arrays.compareUnsigned(position.toByteArray(), end.toByteArray()) >= 0) {
        return;
      }
      BucketObjects.Builder version = ahead.toBuilder();
      version.getObjectsBuilder(0).setLatest(!position.equals(lastPosition));
      lastPosition = position;
      out.accept(version.build());
    }
  }

  private static @Nullable BucketObjects next(RowSorter.Rows rows) throws IOException {
    RowSorter.Item item = rows.next();
    return item == null ? null : BucketObjects.parseFrom(item.value());
  }

  @Override
  public void close() throws IOException {
    sorter.close();
  }
}

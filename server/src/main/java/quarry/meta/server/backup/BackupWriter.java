package quarry.meta.server.backup;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.BLOCKSIZE;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG.Bits;
import quarry.meta.client.BucketInfo;
import quarry.meta.client.Snapshot;
import quarry.meta.files.WholeFile;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ScanPage;

/**
 * Writes a backup: one LZ4 frame, checksummed by block and as a whole, that holds a header, the
 * buckets, runs of objects in key order, and the count of objects.
 */
public final class BackupWriter {
  private BackupWriter() {}

  /**
   * Copies a snapshot into a new file, which only its owner can read, and which appears only once
   * it is whole and durable.
   *
   * @param progress told the number of objects copied so far
   */
  public static BackupInfo write(Snapshot snapshot, Path file, LongConsumer progress)
      throws IOException {
    if (Files.exists(file)) {
      throw new IOException(file + " already exists");
    }
    return WholeFile.PRIVATE.write(
        file,
        bytes -> {
          try (DataOutputStream out = new DataOutputStream(compress(bytes))) {
            return copy(snapshot, out, progress);
          }
        });
  }

  private static OutputStream compress(OutputStream out) throws IOException {
    return new LZ4FrameOutputStream(
        out,
        BLOCKSIZE.SIZE_1MB,
        Bits.BLOCK_INDEPENDENCE,
        Bits.BLOCK_CHECKSUM,
        Bits.CONTENT_CHECKSUM);
  }

  private static BackupInfo copy(Snapshot snapshot, DataOutputStream out, LongConsumer progress)
      throws IOException {
    String clusterId = snapshot.cursor().clusterId();
    out.writeUTF(BackupInfo.MAGIC);
    out.writeInt(BackupInfo.VERSION);
    out.writeUTF(clusterId);
    out.writeLong(snapshot.index());
    List<BucketInfo> buckets = snapshot.listBuckets("");
    out.writeInt(buckets.size());
    for (BucketInfo bucket : buckets) {
      BucketRecord.newBuilder()
          .setName(bucket.name())
          .setCreatedMs(bucket.created().toEpochMilli())
          .build()
          .writeDelimitedTo(out);
    }
    long objects = 0;
    for (Snapshot.Range range : snapshot.ranges()) {
      for (ScanPage page : snapshot.scan(range, true)) {
        for (BucketObjects run : page.getBucketsList()) {
          out.writeBoolean(true);
          run.writeDelimitedTo(out);
          objects += run.getObjectsCount();
        }
        progress.accept(objects);
      }
    }
    out.writeBoolean(false);
    out.writeLong(objects);
    return new BackupInfo(clusterId, snapshot.index(), buckets.size(), objects);
  }
}

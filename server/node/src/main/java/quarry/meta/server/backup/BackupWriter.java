package quarry.meta.server.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.BLOCKSIZE;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG.Bits;
import quarry.meta.files.WholeFile;
import quarry.meta.namespace.Tally;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.server.backup.BackupInfo.Comparison;

/**
 * Writes a backup: one LZ4 frame, checksummed by block and as a whole, that holds a header, the
 * settings, the buckets, runs of objects in key order, and their count and digest.
 */
public final class BackupWriter {
  private BackupWriter() {}

  /**
   * Copies a namespace into a new file, which only its owner can read. It appears only once it is
   * whole and durable, and has been found to match the log.
   *
   * @param progress told the number of objects copied so far
   */
  public static BackupInfo write(BackupSource source, Path file, LongConsumer progress)
      throws IOException {
    if (Files.exists(file)) {
      throw new IOException(file + " already exists");
    }
    return WholeFile.PRIVATE.write(
        file,
        bytes -> {
          try (DataOutputStream out = new DataOutputStream(compress(bytes))) {
            return copy(source, out, progress);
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

  private static BackupInfo copy(BackupSource source, DataOutputStream out, LongConsumer progress)
      throws IOException {
    out.writeUTF(BackupInfo.MAGIC);
    out.writeInt(BackupInfo.VERSION);
    out.writeUTF(source.clusterId());
    out.writeLong(source.index());
    Map<String, ByteString> settings = source.settings();
    out.writeInt(settings.size());
    for (Map.Entry<String, ByteString> setting : settings.entrySet()) {
      out.writeUTF(setting.getKey());
      BytesValue.of(setting.getValue()).writeDelimitedTo(out);
    }

    Tally tally = new Tally();
    List<BucketRecord> buckets = source.buckets();
    out.writeInt(buckets.size());
    for (BucketRecord bucket : buckets) {
      tally.add(bucket);
      bucket.writeDelimitedTo(out);
    }
    source.scan(
        run -> {
          tally.add(run);
          out.writeBoolean(true);
          run.writeDelimitedTo(out);
          progress.accept(tally.objects());
        });
    tally.requireAsLogged(source.loggedObjects(), source.loggedDigest());

    boolean digestCompared = source.loggedDigest().isPresent();
    out.writeBoolean(false);
    out.writeLong(tally.objects());
    out.writeLong(tally.digest());
    out.writeBoolean(digestCompared);
    return new BackupInfo(
        source.clusterId(),
        source.index(),
        buckets.size(),
        tally.objects(),
        tally.digest(),
        digestCompared ? Comparison.COUNT_AND_DIGEST : Comparison.COUNT);
  }
}

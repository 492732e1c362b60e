package quarry.meta.server.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Parser;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import net.jpountz.lz4.LZ4FrameInputStream;
import quarry.meta.namespace.Tally;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.server.backup.BackupInfo.Comparison;

/** Parses what {@link BackupWriter} wrote, at any version, and checks it on the way. */
final class BackupFile {
  /** Takes a backup's parts, before the whole is known to be sound. */
  interface Visitor {
    default void setting(String name, ByteString value) {}

    default void bucket(BucketRecord bucket) {}

    default void objects(BucketObjects run) {}
  }

  private BackupFile() {}

  static BackupInfo read(Path file, Visitor visitor) throws IOException {
    try (InputStream raw = Files.newInputStream(file)) {
      try {
        return parse(new DataInputStream(new LZ4FrameInputStream(raw)), visitor);
      } catch (IOException e) {
        String reason = Objects.requireNonNullElse(e.getMessage(), "it ends too soon");
        throw new IOException(file + " is damaged, or is not a backup: " + reason, e);
      }
    }
  }

  private static BackupInfo parse(DataInputStream in, Visitor visitor) throws IOException {
    int version = in.readUTF().equals(BackupInfo.MAGIC) ? in.readInt() : 0;
    if (version < BackupInfo.OLDEST_VERSION || version > BackupInfo.VERSION) {
      throw new IOException("this release reads versions up to " + BackupInfo.VERSION);
    }
    boolean isOldest = version == BackupInfo.OLDEST_VERSION;
    String clusterId = in.readUTF();
    long index = in.readLong();
    for (int left = isOldest ? 0 : in.readInt(); left > 0; left--) {
      visitor.setting(in.readUTF(), next(in, BytesValue.parser()).getValue());
    }

    Tally tally = new Tally();
    int buckets = in.readInt();
    for (int i = 0; i < buckets; i++) {
      BucketRecord bucket = next(in, BucketRecord.parser());
      tally.add(bucket);
      visitor.bucket(bucket);
    }
    while (in.readBoolean()) {
      BucketObjects run = next(in, BucketObjects.parser());
      tally.add(run);
      visitor.objects(run);
    }

    if (in.readLong() != tally.objects()) {
      throw new IOException("its count of objects is wrong");
    }
    Comparison comparison = Comparison.NONE;
    if (!isOldest) {
      if (in.readLong() != tally.digest()) {
        throw new IOException("its records do not have its digest");
      }
      comparison = in.readBoolean() ? Comparison.COUNT_AND_DIGEST : Comparison.COUNT;
    }
    // Reading past the end is what checks the checksum of the whole.
    if (in.read() >= 0) {
      throw new IOException("it goes on after its end");
    }
    return new BackupInfo(clusterId, index, buckets, tally.objects(), tally.digest(), comparison);
  }

  private static <M> M next(InputStream in, Parser<M> parser) throws IOException {
    M message = parser.parseDelimitedFrom(in);
    if (message == null) {
      throw new EOFException();
    }
    return message;
  }
}

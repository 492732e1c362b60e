package quarry.meta.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Parser;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Objects;
import net.jpountz.lz4.LZ4FrameInputStream;
import quarry.meta.backup.BackupInfo.Comparison;
import quarry.meta.namespace.Tally;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.namespace.store.Row;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.StoredRow;
import quarry.meta.remote.BucketException;
import quarry.meta.remote.Location;

/** Parses what {@link BackupWriter} wrote, at any version, and checks it on the way. */
public final class BackupFile {
  /** Takes a backup's parts, before the whole is known to be sound. */
  public interface Visitor {
    default void setting(String name, ByteString value) {}

    default void bucket(BucketRecord bucket) {}

    /** Comes before any {@link #otherRow}, with the format level that those need. */
    default void otherRowsLevel(int level) {}

    default void otherRow(StoredRow row) {}

    /** Follows each other row that holds part of a bucket: see {@link OtherRows#asBucket}. */
    default void bucketDetails(BucketRecord part) {}

    /** Follows each other row that holds an open upload. */
    default void upload(BucketObjects upload) {}

    /** Follows each other row that holds an old version or a delete marker. */
    default void oldVersion(BucketObjects version) {}

    default void objects(BucketObjects run) {}

    /** Gets each bucket, other row and object again, in its stored form. */
    default void stored(Row row) {}
  }

  interface Parse<T> {
    T from(DataInputStream in) throws IOException;
  }

  /** What a backup begins with. */
  public record Header(
      boolean isOldest, String clusterId, long index, int buckets, boolean hasOtherRows) {}

  private BackupFile() {}

  /** Reads a whole backup against its checksums, its count and its digest. */
  public static BackupInfo verify(Path file) throws IOException {
    return read(file, new Visitor() {});
  }

  static BackupInfo verify(Location file, InputStream bytes) throws IOException {
    return open(file, bytes, in -> parse(in, new Visitor() {}));
  }

  /** As {@link #verify}, and hands on each part. */
  public static BackupInfo read(Path file, Visitor visitor) throws IOException {
    return read(new Location.Local(file), visitor);
  }

  /** As {@link #verify}, for a file or an object, and hands on each part. */
  public static BackupInfo read(Location file, Visitor visitor) throws IOException {
    return open(file, in -> parse(in, visitor));
  }

  /** Hands on only the settings and the buckets. */
  public static Header readHeader(Location file, Visitor visitor) throws IOException {
    return open(file, in -> parseHeader(in, visitor, new Tally()));
  }

  /** Hands on every part but the objects. */
  public static void readUpToObjects(Location file, Visitor visitor) throws IOException {
    open(file, in -> parseUpToObjects(in, visitor, new Tally()));
  }

  private static <T> T open(Location file, Parse<T> parse) throws IOException {
    return open(file, file.read(), parse);
  }

  /** Parses some of a backup's frames, and closes them. */
  static <T> T open(Location file, InputStream frames, Parse<T> parse) throws IOException {
    try (InputStream raw = frames) {
      try {
        return parse.from(new DataInputStream(new LZ4FrameInputStream(raw)));
      } catch (IOException e) {
        // Protobuf wraps what its stream throws.
        for (Throwable cause = e; cause != null; cause = cause.getCause()) {
          if (cause instanceof BucketException unreachable) {
            throw unreachable;
          }
        }
        throw damaged(file, e);
      }
    }
  }

  static IOException damaged(Location file, IOException cause) {
    String reason = Objects.requireNonNullElse(cause.getMessage(), "it ends too soon");
    return new IOException(file + " is damaged, or is not a backup: " + reason, cause);
  }

  private static Header parseHeader(DataInputStream in, Visitor visitor, Tally tally)
      throws IOException {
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

    int buckets = in.readInt();
    for (int i = 0; i < buckets; i++) {
      BucketRecord bucket = next(in, BucketRecord.parser());
      visitor.stored(tally.add(bucket));
      visitor.bucket(bucket);
    }
    boolean hasOtherRows = version > BackupInfo.VERSION_WITHOUT_OTHER_ROWS;
    if (hasOtherRows) {
      visitor.otherRowsLevel(in.readInt());
    }
    return new Header(isOldest, clusterId, index, buckets, hasOtherRows);
  }

  static Header parseUpToObjects(DataInputStream in, Visitor visitor, Tally tally)
      throws IOException {
    Header header = parseHeader(in, visitor, tally);
    while (header.hasOtherRows && in.readBoolean()) {
      StoredRow row = next(in, StoredRow.parser());
      Row stored = tally.add(row);
      if (row.getKey().isEmpty() || row.getValue().isEmpty() || !OtherRows.include(stored.key())) {
        throw new IOException("it holds a row that is no data");
      }
      visitor.otherRow(row);
      visitor.stored(stored);
      BucketRecord part = OtherRows.asBucket(row);
      if (part != null) {
        visitor.bucketDetails(part);
      }
      BucketObjects upload = OtherRows.asUpload(row);
      if (upload != null) {
        visitor.upload(upload);
      }
      BucketObjects version = OtherRows.asOldVersion(row);
      if (version != null) {
        visitor.oldVersion(version);
      }
    }
    return header;
  }

  private static BackupInfo parse(DataInputStream in, Visitor visitor) throws IOException {
    Tally tally = new Tally();
    Header header = parseUpToObjects(in, visitor, tally);
    if (!parseObjects(in, visitor, tally)) {
      throw new EOFException();
    }
    return requireMatch(parseEnd(in, header), tally);
  }

  /** Returns true if the backup's end follows, and false if the stream has ended before it. */
  static boolean parseObjects(DataInputStream in, Visitor visitor, Tally tally) throws IOException {
    int mark;
    while ((mark = in.read()) > 0) {
      BucketObjects run = next(in, BucketObjects.parser());
      ByteString bucket = run.getBucketBytes();
      run.getObjectsList().forEach(object -> visitor.stored(tally.add(bucket, object)));
      visitor.objects(run);
    }
    return mark == 0;
  }

  /** Returns what the backup says of itself. */
  static BackupInfo parseEnd(DataInputStream in, Header header) throws IOException {
    long objects = in.readLong();
    long digest = header.isOldest ? 0 : in.readLong();
    Comparison comparison = Comparison.NONE;
    if (!header.isOldest) {
      comparison = in.readBoolean() ? Comparison.COUNT_AND_DIGEST : Comparison.COUNT;
    }
    // Reading past the end is what checks the checksum of the whole.
    if (in.read() >= 0) {
      throw new IOException("it goes on after its end");
    }
    return new BackupInfo(
        header.clusterId, header.index, header.buckets, objects, digest, comparison);
  }

  /** Compares what a backup says with what was read. Adds the digest, which version 1 lacks. */
  static BackupInfo requireMatch(BackupInfo said, Tally read) throws IOException {
    if (said.objects() != read.objects()) {
      throw new IOException("its count of objects is wrong");
    } else if (said.comparison() != Comparison.NONE && said.digest() != read.digest()) {
      throw new IOException("its records do not have its digest");
    }
    return new BackupInfo(
        said.clusterId(),
        said.index(),
        said.buckets(),
        said.objects(),
        read.digest(),
        said.comparison());
  }

  private static <M> M next(InputStream in, Parser<M> parser) throws IOException {
    M message = parser.parseDelimitedFrom(in);
    if (message == null) {
      throw new EOFException();
    }
    return message;
  }
}

package quarry.meta.server.backup;

import com.google.protobuf.Parser;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import net.jpountz.lz4.LZ4FrameInputStream;
import quarry.meta.consensus.wire.Basis;
import quarry.meta.consensus.wire.Position;
import quarry.meta.namespace.Loader;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;

/** Reads what {@link BackupWriter} wrote. */
public final class BackupReader {
  private BackupReader() {}

  /** Reads a whole backup against its checksums. */
  public static BackupInfo verify(Path file) throws IOException {
    return read(file, bucket -> {}, run -> {});
  }

  /** Fills an empty store, which then stands at the backup's index as if a log had led there. */
  public static void load(Path file, OrderedStore store) throws IOException {
    Loader loader = new Loader(store);
    BackupInfo info =
        read(
            file,
            loader::add,
            run ->
                run.getObjectsList().forEach(object -> loader.add(run.getBucketBytes(), object)));
    // The hash makes voters that were given different backups differ in every later entry too.
    Position position =
        Position.newBuilder().setIndex(info.index()).setTerm(1).setHash(loader.digest()).build();
    loader.finish(info.index(), Basis.newBuilder().setPosition(position).build().toByteArray());
  }

  private static BackupInfo read(
      Path file, Consumer<BucketRecord> buckets, Consumer<BucketObjects> runs) throws IOException {
    try (InputStream raw = Files.newInputStream(file)) {
      try {
        return parse(new DataInputStream(new LZ4FrameInputStream(raw)), buckets, runs);
      } catch (IOException e) {
        String reason = Objects.requireNonNullElse(e.getMessage(), "it ends too soon");
        throw new IOException(file + " is damaged, or is not a backup: " + reason, e);
      }
    }
  }

  private static BackupInfo parse(
      DataInputStream in, Consumer<BucketRecord> buckets, Consumer<BucketObjects> runs)
      throws IOException {
    if (!in.readUTF().equals(BackupInfo.MAGIC) || in.readInt() != BackupInfo.VERSION) {
      throw new IOException("this release reads only version " + BackupInfo.VERSION);
    }
    String clusterId = in.readUTF();
    long index = in.readLong();
    int bucketCount = in.readInt();
    for (int i = 0; i < bucketCount; i++) {
      buckets.accept(next(in, BucketRecord.parser()));
    }
    long objects = 0;
    while (in.readBoolean()) {
      BucketObjects run = next(in, BucketObjects.parser());
      runs.accept(run);
      objects += run.getObjectsCount();
    }
    // Reading past the end is what checks the checksum of the whole.
    if (in.readLong() != objects || in.read() >= 0) {
      throw new IOException("its count of objects is wrong");
    }
    return new BackupInfo(clusterId, index, bucketCount, objects);
  }

  private static <M> M next(InputStream in, Parser<M> parser) throws IOException {
    M message = parser.parseDelimitedFrom(in);
    if (message == null) {
      throw new EOFException();
    }
    return message;
  }
}

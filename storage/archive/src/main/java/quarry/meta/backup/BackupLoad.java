package quarry.meta.backup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.function.IOBiConsumer;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;
import quarry.meta.files.Parallel;
import quarry.meta.namespace.BulkSource;
import quarry.meta.namespace.Loader;
import quarry.meta.namespace.Tally;
import quarry.meta.namespace.store.Row;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.remote.Location;

/** Reads a backup once, on all cores, and checks it as {@link BackupFile} does. For one use. */
public final class BackupLoad implements BulkSource {
  /** Each part ends in a short file of each store, so small frames are taken together. */
  private static final long LEAST_PART_BYTES = 4 << 20;

  private static final int PARTS_PER_CORE = 16;

  private final Path path;
  private final Location file;
  private final long partBytes;
  private final BackupFile.Header header;
  private final Tally whole = new Tally();
  private @Nullable BackupInfo info;

  /** Refuses a file that does not begin as a backup of a known version. */
  public BackupLoad(Path path) throws IOException {
    this(path, Math.max(LEAST_PART_BYTES, Files.size(path) / PARTS_PER_CORE / Parallel.cores()));
  }

  BackupLoad(Path path, long partBytes) throws IOException {
    this.path = path;
    this.file = new Location.Local(path);
    this.partBytes = partBytes;
    this.header = BackupFile.readHeader(file, new BackupFile.Visitor() {});
  }

  /** The cluster that the backup was taken of. */
  public String clusterId() {
    return header.clusterId();
  }

  /** Only once it has been read. */
  public synchronized BackupInfo info() {
    return requireNonNull(info);
  }

  /** Only reads it. */
  public BackupInfo check() throws IOException {
    readParts((part, cuts) -> read(part, cuts, new BackupFile.Visitor() {}));
    return info();
  }

  @Override
  public long writeTo(BulkSource.Target target) throws IOException {
    readParts((part, cuts) -> target.write(loader -> read(part, cuts, new Loading(loader))));
    return header.index();
  }

  private void readParts(IOBiConsumer<Integer, List<Long>> reader) throws IOException {
    List<Long> cuts = Lz4Frames.cut(path, partBytes);
    Parallel.run(cuts.size() - 1, part -> reader.accept(part, cuts));
    synchronized (this) {
      try {
        info = BackupFile.requireMatch(info(), whole);
      } catch (IOException e) {
        throw BackupFile.damaged(file, e);
      }
    }
  }

  private void read(int part, List<Long> cuts, BackupFile.Visitor visitor) throws IOException {
    boolean isLast = part == cuts.size() - 2;
    InputStream frames =
        BoundedInputStream.builder()
            .setInputStream(
                Channels.newInputStream(FileChannel.open(path).position(cuts.get(part))))
            .setMaxCount(cuts.get(part + 1) - cuts.get(part))
            .get();
    Tally tally = new Tally();
    Optional<BackupInfo> end =
        BackupFile.open(
            file,
            frames,
            in -> {
              if (part == 0) {
                BackupFile.parseUpToObjects(in, visitor, tally);
              }
              if (BackupFile.parseObjects(in, visitor, tally) != isLast) {
                throw new IOException(isLast ? "it ends too soon" : "it goes on after its end");
              }
              return isLast ? Optional.of(BackupFile.parseEnd(in, header)) : Optional.empty();
            });
    synchronized (this) {
      whole.add(tally.objects(), tally.digest());
      end.ifPresent(said -> info = said);
    }
  }

  private record Loading(Loader loader) implements BackupFile.Visitor {
    @Override
    public void setting(String name, ByteString value) {
      loader.addSetting(name, value);
    }

    /** Writes would not keep rows of an unknown kind in step with the others. */
    @Override
    public void otherRowsLevel(int level) {
      if (level > FormatLevel.NEWEST) {
        throw new IllegalArgumentException(
            "the backup holds data of format level " + level + "; restore it with a later release");
      }
    }

    @Override
    public void stored(Row row) {
      loader.add(row);
    }
  }
}

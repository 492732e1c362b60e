package example.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.Uploads;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;

/**
 * One bucket's data layer: a folder of files that never change. A record's location is its file's
 * name. No name is used twice, so deleting one again is harmless. Thread-safe.
 */
final class Blobs {
  /** Anyone who can write a record can set its location, so it must not lead out of the folder. */
  private static final Pattern NAME = Pattern.compile("\\w[\\w.-]{0,200}");

  /** A mount point lacks this file. No location can name it. */
  private static final String MARK = ".object-store";

  private final Path folder;

  Blobs(Path folder) {
    this.folder = folder;
  }

  /** Returns an object's or an upload's blobs in order. One that has moved in has no parts. */
  static List<String> locationsIn(PartPage object) {
    return Stream.concat(
            Stream.of(object.getRecord().getLocation()),
            object.getPartsList().stream().map(Part::getLocation))
        .filter(location -> !location.isEmpty())
        .map(ByteString::toStringUtf8)
        .toList();
  }

  /** The same for a full record from a listing. None if it has gone since. */
  static List<String> locationsOf(ObjectInfo object, String bucket, Uploads uploads) {
    return object.partCount() == 0
        ? List.of(object.location().toStringUtf8())
        : ObjectStore.unlessMissing(() -> locationsIn(uploads.parts(bucket, object.key())))
            .orElse(List.of());
  }

  static boolean isLocation(String location) {
    return NAME.matcher(location).matches();
  }

  void write(String location, byte[] data) throws IOException {
    Files.write(fileOf(location), data, CREATE_NEW, WRITE, SYNC);
    sync();
  }

  byte[] read(String location) throws IOException {
    return Files.readAllBytes(fileOf(location));
  }

  boolean exists(String location) {
    return isLocation(location) && Files.exists(folder.resolve(location));
  }

  /** Lasts through a power cut only after {@link #sync}. */
  void delete(String location) throws IOException {
    if (!Files.deleteIfExists(fileOf(location))) {
      requireMark();
    }
  }

  /** Fails if the volume has gone, since what was done may then have missed it. */
  void sync() throws IOException {
    try (FileChannel entries = FileChannel.open(folder)) {
      entries.force(true);
    }
    requireMark();
  }

  private void requireMark() throws IOException {
    if (!Files.exists(folder.resolve(MARK))) {
      throw unmarked();
    }
  }

  IOException unmarked() {
    return new IOException(
        "%s lacks the file %s. Mount its volume, or call ObjectStore.init if the store is new"
            .formatted(folder, MARK));
  }

  Optional<String> readMark() throws IOException {
    try {
      return Optional.of(Files.readString(folder.resolve(MARK)).strip());
    } catch (NoSuchFileException unmarked) {
      return Optional.empty();
    }
  }

  void mark(String owner) throws IOException {
    Files.writeString(folder.resolve(MARK), owner + "\n", CREATE, WRITE, SYNC);
    sync();
  }

  Set<String> list(String prefix) throws IOException {
    Set<String> locations = new HashSet<>();
    try (var files = Files.newDirectoryStream(folder, prefix + "*")) {
      files.forEach(file -> locations.add(file.getFileName().toString()));
    }
    return locations;
  }

  private Path fileOf(String location) throws IOException {
    if (!isLocation(location)) {
      throw new IOException("the record's location is not a blob's name");
    }
    return folder.resolve(location);
  }
}

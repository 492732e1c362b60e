package example.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryClient;

/**
 * The store's bytes: a folder for each bucket, of files that never change. No name is used twice,
 * so deleting one again is harmless. Thread-safe.
 *
 * <p>The store gives its own blobs the location {@code BUCKET/blob-STORE-RANDOM}. Any other
 * location is the name of a file that an operator has moved into the folder of the record's bucket.
 *
 * <p>The file {@code .object-store} names the cluster's history and the store. An empty mount point
 * lacks it, so nothing counts as written or deleted unless that file is still there afterwards.
 */
public final class BlobFolder {
  private static final String MARKER = ".object-store";
  private static final String CURSOR = ".cursor";

  /** A tenant can put any location into a record, so none may lead out of a bucket's folder. */
  private static final Pattern LOCATION =
      Pattern.compile("(?:([a-z0-9][a-z0-9.-]{0,62})/)?(\\w[\\w.-]{0,200})");

  private final Path root;
  private final String ownPrefix;

  private BlobFolder(Path root, String ownPrefix) {
    this.root = root;
    this.ownPrefix = ownPrefix;
  }

  /**
   * Opens a store's folder, or makes a new one.
   *
   * @param owner see {@link #ownerName}
   * @param mount the mount point of the folder's volume; without it, no new store is made
   * @param adopts whether to take over a folder whose records have moved to this owner
   */
  public static BlobFolder open(Path root, String owner, @Nullable Path mount, boolean adopts)
      throws IOException {
    if (mount != null) {
      requireOnVolume(root, mount);
    }
    List<String> marker = read(root.resolve(MARKER)).orElse("").lines().toList();
    if (marker.isEmpty() && mount == null) {
      throw new IOException(
          "%s lacks the file %s. Mount its volume, or name that with --mount if the store is new"
              .formatted(root, MARKER));
    } else if (marker.isEmpty()) {
      Files.createDirectories(root);
      sync(root.toAbsolutePath().getParent());
      marker = List.of(owner, "blob-" + UUID.randomUUID() + "-");
      replace(root.resolve(MARKER), String.join("\n", marker));
    } else if (marker.size() != 2 || !marker.getFirst().startsWith("cluster ")) {
      throw new IOException(root + " holds one bucket's blobs. Move it to FOLDER/BUCKET");
    } else if (!marker.getFirst().equals(owner) && adopts) {
      Files.deleteIfExists(root.resolve(CURSOR));
      replace(root.resolve(MARKER), owner + "\n" + marker.getLast());
    } else if (!marker.getFirst().equals(owner)) {
      throw new IOException(
          ("%s holds the blobs of %s, not of %s. Once all its records are there, add --adopt,"
                  + " which deletes the blobs that they do not name")
              .formatted(root, marker.getFirst(), owner));
    }
    return new BlobFolder(root, marker.getLast());
  }

  /** A restored cluster is another owner, since its records may lack the newest blobs. */
  public static String ownerName(QuarryClient client) {
    return "cluster %s, history %016x".formatted(client.clusterId(), client.historyId());
  }

  /** Nothing on a disk tells a new folder from an empty mount point, so the caller says. */
  private static void requireOnVolume(Path root, Path mount) throws IOException {
    Path top = mount.toRealPath();
    Path existing = root.toAbsolutePath();
    while (Files.notExists(existing) && existing.getParent() != null) {
      existing = existing.getParent();
    }
    if (top.getParent() != null
        && Files.getFileStore(top).equals(Files.getFileStore(top.getParent()))) {
      throw new IOException("no volume is mounted at " + mount);
    } else if (!Files.getFileStore(existing).equals(Files.getFileStore(top))) {
      throw new IOException(root + " is not on the volume that is mounted at " + mount);
    }
  }

  /** Returns a location that no blob has had, and makes sure that its folder exists. */
  String newLocation(String bucket) throws IOException {
    requireMarker();
    if (Files.notExists(root.resolve(bucket))) {
      Files.createDirectories(root.resolve(bucket));
    }
    return bucket + "/" + ownPrefix + UUID.randomUUID();
  }

  /** Returns the file that a location stands for in a record of this bucket, if any. */
  Optional<Path> fileOf(String bucket, String location) {
    Matcher parts = LOCATION.matcher(location);
    // A file has only one location, since the leader counts the holders of each separately.
    if (!parts.matches() || parts.group(2).startsWith(ownPrefix) != (parts.group(1) != null)) {
      return Optional.empty();
    }
    return Optional.of(
        parts.group(1) == null ? root.resolve(bucket).resolve(location) : root.resolve(location));
  }

  /** Returns the location of one of the {@link #ownBlobs}. */
  String locationOf(Path ownBlob) {
    return root.relativize(ownBlob).toString();
  }

  boolean hasFolder(String bucket) {
    return Files.isDirectory(root.resolve(bucket));
  }

  /** As {@link #fileOf}, unless the blob was stored for another bucket. */
  Optional<Path> servedFileOf(String bucket, String location) {
    return fileOf(bucket, location).filter(file -> root.resolve(bucket).equals(file.getParent()));
  }

  /** Returns once the blob would survive a power cut. */
  void write(String location, InputStream data) throws IOException {
    Path file = root.resolve(location);
    try (FileChannel out = FileChannel.open(file, CREATE_NEW, WRITE)) {
      data.transferTo(Channels.newOutputStream(out));
      out.force(true);
    }
    sync(file.getParent());
    sync(root);
    requireMarker();
    if (Files.notExists(file)) {
      throw new NoSuchFileException(location, null, "freed, or hidden by a mount");
    }
  }

  /** Returns the files that could not be deleted, each with the reason. */
  Map<Path, IOException> delete(Collection<Path> files) throws IOException {
    requireMarker();
    Map<Path, IOException> left = new HashMap<>();
    Set<Path> changed = new HashSet<>();
    for (Path file : files) {
      try {
        Files.deleteIfExists(file);
        changed.add(file.getParent());
      } catch (IOException e) {
        left.put(file, e);
      }
    }
    for (Path folder : changed) {
      if (!Files.notExists(folder)) {
        sync(folder);
      }
    }
    requireMarker();
    return left;
  }

  /** Returns the buckets that the store has written to. */
  List<String> buckets() throws IOException {
    return list(root, "[a-z0-9]*").stream()
        .map(folder -> folder.getFileName().toString())
        .filter(name -> LOCATION.matcher(name + "/x").matches())
        .toList();
  }

  /** Leaves out the files that were moved in, since their records may be yet to come. */
  List<Path> ownBlobs(String bucket) throws IOException {
    return hasFolder(bucket) ? list(root.resolve(bucket), ownPrefix + "*") : List.of();
  }

  private List<Path> list(Path folder, String glob) throws IOException {
    List<Path> found = new ArrayList<>();
    try (var entries = Files.newDirectoryStream(folder, glob)) {
      entries.forEach(found::add);
    }
    requireMarker();
    return found;
  }

  Optional<String> readCursor() throws IOException {
    Optional<String> cursor = read(root.resolve(CURSOR));
    requireMarker();
    return cursor;
  }

  void saveCursor(String cursor) throws IOException {
    requireMarker();
    replace(root.resolve(CURSOR), cursor);
  }

  /** Waits until no other process collects here. Closing the result lets the next one in. */
  FileChannel lockCollector() throws IOException {
    requireMarker();
    FileChannel file = FileChannel.open(root.resolve(".collector"), CREATE, WRITE);
    file.lock();
    return file;
  }

  private void requireMarker() throws IOException {
    if (!Files.exists(root.resolve(MARKER))) {
      throw new IOException("%s lacks the file %s. Mount its volume".formatted(root, MARKER));
    }
  }

  private static Optional<String> read(Path file) throws IOException {
    try {
      return Optional.of(Files.readString(file));
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    }
  }

  private static void replace(Path file, String text) throws IOException {
    Path next = file.resolveSibling(file.getFileName() + ".next");
    Files.writeString(next, text, CREATE, TRUNCATE_EXISTING, SYNC);
    Files.move(next, file, ATOMIC_MOVE);
    sync(file.getParent());
  }

  private static void sync(@Nullable Path folder) throws IOException {
    try (FileChannel entries = FileChannel.open(folder)) {
      entries.force(true);
    }
  }
}

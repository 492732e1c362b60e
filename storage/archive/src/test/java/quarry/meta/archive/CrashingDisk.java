package quarry.meta.archive;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import quarry.meta.files.DurableFiles;

/** Before each sync, and on request, shows what a kill or a power cut would leave of a folder. */
final class CrashingDisk extends DurableFiles {
  /** What survives of what had not been synced. */
  enum Crash {
    /** Everything. */
    KILL,
    /** Nothing. */
    POWER_CUT,
    /** Names and lengths, with rubbish for the bytes. */
    TORN_WRITES,
    /** Changes to the top folder's names, and no others. */
    TOP_FOLDER_ONLY,
    /** Changes to all names but the top folder's. */
    SUBFOLDERS_ONLY
  }

  /** The bytes of each file, by its path in the folder. */
  record Image(Crash crash, Map<Path, byte[]> files) {
    Path writeTo(Path folder) throws IOException {
      for (Map.Entry<Path, byte[]> file : files.entrySet()) {
        Path path = folder.resolve(file.getKey());
        Files.createDirectories(path.resolveSibling("."));
        Files.write(path, file.getValue());
      }
      return folder;
    }
  }

  private final Path root;
  private final Path links;
  private final Consumer<Image> images;
  private final Map<Object, byte[]> syncedBytes = new HashMap<>();
  private final Map<Path, Map<Path, Object>> syncedNames = new HashMap<>();
  private final Map<Object, Path> linked = new HashMap<>();

  /** Every file is linked into {@code links}, so that its inode is never used for another. */
  CrashingDisk(Path root, Path links, Consumer<Image> images) {
    this.root = root;
    this.links = links;
    this.images = images;
  }

  @Override
  public void sync(Path file, FileChannel channel) throws IOException {
    crash();
    syncedBytes.put(inode(file), Files.readAllBytes(file));
  }

  @Override
  public void syncFolder(Path folder) throws IOException {
    crash();
    if (folder.startsWith(root)) {
      syncedNames.put(folder, names(folder));
    }
  }

  void crash() throws IOException {
    for (Crash crash : Crash.values()) {
      Map<Path, byte[]> files = new HashMap<>();
      collect(root, crash, files);
      images.accept(new Image(crash, files));
    }
  }

  private void collect(Path folder, Crash crash, Map<Path, byte[]> files) throws IOException {
    boolean keepsNames =
        switch (crash) {
          case KILL, TORN_WRITES -> true;
          case POWER_CUT -> false;
          case TOP_FOLDER_ONLY -> folder.equals(root);
          case SUBFOLDERS_ONLY -> !folder.equals(root);
        };
    Map<Path, Object> names =
        keepsNames ? names(folder) : syncedNames.getOrDefault(folder, Map.of());
    for (Map.Entry<Path, Object> name : names.entrySet()) {
      Path link = linked.get(name.getValue());
      if (link == null) {
        collect(name.getKey(), crash, files);
        continue;
      }
      byte[] now = Files.readAllBytes(link);
      byte[] synced = syncedBytes.getOrDefault(name.getValue(), new byte[0]);
      files.put(
          root.relativize(name.getKey()),
          switch (crash) {
            case KILL -> now;
            case TORN_WRITES -> Arrays.copyOf(synced, now.length);
            default -> synced;
          });
    }
  }

  /** A folder stands for itself. */
  private Map<Path, Object> names(Path folder) throws IOException {
    Map<Path, Object> names = new HashMap<>();
    if (Files.exists(folder)) {
      try (Stream<Path> files = Files.list(folder)) {
        for (Path file : files.toList()) {
          names.put(file, Files.isDirectory(file) ? file : inode(file));
        }
      }
    }
    return names;
  }

  private Object inode(Path file) throws IOException {
    Object inode = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    if (!linked.containsKey(inode)) {
      linked.put(inode, Files.createLink(links.resolve("file-" + linked.size()), file));
    }
    return inode;
  }
}

package quarry.meta.faults.inject;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StorageOptions;

/**
 * One local cluster's data folders and start marks. A node must be down or paused while its files
 * change.
 */
final class Disks implements AutoCloseable {
  private static final String VOLUME_SIZE = "size=256m";
  private static final String BALLAST = "ballast";

  private final Path dir;
  private final List<String> mounted = new ArrayList<>();

  Disks(Path dir) {
    this.dir = dir;
  }

  /** Gives a node a small tmpfs, which can then be filled. Needs root. */
  void mount(String id) throws IOException {
    run(
        "mount",
        "-t",
        "tmpfs",
        "-o",
        VOLUME_SIZE,
        "tmpfs",
        Files.createDirectories(data(id)).toString());
    mounted.add(id);
  }

  List<String> mounted() {
    return List.copyOf(mounted);
  }

  void empty(String id) throws IOException {
    for (Path part : Disk.list(data(id))) {
      Disk.deleteTree(part);
    }
  }

  void keepCopy(String id) throws IOException {
    Disk.deleteTree(copy(id));
    run("cp", "-a", data(id).toString(), copy(id).toString());
  }

  void restoreCopy(String id) throws IOException {
    empty(id);
    run("cp", "-a", copy(id) + "/.", data(id).toString());
  }

  /** Flips a bit of one file, and says where. */
  String flipBit(String id, RandomGenerator random) throws IOException {
    Path file = anyFile(id, random);
    int offset = anyOffset(file, random);
    try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
      open.seek(offset);
      int old = open.read();
      open.seek(offset);
      open.write(old ^ (1 << random.nextInt(Byte.SIZE)));
    }
    return dir.relativize(file) + "@" + offset;
  }

  /** Deletes one file or cuts it short, and says which. */
  String cutFile(String id, RandomGenerator random) throws IOException {
    Path file = anyFile(id, random);
    if (random.nextBoolean()) {
      Files.delete(file);
      return "lost " + dir.relativize(file);
    }
    try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
      open.setLength(anyOffset(file, random));
      return "cut " + dir.relativize(file) + "@" + open.length();
    }
  }

  /** Takes all the free space on a mounted disk, again if it has been done before. */
  void fill(String id) throws IOException {
    if (!mounted.contains(id)) {
      throw new IllegalArgumentException(id + " has no disk of its own");
    }
    byte[] page = new byte[4096];
    try (OutputStream out = new FileOutputStream(data(id).resolve(BALLAST).toFile(), true)) {
      try {
        while (true) {
          out.write(page);
        }
      } catch (IOException full) {
        // That is the aim.
      }
    }
  }

  void free(String id) throws IOException {
    Files.deleteIfExists(data(id).resolve(BALLAST));
  }

  /** What a restart of the machine does to a voter's start mark. */
  static void forgetMark(String clusterId, String id) throws IOException {
    Files.deleteIfExists(
        StorageOptions.defaultMarkFolder().resolve(StorageOptions.markName(clusterId, id)));
  }

  /** Unmounts, keeping the files for a post-mortem. */
  @Override
  public void close() throws IOException {
    while (!mounted.isEmpty()) {
      String id = mounted.removeLast();
      free(id);
      keepCopy(id);
      run("umount", data(id).toString());
      restoreCopy(id);
    }
  }

  /** The log has most of the files, so a part is drawn first, and then one of its files. */
  private Path anyFile(String id, RandomGenerator random) throws IOException {
    Path root = data(id);
    List<List<Path>> parts;
    try (Stream<Path> all = Files.walk(root)) {
      parts =
          List.copyOf(
              all.filter(file -> isData(root.relativize(file), file))
                  .sorted()
                  .collect(groupingBy(Path::getParent, TreeMap::new, toList()))
                  .values());
    }
    if (parts.isEmpty()) {
      // The node has only just started on an empty disk.
      return Files.write(root.resolve("stray"), new byte[1]);
    }
    List<Path> files = parts.get(random.nextInt(parts.size()));
    return files.get(random.nextInt(files.size()));
  }

  /** Before any zeros that pad the file's end. */
  private static int anyOffset(Path file, RandomGenerator random) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int used = bytes.length;
    while (used > 1 && bytes[used - 1] == 0) {
      used--;
    }
    return random.nextInt(used);
  }

  private static boolean isData(Path name, Path file) {
    return file.toFile().isFile()
        && file.toFile().length() > 0
        && !name.startsWith("damaged")
        && !name.getFileName().toString().startsWith("LOG");
  }

  private Path data(String id) {
    return dir.resolve(id).resolve("data");
  }

  private Path copy(String id) {
    return dir.resolve(id).resolve("old-data");
  }

  private static void run(String... command) throws IOException {
    if (new ProcessBuilder(command).inheritIO().start().onExit().join().exitValue() != 0) {
      throw new IOException("failed: " + String.join(" ", command));
    }
  }
}

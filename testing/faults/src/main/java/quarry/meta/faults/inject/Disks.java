package quarry.meta.faults.inject;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private static final String FILLER = "filler";
  private static final long WRITTEN_FILLER_BYTES = 1 << 20;
  private static final int OLD_DISKS = 3;

  private final Path dir;
  private final Map<String, Volume> volumes = new HashMap<>();
  private final Map<String, byte[]> leftMarks = new HashMap<>();

  /** By node, the names of its copies, oldest first. */
  private final Map<String, List<String>> oldDisks = new HashMap<>();

  Disks(Path dir) {
    this.dir = dir;
  }

  /** Gives each of a role's nodes a volume. */
  void mount(String role, int count) throws IOException {
    for (int number = 1; number <= count; number++) {
      String id = role + "-" + number;
      volumes.put(id, new Volume(data(id)));
    }
  }

  Injury.Cure stall(String id) throws IOException {
    return Objects.requireNonNull(volumes.get(id)).stall();
  }

  /** Without a volume, nothing is lost. */
  void losePower(String id) throws IOException {
    Volume volume = volumes.get(id);
    if (volume != null) {
      volume.losePower();
    }
  }

  void empty(String id) throws IOException {
    for (Path part : Disk.list(data(id))) {
      Disk.deleteTree(part);
    }
    sync(id);
  }

  /** Replaces the copy of a name, which has a node's data folder and its configuration. */
  void copy(String id, String name) throws IOException {
    Path copy = copyAt(id, name);
    Disk.deleteTree(copy);
    run(
        "cp",
        "-a",
        data(id).toString(),
        config(id).toString(),
        Files.createDirectories(copy) + "/");
  }

  /** Puts back the data folder of a copy. */
  void restore(String id, String name) throws IOException {
    empty(id);
    run("cp", "-a", copyAt(id, name).resolve("data") + "/.", data(id).toString());
    sync(id);
  }

  /** Keeps one more old disk to go back to, in place of an earlier one. */
  void keepOldDisk(String id, RandomGenerator random) throws IOException {
    List<String> names = oldDisks.computeIfAbsent(id, _ -> new ArrayList<>());
    String name = "old-" + Math.min(names.size(), random.nextInt(OLD_DISKS));
    Disk.deleteTree(copyAt(id, name));
    Path copy = Files.createDirectories(copyAt(id, name));
    Files.copy(config(id), copy.resolve("node.json"));
    // The node may be running. Then files vanish meanwhile, and the copy is torn, as real ones are.
    tryToRun("cp", "-a", data(id).toString(), copy + "/");
    names.remove(name);
    names.add(name);
  }

  /** Puts back an old disk, most often the newest and at times with its configuration. */
  String restoreOldDisk(String id, RandomGenerator random) throws IOException {
    List<String> names = Objects.requireNonNull(oldDisks.get(id));
    String name = random.nextBoolean() ? names.getLast() : names.get(random.nextInt(names.size()));
    restore(id, name);
    if (random.nextInt(3) > 0) {
      return name;
    }
    Files.copy(copyAt(id, name).resolve("node.json"), config(id), REPLACE_EXISTING);
    return name + " with node.json";
  }

  /** Misspells the data folder in a node's configuration, or corrects it. */
  void mistype(String id, boolean wrong) throws IOException {
    Disk.deleteTree(dir.resolve(id).resolve("dtaa"));
    String text = Files.readString(config(id));
    Files.writeString(
        config(id), text.replaceFirst("\"(data|dtaa)\"", wrong ? "\"dtaa\"" : "\"data\""));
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
    sync(id);
    return dir.relativize(file) + "@" + offset;
  }

  /** Deletes one file or cuts it short, and says which. */
  String cutFile(String id, RandomGenerator random) throws IOException {
    Path file = anyFile(id, random);
    String harm = "lost " + dir.relativize(file);
    if (random.nextBoolean()) {
      Files.delete(file);
    } else {
      try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
        open.setLength(anyOffset(file, random));
        harm = "cut " + dir.relativize(file) + "@" + open.length();
      }
    }
    sync(id);
    return harm;
  }

  /** Takes all the free space on a mounted disk, again if it has been done before. */
  void fill(String id) throws IOException {
    if (!volumes.containsKey(id)) {
      throw new IllegalArgumentException(id + " has no disk of its own");
    }
    Path filler = data(id).resolve(FILLER);
    long most = Files.getFileStore(data(id)).getUsableSpace() - WRITTEN_FILLER_BYTES;
    if (most > 0) {
      // Far quicker than writing. It fails if the node has just taken some, and writes do the rest.
      String length = Long.toString(filler.toFile().length() + most);
      tryToRun("fallocate", "-l", length, filler.toString());
    }
    byte[] page = new byte[4096];
    try (OutputStream out = new FileOutputStream(filler.toFile(), true)) {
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
    Files.deleteIfExists(data(id).resolve(FILLER));
    sync(id);
  }

  /** What a restart of the machine does to a voter's start mark. */
  static void forgetMark(String clusterId, String id) throws IOException {
    Files.deleteIfExists(mark(clusterId, id));
  }

  /** What a move to another machine does to it. One that has just been restarted may have none. */
  void leaveMark(String clusterId, String id) throws IOException {
    Path mark = mark(clusterId, id);
    leftMarks.put(id, Files.exists(mark) ? Files.readAllBytes(mark) : new byte[0]);
    forgetMark(clusterId, id);
  }

  void returnToMark(String clusterId, String id) throws IOException {
    Files.write(mark(clusterId, id), Objects.requireNonNull(leftMarks.remove(id)));
  }

  private static Path mark(String clusterId, String id) {
    return StorageOptions.defaultMarkFolder().resolve(StorageOptions.markName(clusterId, id));
  }

  /** Unmounts, keeping the files for a post-mortem. */
  @Override
  public void close() throws IOException {
    for (String id : List.copyOf(volumes.keySet())) {
      free(id);
      copy(id, "last");
      Objects.requireNonNull(volumes.remove(id)).close();
      restore(id, "last");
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
        && !name.toString().endsWith(".ballast")
        && !name.getFileName().toString().startsWith("LOG");
  }

  /** Or a later power cut would harm a disk that no longer counts as harmed. */
  private void sync(String id) throws IOException {
    Volume volume = volumes.get(id);
    if (volume != null) {
      volume.sync();
    }
  }

  private Path data(String id) {
    return dir.resolve(id).resolve("data");
  }

  private Path config(String id) {
    return dir.resolve(id).resolve("node.json");
  }

  private Path copyAt(String id, String name) {
    return dir.resolve(id).resolve("copies").resolve(name);
  }

  private static void tryToRun(String... command) throws IOException {
    new ProcessBuilder(command)
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start()
        .onExit()
        .join();
  }

  static void run(String... command) throws IOException {
    if (new ProcessBuilder(command).inheritIO().start().onExit().join().exitValue() != 0) {
      throw new IOException("failed: " + String.join(" ", command));
    }
  }
}

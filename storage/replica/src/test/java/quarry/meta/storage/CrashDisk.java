package quarry.meta.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntSupplier;

/**
 * Knows what has been synced under a root, and before every sync copies out what a power cut at
 * that moment might leave: each unsynced sector, length and folder entry is either old or new.
 */
public final class CrashDisk extends Disk implements AutoCloseable {
  /** What a power cut left, and how far the test had been acknowledged by then. */
  public record Image(Path folder, int acknowledged) {}

  private static final int SECTOR = 512;

  /** A file or folder, whatever its name. The open channel keeps its inode from being reused. */
  private static final class Inode {
    final FileChannel channel;
    final boolean isFolder;
    byte[] synced = new byte[0];
    Map<String, Inode> syncedEntries = Map.of();

    Inode(Path path, boolean isFolder) throws IOException {
      this.channel = FileChannel.open(path);
      this.isFolder = isFolder;
    }

    /** Reads again if another thread was writing, since a disk never keeps part of a sector. */
    byte[] current() throws IOException {
      byte[] first = read();
      return Arrays.equals(first, read()) ? first : current();
    }

    private byte[] read() throws IOException {
      ByteBuffer bytes = ByteBuffer.allocate((int) channel.size());
      channel.read(bytes, 0);
      return bytes.array();
    }
  }

  private final Map<Object, Inode> inodes = new HashMap<>();
  private final List<Image> images = new ArrayList<>();
  private final Path root;
  private final Path imageRoot;
  private final Random random;
  private IntSupplier acknowledged = () -> -1;

  public CrashDisk(Path root, Path imageRoot, long seed) {
    this.root = root;
    this.imageRoot = imageRoot;
    this.random = new Random(seed);
  }

  /** A disk for tests that never lose power, and need not wait for syncs. */
  public static Disk withoutSyncs() {
    return new FailingDisk(Integer.MAX_VALUE);
  }

  public synchronized void startCutting(IntSupplier acknowledged) {
    this.acknowledged = acknowledged;
  }

  public synchronized List<Image> images() {
    return List.copyOf(images);
  }

  @Override
  public synchronized void sync(Path file, FileChannel channel) throws IOException {
    cutPower();
    Inode inode = inode(file);
    inode.synced = inode.current();
  }

  @Override
  public synchronized void syncFolder(Path folder) throws IOException {
    cutPower();
    inode(folder).syncedEntries = entries(folder);
  }

  public synchronized void cutPower() throws IOException {
    int progress = acknowledged.getAsInt();
    // The worst case, then a mixture.
    for (double keep : progress < 0 ? new double[0] : new double[] {0, 0.5}) {
      Path image = imageRoot.resolve("image-" + images.size());
      copy(inode(root), root, image, keep);
      images.add(new Image(image, progress));
    }
  }

  private void copy(Inode folder, Path path, Path target, double keep) throws IOException {
    Files.createDirectories(target);
    Map<String, Inode> current = entries(path);
    var names = new TreeSet<>(current.keySet());
    names.addAll(folder.syncedEntries.keySet());
    for (String name : names) {
      Inode child = (random.nextDouble() < keep ? current : folder.syncedEntries).get(name);
      if (child != null && child.isFolder) {
        copy(child, path.resolve(name), target.resolve(name), keep);
      } else if (child != null) {
        Files.write(target.resolve(name), mix(child.synced, child.current(), keep));
      }
    }
  }

  private byte[] mix(byte[] synced, byte[] current, double keep) {
    byte[] mixed = Arrays.copyOf(synced, (random.nextDouble() < keep ? current : synced).length);
    int common = Math.min(mixed.length, current.length);
    for (int at = 0; at < common; at += SECTOR) {
      if (random.nextDouble() < keep) {
        System.arraycopy(current, at, mixed, at, Math.min(SECTOR, common - at));
      }
    }
    return mixed;
  }

  private Map<String, Inode> entries(Path folder) throws IOException {
    Map<String, Inode> entries = new TreeMap<>();
    for (String name : Objects.requireNonNullElse(folder.toFile().list(), new String[0])) {
      try {
        entries.put(name, inode(folder.resolve(name)));
      } catch (NoSuchFileException e) {
        // Another thread has just renamed or deleted it.
      }
    }
    return entries;
  }

  private Inode inode(Path path) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    Inode inode = inodes.get(attributes.fileKey());
    if (inode == null) {
      inode = new Inode(path, attributes.isDirectory());
      inodes.put(attributes.fileKey(), inode);
    }
    return inode;
  }

  @Override
  public synchronized void close() throws IOException {
    for (Inode inode : inodes.values()) {
      inode.channel.close();
    }
  }
}

package quarry.meta.faults.inject;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A node's own ext4 disk, which can stall, and lose what was not synced. Needs root.
 *
 * <p>Its image lies on a second file system. Freezing that blocks the loop device at its next
 * write, and every later read and write queues behind that one, as on a disk that hangs.
 */
final class Volume implements AutoCloseable {
  /** Sparse. It is under the 1 GiB that a listener likes to have spare. */
  private static final long BYTES = 512L << 20;

  /** Thaws when its input ends, so that a rig that is killed leaves nothing frozen. */
  private static final String FREEZE =
      "trap '' INT TERM; fsfreeze -f \"$0\" || exit; echo; read -r _; fsfreeze -u \"$0\"";

  private final Path mountPoint;
  private final Path backingImage;
  private final Path backing;
  private final Path image;

  /** Keeps the images beside the mount point. */
  Volume(Path mountPoint) throws IOException {
    this.mountPoint = Files.createDirectories(mountPoint);
    backingImage = mountPoint.resolveSibling("volume.img");
    backing = Files.createDirectories(mountPoint.resolveSibling("volume"));
    image = backing.resolve("disk.img");
    format(backingImage, 2 * BYTES, "^has_journal");
    // The real machine keeps its power, so no sync has to reach its disk.
    mount(backingImage, backing, "nobarrier");
    format(image, BYTES, "has_journal");
    mount(image, mountPoint, "barrier");
  }

  Injury.Cure stall() throws IOException {
    Process freezer =
        new ProcessBuilder("sh", "-c", FREEZE, backing.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    if (freezer.getInputStream().read() < 0) {
      throw new IOException("cannot freeze " + backing);
    }
    return () -> {
      freezer.getOutputStream().close();
      freezer.waitFor();
    };
  }

  /** Drops what the kernel has yet to write, and replays the journal. The node must be down. */
  void losePower() throws IOException {
    Disks.run("mount", "-o", "remount,abort", mountPoint.toString());
    unmount(mountPoint);
    mount(image, mountPoint, "barrier");
  }

  void sync() throws IOException {
    Disks.run("sync", "-f", mountPoint.toString());
  }

  @Override
  public void close() throws IOException {
    unmount(mountPoint);
    unmount(backing);
    Files.delete(backingImage);
  }

  private static void format(Path file, long bytes, String feature) throws IOException {
    try (RandomAccessFile sparse = new RandomAccessFile(file.toFile(), "rw")) {
      sparse.setLength(bytes);
    }
    Disks.run("mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-O", feature, file.toString());
  }

  /**
   * A mount namespace that was made meanwhile, as for a container, has a copy of the mount, which
   * keeps the file system alive. Removing the folder ends those too.
   */
  private static void unmount(Path at) throws IOException {
    Disks.run("umount", at.toString());
    Files.delete(at);
    Files.createDirectory(at);
  }

  private static void mount(Path file, Path at, String option) throws IOException {
    Disks.run(
        "mount", "-o", "loop,discard,noinit_itable," + option, file.toString(), at.toString());
  }
}

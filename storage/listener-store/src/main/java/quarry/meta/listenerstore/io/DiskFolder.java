package quarry.meta.listenerstore.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import quarry.meta.files.DurableFiles;
import quarry.meta.files.Place;

/** A folder on a real disk. It must exist, and is changed only while its path leads to it. */
public final class DiskFolder implements Folder {
  private final DurableFiles durable = new DurableFiles();
  private final Path path;
  private final Place place;
  private final boolean tryDirect;

  public DiskFolder(Path path) throws IOException {
    this(path, true);
  }

  /** Without {@code tryDirect}, it behaves as on a file system that has no direct I/O. */
  public DiskFolder(Path path, boolean tryDirect) throws IOException {
    this.path = path;
    this.place = new Place(path);
    this.tryDirect = tryDirect;
  }

  @Override
  public List<String> list() throws IOException {
    return DurableFiles.list(path).stream().map(file -> file.getFileName().toString()).toList();
  }

  @Override
  public Reader open(String name) throws IOException {
    return DiskFile.open(path.resolve(name), Libc.O_RDONLY, tryDirect);
  }

  @Override
  public Writer create(String name) throws IOException {
    requireInPlace();
    return DiskFile.open(Files.createFile(path.resolve(name)), Libc.O_WRONLY, tryDirect);
  }

  @Override
  public byte[] read(String name) throws IOException {
    return Files.readAllBytes(path.resolve(name));
  }

  @Override
  public void write(String name, byte[] contents) throws IOException {
    // An old file of this name may have a second name in a checkpoint.
    delete(name);
    durable.syncFile(Files.write(path.resolve(name), contents));
  }

  @Override
  public void rename(String from, String to) throws IOException {
    requireInPlace();
    Files.move(path.resolve(from), path.resolve(to), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void link(String name, Folder target) throws IOException {
    Files.createLink(((DiskFolder) target).path.resolve(name), path.resolve(name));
  }

  @Override
  public void delete(String name) throws IOException {
    requireInPlace();
    Files.deleteIfExists(path.resolve(name));
  }

  @Override
  public void sync() throws IOException {
    durable.syncFolder(path);
  }

  private void requireInPlace() throws IOException {
    if (!place.isUnchanged()) {
      throw new IOException(path + " is no longer the folder that was opened");
    }
  }

  @Override
  public long freeBytes() {
    return path.toFile().getUsableSpace();
  }

  @Override
  public String toString() {
    return HeldFolder.withUsualNames(path.toString());
  }
}

package quarry.meta.files;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The right to write a folder. A lock is held by descriptor, while files are written by path, so it
 * also tells when the path has come to mean another folder, as when a volume is mounted over it.
 * Thread-safe.
 */
public final class FolderLock implements Closeable {
  /** Closing any descriptor of a file drops the process's lock on it, so no second is opened. */
  private static final Set<Path> LOCKED_HERE = ConcurrentHashMap.newKeySet();

  private final Path file;
  private final Path realFile;
  private final FileChannel channel;
  private final Place place;

  private FolderLock(Path file, Path realFile, FileChannel channel, Place place) {
    this.file = file;
    this.realFile = realFile;
    this.channel = channel;
    this.place = place;
  }

  /** Locks a folder by a file in it, which is made if need be. Empty if another holds the lock. */
  public static Optional<FolderLock> tryLock(Path lockFile) throws IOException {
    Path file = DurableFiles.parentOf(lockFile).toRealPath().resolve(lockFile.getFileName());
    if (!LOCKED_HERE.add(file)) {
      return Optional.empty();
    }
    FileChannel channel = null;
    FolderLock lock = null;
    try {
      FileChannel.open(file, CREATE, WRITE).close();
      // Read first, so that a file that replaces it before the opening does not pass for it.
      Place place = new Place(lockFile);
      channel = FileChannel.open(file, WRITE);
      lock = channel.tryLock() == null ? null : new FolderLock(lockFile, file, channel, place);
      return Optional.ofNullable(lock);
    } finally {
      if (lock == null) {
        release(file, channel);
      }
    }
  }

  /** Throws unless the path still leads to the folder that was locked. */
  public void requireInPlace() throws IOException {
    if (!place.isUnchanged()) {
      throw replaced();
    }
  }

  /** Returns operations that fail at each sync, and so before each rename, once it is replaced. */
  public DurableFiles guard(DurableFiles disk) {
    return new DurableFiles() {
      @Override
      public void sync(Path path, FileChannel open) throws IOException {
        disk.sync(path, open);
        requireInPlace();
      }

      @Override
      public void syncFolder(Path folder) throws IOException {
        disk.syncFolder(folder);
        requireInPlace();
      }
    };
  }

  @Override
  public synchronized void close() throws IOException {
    if (channel.isOpen()) {
      release(realFile, channel);
    }
  }

  private static void release(Path realFile, @Nullable FileChannel channel) throws IOException {
    try {
      if (channel != null) {
        channel.close();
      }
    } finally {
      LOCKED_HERE.remove(realFile);
    }
  }

  private IOException replaced() {
    return new IOException(
        DurableFiles.parentOf(file)
            + " is no longer the folder that this process locked: it was moved or replaced, or a"
            + " volume was mounted or unmounted there");
  }
}

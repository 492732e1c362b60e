package quarry.meta.security;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.Semaphore;

/** Held by the one command that is changing the authority's folder. Making it waits for that. */
final class FolderLock implements Closeable {
  /** A file lock is the whole process's, so its threads take turns here first. */
  private static final Semaphore IN_PROCESS = new Semaphore(1);

  private final FileChannel file;

  FolderLock(Path folder) throws IOException {
    IN_PROCESS.acquireUninterruptibly();
    try {
      file = lock(folder.resolve("lock"));
    } catch (IOException | RuntimeException e) {
      IN_PROCESS.release();
      throw e;
    }
  }

  private static FileChannel lock(Path path) throws IOException {
    FileChannel channel =
        FileChannel.open(
            path,
            Set.of(CREATE, WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      channel.lock();
      return channel;
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try {
      file.close();
    } finally {
      IN_PROCESS.release();
    }
  }
}

package quarry.meta.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;

/** Fails one sync, and lets later ones succeed, as Linux does. No sync reaches the real disk. */
public final class FailingDisk extends Disk {
  private final AtomicInteger untilFailure;
  private volatile String thread = "";

  public FailingDisk(int goodSyncs) {
    this.untilFailure = new AtomicInteger(goodSyncs);
  }

  /** Counts only the syncs of threads with this name. */
  public FailingDisk only(String threadName) {
    thread = threadName;
    return this;
  }

  public void failAfter(int goodSyncs) {
    untilFailure.set(goodSyncs);
  }

  public boolean hasFailed() {
    return untilFailure.get() < 0;
  }

  /** A test's marks are in its temporary folder. */
  @Override
  public boolean isInMemory(Path folder) {
    return true;
  }

  @Override
  public void sync(Path file, FileChannel channel) throws IOException {
    syncFolder(file);
  }

  @Override
  public void syncFolder(Path path) throws IOException {
    if (Thread.currentThread().getName().startsWith(thread)
        && untilFailure.getAndDecrement() == 0) {
      throw new IOException("Input/output error on " + path);
    }
  }
}

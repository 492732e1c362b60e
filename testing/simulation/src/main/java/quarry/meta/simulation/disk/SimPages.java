package quarry.meta.simulation.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.io.ReadQueue;

/** A listener's reads of its disk, which take time and end in any order. */
final class SimPages implements ReadQueue {
  private final Drive drive;

  SimPages(Drive drive) {
    this.drive = drive;
  }

  @Override
  public void add(Folder.Reader file, long offset, int length, Done done) {
    byte[] bytes = new byte[length];
    try {
      file.read(offset, bytes, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    long nanos = drive.world().dice().around(drive.syncNanos() / 20);
    drive.process().after(nanos, () -> done.read(MemorySegment.ofArray(bytes)));
  }

  @Override
  public void submit() {}
}

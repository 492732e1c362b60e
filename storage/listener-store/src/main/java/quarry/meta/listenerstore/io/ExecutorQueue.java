package quarry.meta.listenerstore.io;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.Executor;

/** Reads that each hold a worker. It needs nothing of the kernel, at three times the cost. */
public final class ExecutorQueue implements ReadQueue {
  private final Executor workers;
  private final Executor loop;

  /** Neither executor may run a task on the caller's thread, or refuse one. */
  public ExecutorQueue(Executor workers, Executor loop) {
    this.workers = workers;
    this.loop = loop;
  }

  @Override
  public void add(Folder.Reader file, long offset, int length, Done done) {
    workers.execute(
        () -> {
          byte[] bytes = new byte[length];
          try {
            file.read(offset, bytes, length);
            loop.execute(() -> done.read(MemorySegment.ofArray(bytes)));
          } catch (IOException e) {
            loop.execute(() -> done.failed(e));
          }
        });
  }

  @Override
  public void submit() {}
}

package quarry.meta.server.loop;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.listenerstore.io.AioQueue;
import quarry.meta.listenerstore.io.ExecutorQueue;
import quarry.meta.listenerstore.io.ReadQueue;

/**
 * One event loop's reads of the disk. With AIO, the loop learns that some have ended in the same
 * wait in which it learns of its sockets. Without, each read holds a worker.
 */
public final class DiskReads {
  private static final Logger LOG = LoggerFactory.getLogger(DiskReads.class);

  private final ReadQueue queue;
  private volatile Runnable onStop = () -> {};

  public DiskReads(EventExecutor loop, Executor workers) {
    ReadQueue threaded = new ExecutorQueue(workers, task -> runUnlessStopped(loop, task));
    this.queue =
        loop instanceof IoEventLoop io && io.isCompatible(EpollIoHandle.class)
            ? withAio(io, threaded)
            : threaded;
  }

  public ReadQueue queue() {
    return queue;
  }

  /** Sets what runs on the stopping loop, before the reads that are still under way fail. */
  public void onStop(Runnable task) {
    onStop = task;
  }

  private ReadQueue withAio(IoEventLoop loop, ReadQueue fallback) {
    try {
      AioQueue aio = new AioQueue(fallback);
      IoRegistration registration = loop.register(new Handle(aio)).syncUninterruptibly().getNow();
      loop.submit(() -> registration.submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLET)))
          .syncUninterruptibly();
      return aio;
    } catch (IOException e) {
      LOG.warn("No AIO ({}), so reads from the disk will take more CPU", e.getMessage());
      return fallback;
    }
  }

  private static void runUnlessStopped(EventExecutor loop, Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException stopped) {
      LOG.debug("A read of the disk outlasted its loop", stopped);
    }
  }

  private final class Handle implements EpollIoHandle {
    private final AioQueue aio;
    private final FileDescriptor fd;

    Handle(AioQueue aio) {
      this.aio = aio;
      this.fd = new FileDescriptor(aio.eventFd());
    }

    @Override
    public FileDescriptor fd() {
      return fd;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      aio.reap();
    }

    @Override
    public void close() throws IOException {
      onStop.run();
      aio.close();
    }
  }
}

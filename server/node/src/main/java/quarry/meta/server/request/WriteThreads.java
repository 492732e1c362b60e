package quarry.meta.server.request;

import io.netty.channel.DefaultEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import quarry.meta.consensus.Clock;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.latency.OldRecordWaits;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.requests.WritePath;
import quarry.meta.server.loop.PolledLoop;
import quarry.meta.server.state.CurrentNamespace;

/** Runs a {@link WritePath}. A node that never leads starts no thread. */
public final class WriteThreads implements WritePath.Threads, AutoCloseable {
  /**
   * A new leader finds its rows on the disk, as does any leader of a large namespace. At 1 ms a
   * read, this many threads do 100,000 a second.
   */
  private static final int READERS = 128;

  /** Half a millisecond of work, so that a wake-up is a few percent of it. */
  private static final int ROWS_PER_READ = 128;

  /** Most of a bulk load's reads end at a filter, and these leave most of a disk to the others. */
  private static final int BULK_READERS = 16;

  /** Each may step over millions of deleted rows. */
  private static final int SEARCHERS = 4;

  private final Executor core;
  private final Consumer<Throwable> onFailure;
  private final PolledLoop decider;
  private final ReaderPool readers = new ReaderPool("read-for-write", READERS);
  private final ReaderPool bulkReaders = new ReaderPool("read-for-bulk", BULK_READERS);
  private final ReaderPool searchers = new ReaderPool("search", SEARCHERS);
  private final ExecutorService encoder =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("encode", true));
  private final OldRecordWaits reads = new OldRecordWaits();
  private final WritePath path;
  private final LongSupplier poll;

  public WriteThreads(
      CurrentNamespace state, Log log, Executor core, Clock clock, Consumer<Throwable> onFailure) {
    this.core = core;
    this.onFailure = onFailure;
    this.decider =
        new PolledLoop(new DefaultEventLoop(new DefaultThreadFactory("decide", true)), onFailure);
    this.path =
        new WritePath(
            state::namespace,
            log,
            this,
            clock,
            WriteLimits.DEFAULT.within(Runtime.getRuntime().maxMemory()));
    this.poll = path::poll;
  }

  public OldRecordWaits reads() {
    return reads;
  }

  public WritePath path() {
    return path;
  }

  @Override
  public void decide(Runnable task) {
    decider.start(task, poll);
  }

  @Override
  public void read(Runnable task) {
    runOn(readers, timed(reads.ordinary(), task));
  }

  @Override
  public int rowsPerRead() {
    return ROWS_PER_READ;
  }

  @Override
  public void readBulk(Runnable task) {
    runOn(bulkReaders, timed(reads.bulk(), task));
  }

  @Override
  public void search(Runnable task) {
    runOn(searchers, task);
  }

  @Override
  public void encode(Runnable task) {
    runOn(encoder, task);
  }

  @Override
  public void core(Runnable task) {
    core.execute(task);
  }

  @Override
  public void close() {
    decider.halt();
    decider.eventLoop().shutdownGracefully(0, 1, TimeUnit.SECONDS);
    readers.close();
    bulkReaders.close();
    searchers.close();
    encoder.shutdownNow();
  }

  private static Runnable timed(OldRecordWaits.Pool pool, Runnable task) {
    return () -> {
      long read = pool.begin();
      task.run();
      pool.end(read);
    };
  }

  private void runOn(Executor threads, Runnable task) {
    try {
      threads.execute(() -> runOrFail(task));
    } catch (RejectedExecutionException closed) {
      decider.halt();
    }
  }

  private void runOrFail(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      // A payload that is dropped must not be followed by another.
      encoder.shutdownNow();
      onFailure.accept(e);
    }
  }
}

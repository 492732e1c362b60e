package quarry.meta.server.request;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.resident.ResidentView;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.FairQueue;
import quarry.meta.requests.Read;
import quarry.meta.requests.ReadRoute;

/** One event loop's reads of the store: from memory on the loop itself, and only then a worker. */
final class StoreReads implements ReadRoute {
  /** A batch's reads wait for the disk in turn, so it takes a millisecond or two if all miss. */
  private static final int STATS_PER_BATCH = 8;

  private static final int LISTS_PER_BATCH = 2;

  /** With no thread free, smaller batches would start no sooner, and cost more wake-ups. */
  private static final int BATCH_GROWTH_WHEN_BEHIND = 3;

  /** While workers have a backlog, prompt checks would only take the CPU that they need. */
  private static final long CHECK_DELAY_WHEN_BEHIND_MS = 4;

  private final EventExecutor loop;
  private final Dispatcher.Parts parts;
  private final FairQueue toStats;
  private final FairQueue toLists;
  private final FairQueue toScans;
  private final Runnable answerTask = this::answerFromMemory;

  /** Reads that may be answered now, gathered so that their waits for memory overlap. */
  private List<Read> ready = new ArrayList<>();

  StoreReads(EventExecutor loop, Dispatcher.Parts parts) {
    this.loop = loop;
    this.parts = parts;
    ReadWorkers workers = parts.workers();
    this.toStats = queueFor(workers.stats(), sized(STATS_PER_BATCH, workers));
    this.toLists = queueFor(workers.lists(), sized(LISTS_PER_BATCH, workers));
    this.toScans = queueFor(workers.scans(), () -> 1);
  }

  @Override
  public void answer(Read read) {
    if (!read.request().hasStat() && !read.request().hasListObjects()) {
      passToWorkers(read);
      return;
    }
    ready.add(read);
    if (ready.size() >= ResidentView.KEYS_AT_ONCE) {
      answerFromMemory();
    } else if (ready.size() == 1) {
      loop.execute(answerTask);
    }
  }

  /** Tells the replica that a read is waiting. */
  void requestCheck() {
    if (parts.workers().isBehind()) {
      var _ =
          loop.schedule(parts.requestCheck(), CHECK_DELAY_WHEN_BEHIND_MS, TimeUnit.MILLISECONDS);
    } else {
      parts.requestCheck().run();
    }
  }

  private FairQueue queueFor(Executor workers, IntSupplier batchSize) {
    ReadBatcher batcher =
        new ReadBatcher(loop, workers, batchSize, parts.state()::read, parts.counters());
    return new FairQueue(parts.gate(), batcher::add);
  }

  private static IntSupplier sized(int batch, ReadWorkers workers) {
    return () -> workers.isBehind() ? BATCH_GROWTH_WHEN_BEHIND * batch : batch;
  }

  private void answerFromMemory() {
    if (ready.isEmpty()) {
      return;
    }
    List<Read> reads = new ArrayList<>(ready.size());
    List<Request> requests = new ArrayList<>(ready.size());
    List<Read> gathered = ready;
    ready = new ArrayList<>(ResidentView.KEYS_AT_ONCE);
    for (Read read : gathered) {
      // Even pages from memory could fill the heap, if the client leaves them unread.
      if (!read.request().hasStat() && read.isCallerBackedUp()) {
        passToWorkers(read);
      } else {
        reads.add(read);
        requests.add(read.request());
      }
    }
    @Nullable Reply[] replies = parts.state().readCached(requests);
    for (int i = 0; i < replies.length; i++) {
      Reply reply = replies[i];
      if (reply == null) {
        passToWorkers(reads.get(i));
      } else {
        reads.get(i).done().accept(reply);
      }
    }
  }

  private void passToWorkers(Read read) {
    switch (read.request().getOperationCase()) {
      case STAT, STAT_BUCKET, OPEN_PIN, CLOSE_PIN -> toStats.accept(read);
      case SCAN -> toScans.accept(read);
      default -> toLists.accept(read);
    }
  }
}

package quarry.meta.server.request;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.check.ReadGate;
import quarry.meta.namespace.resident.ResidentView;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.server.request.ParkedReads.Read;
import quarry.meta.server.state.LiveState;

/**
 * One event loop's way through a read: the gate, then the caches on the loop itself, and only then
 * a worker. Called on that loop, except for {@link #wake}.
 */
final class ReadPath {
  /** A batch's reads wait for the disk in turn, so it takes a millisecond or two if all miss. */
  private static final int STATS_PER_BATCH = 8;

  private static final int LISTS_PER_BATCH = 2;

  /** With no thread free, smaller batches would start no sooner, and cost more wake-ups. */
  private static final int BATCH_GROWTH_WHEN_BEHIND = 3;

  /** While workers have a backlog, prompt checks would only take the CPU that they need. */
  private static final long CHECK_DELAY_WHEN_BEHIND_MS = 4;

  /** For reads whose index is fixed by a pin or a cursor. The node's lag limit still applies. */
  private static final long ANY_STALENESS = Long.MAX_VALUE;

  private final EventExecutor loop;
  private final ReadGate gate;
  private final LiveState state;
  private final ParkedReads parked;
  private final Consumer<Read> toStats;
  private final Consumer<Read> toLists;
  private final Consumer<Read> toScans;
  private final Consumer<Read> toChanges;
  private final Consumer<Read> serve = this::serve;
  private final Runnable answerTask = this::answerFromMemory;

  /** Reads that may be answered now, gathered so that their waits for memory overlap. */
  private List<Read> ready = new ArrayList<>();

  ReadPath(EventExecutor loop, Dispatcher.Parts parts) {
    this.loop = loop;
    this.gate = parts.gate();
    this.state = parts.state();
    RequestCounters counters = parts.counters();
    ReadWorkers workers = parts.workers();
    this.parked =
        new ParkedReads(loop, gate, () -> requestCheck(workers, parts.requestCheck()), counters);
    this.toStats =
        new ReadBatcher(
                loop, workers.stats(), sized(STATS_PER_BATCH, workers), state::read, counters)
            ::add;
    this.toLists =
        new ReadBatcher(
                loop, workers.lists(), sized(LISTS_PER_BATCH, workers), state::read, counters)
            ::add;
    this.toScans = new ReadBatcher(loop, workers.scans(), () -> 1, state::read, counters)::add;
    this.toChanges = read -> parts.changes().read(read.request().getReadChanges(), read.done());
  }

  void read(Request request, Consumer<Reply> done) {
    // A cursor beyond this node forces a check, which shows whether it is beyond the cluster too.
    long needed = Math.max(request.getMinIndex(), request.getReadChanges().getAfterIndex());
    parked.admit(new Read(request, done, gate.ticketFor(boundOf(request), needed), serve));
  }

  void wake() {
    parked.wake();
  }

  private static IntSupplier sized(int batch, ReadWorkers workers) {
    return () -> workers.isBehind() ? BATCH_GROWTH_WHEN_BEHIND * batch : batch;
  }

  private void requestCheck(ReadWorkers workers, Runnable request) {
    if (workers.isBehind()) {
      var _ = loop.schedule(request, CHECK_DELAY_WHEN_BEHIND_MS, TimeUnit.MILLISECONDS);
    } else {
      request.run();
    }
  }

  private void serve(Read read) {
    switch (read.request().getOperationCase()) {
      case STAT, LIST_OBJECTS -> {
        ready.add(read);
        if (ready.size() >= ResidentView.KEYS_AT_ONCE) {
          answerFromMemory();
        } else if (ready.size() == 1) {
          loop.execute(answerTask);
        }
      }
      case READ_INDEX -> read.done().accept(Replies.ok(state.appliedIndex()));
      default -> passToWorkers(read);
    }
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
      Share share = read.request().hasStat() ? null : shareOf(read);
      if (share != null && !share.isWritable()) {
        passToWorkers(read);
      } else {
        reads.add(read);
        requests.add(read.request());
      }
    }
    @Nullable Reply[] replies = state.readCached(requests);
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
    Share share = shareOf(read);
    switch (read.request().getOperationCase()) {
      case STAT, STAT_BUCKET, OPEN_PIN, CLOSE_PIN ->
          pass(read, share == null ? null : share.stats, toStats);
      case READ_CHANGES -> pass(read, share == null ? null : share.changes, toChanges);
      case SCAN -> pass(read, share == null ? null : share.scans, toScans);
      default -> pass(read, share == null ? null : share.lists, toLists);
    }
  }

  private static @Nullable Share shareOf(Read read) {
    return read.done() instanceof Share.Caller caller ? caller.share() : null;
  }

  private static void pass(Read read, Share.@Nullable Window window, Consumer<Read> workers) {
    if (window == null) {
      workers.accept(read);
    } else {
      window.submit(read, workers);
    }
  }

  private static long boundOf(Request request) {
    if (request.hasMaxStalenessMs()) {
      return TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(request.getMaxStalenessMs()));
    }
    boolean fixedIndex =
        switch (request.getOperationCase()) {
          case SCAN, CLOSE_PIN, READ_CHANGES -> true;
          case LIST_OBJECTS -> request.getListObjects().getPinId() != 0;
          case LIST_BUCKETS -> request.getListBuckets().getPinId() != 0;
          default -> false;
        };
    return fixedIndex ? ANY_STALENESS : ReadGate.LINEARIZABLE;
  }
}

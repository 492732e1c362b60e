package quarry.meta.server.request;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.Loop;
import quarry.meta.requests.RequestCounters;

/**
 * Passes one event loop's reads to workers a few at a time, so that they share the cost of waking a
 * worker, and of waking the loop again. Called on the loop.
 */
final class ReadBatcher {
  /** Runs a task in its credential's turn, or rejects it as an executor does. */
  interface Workers {
    void execute(String credential, Runnable task);
  }

  private static final Reply OVERLOADED = Replies.overloaded("this node's readers are overloaded");

  /** Another node would answer sooner, and the caller may have given up without a word. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Loop loop;
  private final LongSupplier nanoClock;
  private final Workers workers;
  private final int batchSize;
  private final Function<Request, Reply> reader;
  private final RequestCounters counters;
  private final Runnable flushTask = this::flush;

  /** By credential, since a read in another's batch would wait behind all of that one's. */
  private final Map<String, List<Call>> gathered = new HashMap<>();

  private boolean isFlushScheduled;

  ReadBatcher(
      Loop loop,
      LongSupplier nanoClock,
      Workers workers,
      int batchSize,
      Function<Request, Reply> reader,
      RequestCounters counters) {
    this.loop = loop;
    this.nanoClock = nanoClock;
    this.workers = workers;
    this.batchSize = batchSize;
    this.reader = reader;
    this.counters = counters;
  }

  void add(Call read) {
    List<Call> batch = gathered.computeIfAbsent(read.credential(), _ -> new ArrayList<>(batchSize));
    batch.add(read);
    if (batch.size() >= batchSize) {
      gathered.remove(read.credential());
      submit(batch);
    } else if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(flushTask);
    }
  }

  /** A refusal lets its connection's next reads in, from inside this call. */
  private void flush() {
    isFlushScheduled = false;
    List<List<Call>> batches = List.copyOf(gathered.values());
    gathered.clear();
    batches.forEach(this::submit);
  }

  private void submit(List<Call> batch) {
    counters.uncachedReads.add(batch.size());
    try {
      long queuedNanos = nanoClock.getAsLong();
      workers.execute(batch.getFirst().credential(), () -> answer(batch, queuedNanos));
    } catch (RejectedExecutionException full) {
      counters.refusedReads.add(batch.size());
      batch.forEach(read -> read.finish(OVERLOADED));
    }
  }

  /** On a worker. */
  private void answer(List<Call> batch, long queuedNanos) {
    Reply[] replies = new Reply[batch.size()];
    for (int i = 0; i < replies.length; i++) {
      Call read = batch.get(i);
      boolean isUnwanted =
          read.isAbandoned() || nanoClock.getAsLong() - queuedNanos > MAX_WAIT_NANOS;
      replies[i] = isUnwanted ? OVERLOADED : reader.apply(read.request());
    }
    loop.execute(
        () -> {
          for (int i = 0; i < replies.length; i++) {
            batch.get(i).finish(replies[i]);
          }
        });
  }
}

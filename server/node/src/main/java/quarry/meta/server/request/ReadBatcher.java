package quarry.meta.server.request;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.Loop;
import quarry.meta.requests.Read;
import quarry.meta.requests.RequestCounters;

/**
 * Passes one event loop's reads to workers a few at a time, so that they share the cost of waking a
 * worker, and of waking the loop again. Called on the loop.
 */
final class ReadBatcher {
  private static final Reply OVERLOADED = Replies.overloaded("this node's readers are overloaded");

  private final Loop loop;
  private final Executor workers;
  private final int batchSize;
  private final Function<Request, Reply> reader;
  private final RequestCounters counters;
  private final Runnable flushTask = this::flush;
  private List<Read> gathered = new ArrayList<>();

  ReadBatcher(
      Loop loop,
      Executor workers,
      int batchSize,
      Function<Request, Reply> reader,
      RequestCounters counters) {
    this.loop = loop;
    this.workers = workers;
    this.batchSize = batchSize;
    this.reader = reader;
    this.counters = counters;
  }

  void add(Read read) {
    gathered.add(read);
    if (gathered.size() >= batchSize) {
      flush();
    } else if (gathered.size() == 1) {
      loop.execute(flushTask);
    }
  }

  private void flush() {
    if (gathered.isEmpty()) {
      return;
    }
    List<Read> batch = gathered;
    gathered = new ArrayList<>(batchSize);
    counters.uncachedReads.add(batch.size());
    try {
      workers.execute(() -> answer(batch));
    } catch (RejectedExecutionException full) {
      counters.refusedReads.add(batch.size());
      batch.forEach(read -> read.done().accept(OVERLOADED));
    }
  }

  /** On a worker. */
  private void answer(List<Read> batch) {
    Reply[] replies = new Reply[batch.size()];
    for (int i = 0; i < replies.length; i++) {
      replies[i] = reader.apply(batch.get(i).request());
    }
    loop.execute(
        () -> {
          for (int i = 0; i < replies.length; i++) {
            batch.get(i).done().accept(replies[i]);
          }
        });
  }
}

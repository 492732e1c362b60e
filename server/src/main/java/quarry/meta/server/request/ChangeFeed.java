package quarry.meta.server.request;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.check.ReadGate;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.namespace.Changes;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.server.loop.PolledLoop;

/**
 * Serves the change stream straight from the log, one page per request. The reader holds the
 * cursor, so a slow one costs nothing here. State belongs to the core thread.
 */
public final class ChangeFeed {
  private static final int DEFAULT_PAGE_BYTES = 1 << 20;
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** Short, so that a reader soon passes the gate again, and learns if this node is cut off. */
  private static final long MAX_WAIT_MS = 1_000;

  private static final int MAX_WAITING = 1024;
  private static final Reply OVERLOADED = Replies.unavailable("too many change readers");

  private record Poll(ReadChanges request, Consumer<Reply> done, long deadlineNanos) {}

  private final PolledLoop core;
  private final Log log;
  private final ReadGate gate;
  private final Executor decoders;
  private final List<Poll> waiting = new ArrayList<>();

  public ChangeFeed(PolledLoop core, Log log, ReadGate gate, ReadWorkers workers) {
    this.core = core;
    this.log = log;
    this.gate = gate;
    this.decoders = workers.changes();
  }

  /** From any thread, once the gate has passed the request with its cursor as the least index. */
  void read(ReadChanges request, Consumer<Reply> done) {
    if (Long.compareUnsigned(request.getAfterIndex(), gate.appliedIndex()) > 0) {
      done.accept(
          Replies.error(
              ErrorCode.CURSOR_AHEAD, "the cursor is beyond the end of the cluster's log"));
      return;
    }
    long waitMs = Math.min(Integer.toUnsignedLong(request.getWaitMs()), MAX_WAIT_MS);
    Poll poll = new Poll(request, done, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMs));
    core.execute(
        () -> {
          if (waiting.size() < MAX_WAITING) {
            waiting.add(poll);
          } else {
            done.accept(OVERLOADED);
          }
        });
  }

  /** Answers the readers that have news or have waited long enough. After each replica poll. */
  public void poll() {
    if (!waiting.isEmpty()) {
      long applied = gate.appliedIndex();
      long now = System.nanoTime();
      waiting.removeIf(poll -> tryAnswer(poll, applied, now));
    }
  }

  private boolean tryAnswer(Poll poll, long applied, long now) {
    long after = poll.request().getAfterIndex();
    if (after < applied) {
      answer(poll, applied);
    } else if (now - poll.deadlineNanos() >= 0) {
      poll.done().accept(Replies.ok(applied, ChangePage.newBuilder().setLastIndex(after).build()));
    } else {
      return false;
    }
    return true;
  }

  private void answer(Poll poll, long applied) {
    long from = poll.request().getAfterIndex() + 1;
    // Just after a checkpoint is installed, the log is being restarted and may not reach this far.
    long to = Math.min(applied, log.last().getIndex());
    if (from <= log.base().getIndex() || from > to) {
      poll.done().accept(compacted());
      return;
    }
    int asked = poll.request().getMaxBytes();
    int maxBytes = asked <= 0 ? DEFAULT_PAGE_BYTES : Math.min(asked, MAX_PAGE_BYTES);
    List<Entry> recent = log.recent(from, to, maxBytes);
    if (recent == null) {
      log.fetch(from, to, maxBytes, entries -> send(poll, entries, applied));
    } else {
      send(poll, recent, applied);
    }
  }

  private void send(Poll poll, List<Entry> entries, long applied) {
    if (entries.isEmpty()) {
      // The log changed under the read. The next attempt finds the entries, or that they are gone.
      poll.done().accept(Replies.unavailable("the log was being trimmed"));
      return;
    }
    try {
      decoders.execute(() -> poll.done().accept(page(entries, applied)));
    } catch (RejectedExecutionException full) {
      poll.done().accept(OVERLOADED);
    }
  }

  private Reply compacted() {
    return Replies.error(
        ErrorCode.CURSOR_COMPACTED,
        "this node's log starts after index " + log.base().getIndex() + "; take a new snapshot");
  }

  /** Stops early if compressed entries grow into more than a page should hold. */
  private static Reply page(List<Entry> entries, long applied) {
    int loggedBytes = entries.stream().mapToInt(entry -> entry.getPayload().size()).sum();
    Changes page = new Changes(Math.min(2 * loggedBytes, MAX_PAGE_BYTES));
    long last = 0;
    for (Entry entry : entries) {
      if (entry.getKind() == Entry.Kind.DATA) {
        page.add(entry.getIndex(), entry.getPayload());
      }
      last = entry.getIndex();
      if (page.bytes() >= MAX_PAGE_BYTES) {
        break;
      }
    }
    return Reply.newBuilder().setIndex(applied).setBody(page.finish(last)).build();
  }
}

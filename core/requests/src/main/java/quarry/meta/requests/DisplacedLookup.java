package quarry.meta.requests;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.namespace.write.Displaced;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** Finds in the log what a write displaced, so that its retry gets the first attempt's answer. */
final class DisplacedLookup {
  /** Each may hold an entry that it read from the disk. */
  private static final int MAX_LOOKUPS = 64;

  /** The client library asks again under the same id. */
  private static final Reply BUSY =
      Replies.error(ErrorCode.OUTCOME_UNKNOWN, "too many retries are being looked up in the log");

  private final Log log;
  private final WritePath.Threads threads;
  private final AtomicInteger lookups = new AtomicInteger();

  DisplacedLookup(Log log, WritePath.Threads threads) {
    this.log = log;
    this.threads = threads;
  }

  /** Passes the reply on, completed if it lacks the records and the log still has them. */
  void complete(Request request, Reply reply, Consumer<Reply> done) {
    if (!Displaced.isGone(reply)) {
      done.accept(reply);
    } else if (lookups.incrementAndGet() > MAX_LOOKUPS) {
      lookups.decrementAndGet();
      done.accept(BUSY);
    } else {
      Consumer<List<Entry>> finish =
          found ->
              threads.read(
                  () -> {
                    Reply whole =
                        found.isEmpty()
                            ? reply
                            : Displaced.recover(request, reply, found.getFirst().getPayload());
                    lookups.decrementAndGet();
                    done.accept(whole);
                  });
      threads.core(() -> read(reply.getIndex(), finish));
    }
  }

  private void read(long index, Consumer<List<Entry>> done) {
    if (index <= log.base().getIndex() || index > log.last().getIndex()) {
      done.accept(List.of());
      return;
    }
    List<Entry> recent = log.recent(index, index, 1);
    if (recent == null) {
      log.fetch(index, index, 1, done);
    } else {
      done.accept(recent);
    }
  }
}

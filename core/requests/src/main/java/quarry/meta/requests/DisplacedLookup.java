package quarry.meta.requests;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.write.DisplacedRecords;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Finds in the log what a write displaced, so that its retry gets the first attempt's answer. A
 * short retry can name an entry of many megabytes, which no budget has paid for. So one entry is
 * read at a time, for all the retries that wait for it.
 */
final class DisplacedLookup {
  private static final int MAX_LOOKUPS = 64;

  /** The client library asks again under the same id. */
  private static final Reply BUSY =
      Replies.error(ErrorCode.OUTCOME_UNKNOWN, "too many retries are being looked up in the log");

  private record Retry(Request request, Reply reply, Consumer<Reply> done) {}

  private final Log log;
  private final WritePath.Threads threads;
  private final AtomicInteger lookups = new AtomicInteger();

  // These belong to the core thread.
  private final SequencedMap<Long, List<Retry>> waiting = new LinkedHashMap<>();
  private boolean isReading;

  DisplacedLookup(Log log, WritePath.Threads threads) {
    this.log = log;
    this.threads = threads;
  }

  /** Passes the reply on, completed if it lacks the records and the log still has them. */
  void complete(Request request, Reply reply, Consumer<Reply> done) {
    if (!DisplacedRecords.isGone(reply)) {
      done.accept(reply);
    } else if (lookups.incrementAndGet() > MAX_LOOKUPS) {
      lookups.decrementAndGet();
      done.accept(BUSY);
    } else {
      threads.core(
          () -> {
            waiting
                .computeIfAbsent(reply.getIndex(), _ -> new ArrayList<>())
                .add(new Retry(request, reply, done));
            readNext();
          });
    }
  }

  private void readNext() {
    if (!isReading && !waiting.isEmpty()) {
      isReading = true;
      long index = waiting.firstEntry().getKey();
      read(
          index,
          found -> {
            List<Retry> retries = waiting.pollFirstEntry().getValue();
            threads.read(() -> answer(retries, found));
          });
    }
  }

  private void answer(List<Retry> retries, List<Entry> found) {
    Payload payload = found.isEmpty() ? null : Payload.decode(found.getFirst().getPayload());
    for (Retry retry : retries) {
      lookups.decrementAndGet();
      retry.done.accept(
          payload == null
              ? retry.reply
              : DisplacedRecords.recover(retry.request, retry.reply, payload));
    }
    threads.core(
        () -> {
          isReading = false;
          readNext();
        });
  }

  private void read(long index, Consumer<List<Entry>> done) {
    if (index <= log.coldBaseIndex() || index > log.last().getIndex()) {
      done.accept(List.of());
      return;
    } else if (index <= log.base().getIndex()) {
      log.fetchCold(index, 1, done);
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

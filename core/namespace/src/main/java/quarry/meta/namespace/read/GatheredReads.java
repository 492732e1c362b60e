package quarry.meta.namespace.read;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.PageWait;
import quarry.meta.protocol.PlainReads;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.Reply;

/** A call's plain reads on their way through {@link LoopBatches}. */
final class GatheredReads {
  final Call call;

  /** The call's own batch, or one that was made for its single request. */
  final PlainReads reads;

  final Consumer<Call> unanswered;
  int firstLookup;

  /** How many times the reads have waited for pages. */
  int rounds;

  /** What each read last waited for. Null before the first wait. */
  @Nullable PageWait @Nullable [] waits;

  GatheredReads(Call call, PlainReads reads, Consumer<Call> unanswered) {
    this.call = call;
    this.reads = reads;
    this.unanswered = unanswered;
  }

  boolean requiresComplete() {
    return call.request().getRequireComplete();
  }

  /** Returns a stat's record if it came with the page for which the stat waited. */
  byte @Nullable [] loadedValue(int read) {
    PageWait wait = waits == null ? null : waits[read];
    return wait == null ? null : wait.value();
  }

  /** A call releases its own batch when it finishes. */
  void releaseIfSingle() {
    if (call.batch() == null) {
      reads.release();
    }
  }

  void finish(Reply reply) {
    releaseIfSingle();
    call.finish(reply);
  }
}

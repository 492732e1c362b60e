package quarry.meta.ledgerview.host;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.Source;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * A client whose seeds belong to two histories refuses, for good, every read that names neither.
 * After such a refusal this has them name the database's. Thread-safe.
 */
final class SeedConflictWatch implements Source {
  private final Source source;
  private final CompletableFuture<QuarryException> refusal = new CompletableFuture<>();
  private volatile long historyId;

  SeedConflictWatch(Source source) {
    this.source = source;
  }

  /**
   * The result fails with the refusal if the stored id is 0 then, and otherwise never completes.
   */
  CompletableFuture<Void> settleBy(LongSupplier storedHistoryId, Executor thread) {
    return refusal.thenComposeAsync(
        failure -> {
          historyId = storedHistoryId.getAsLong();
          return historyId == 0
              ? CompletableFuture.failedFuture(failure)
              : new CompletableFuture<>();
        },
        thread);
  }

  @Override
  public String clusterId() {
    return source.clusterId();
  }

  @Override
  public CompletableFuture<Reply> send(Request request) {
    boolean lacksHistory = historyId != 0 && request.getHistoryId() == 0;
    return source
        .send(lacksHistory ? request.toBuilder().setHistoryId(historyId).build() : request)
        .thenApply(this::note);
  }

  private Reply note(Reply reply) {
    if (reply.getCause() == Cause.CONFLICTING_SEEDS) {
      refusal.complete(QuarryException.of(reply));
    }
    return reply;
  }
}

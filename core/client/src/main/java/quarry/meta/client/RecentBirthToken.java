package quarry.meta.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.BirthToken;
import quarry.meta.protocol.wire.ReadIndex;

/**
 * Spares a client one read for each new location. An old token is refused and never misread, so no
 * guarantee depends on this clock. Thread-safe.
 */
final class RecentBirthToken {
  private static final long REUSED_NANOS = Duration.ofSeconds(30).toNanos();

  private record Held(BirthToken token, long askedNanos) {}

  private final Scope scope;
  private volatile @Nullable Held held;

  RecentBirthToken(Scope scope) {
    this.scope = scope;
  }

  BirthToken get() {
    long nowNanos = System.nanoTime();
    Held last = held;
    if (last != null && nowNanos - last.askedNanos() < REUSED_NANOS) {
      return last.token();
    }
    BirthToken token =
        scope.await(
            () ->
                scope.read(
                    scope.newRead().setReadIndex(ReadIndex.newBuilder().setBirthToken(true)),
                    (reply, from) -> BirthToken.parseFrom(reply.getBody())));
    // A node of 0.5.0 gives an empty token, which does only until the format level is raised.
    if (token.getHistoryId() != 0) {
      held = new Held(token, nowNanos);
    }
    return token;
  }
}

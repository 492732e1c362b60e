package quarry.meta.ledgerview.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quarry.meta.follow.Source;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

class SeedConflictWatchTest {
  private final List<Long> named = new ArrayList<>();
  private Cause cause = Cause.CONFLICTING_SEEDS;
  private final SeedConflictWatch watch =
      new SeedConflictWatch(
          new Source() {
            @Override
            public String clusterId() {
              return "cluster";
            }

            @Override
            public CompletableFuture<Reply> send(Request request) {
              named.add(request.getHistoryId());
              return CompletableFuture.completedFuture(
                  Reply.newBuilder().setError(ErrorCode.INVALID_ARGUMENT).setCause(cause).build());
            }
          });

  @Test
  void afterARefusalReadsThatNameNoHistoryNameTheDatabases() {
    CompletableFuture<Void> end = watch.settleBy(() -> 7, Runnable::run);
    read(0, 0, 8);

    assertThat(named).containsExactly(0L, 7L, 8L);
    assertThat(end).isNotDone();
  }

  @Test
  void withoutOneOnlyThatRefusalEndsTheMirror() {
    CompletableFuture<Void> end = watch.settleBy(() -> 0, Runnable::run);
    cause = Cause.NO_CAUSE;
    read(0);
    assertThat(end).isNotDone();

    cause = Cause.CONFLICTING_SEEDS;
    read(0);
    assertThat(end).isCompletedExceptionally();
  }

  private void read(long... historyIds) {
    for (long id : historyIds) {
      watch.send(Request.newBuilder().setHistoryId(id).build()).join();
    }
  }
}

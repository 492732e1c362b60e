package quarry.meta.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ReadIndex;
import quarry.meta.protocol.wire.Request;

/** Calls end, and say truly what became of them, whatever else is going on in the process. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StuckClientTest {
  private static final Duration SHORT = Duration.ofMillis(100);

  private final StubNode node = new StubNode(1);
  private final QuarryClient client = builder().build();
  private final List<Request> unanswered = new CopyOnWriteArrayList<>();
  private final Semaphore blocker = new Semaphore(0);

  StuckClientTest() {
    node.script =
        request -> request.hasReadIndex() || !unanswered.add(request) ? Replies.ok(1) : null;
  }

  @AfterEach
  void close() {
    blocker.release(100);
    client.close();
    node.close();
  }

  @Test
  void anInterruptEndsAChangeLoopAndIsKept() {
    ChangeStream stream = client.changesAfter(new Cursor(StubNode.CLUSTER, 7));
    interruptOnceSent();
    for (int i = 0; i < 2; i++) {
      assertThatThrownBy(() -> stream.next(Duration.ofMinutes(1)))
          .isInstanceOf(InterruptedCallException.class);
    }
    assertThat(Thread.interrupted()).isTrue();
    assertThat(unanswered).hasSize(1);
  }

  @Test
  void anInterruptedWriteThatHasLeftHasAnUnknownOutcome() {
    interruptOnceSent();
    assertThatThrownBy(() -> client.delete("bucket", "key"))
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("interrupted");
    assertThat(Thread.interrupted()).isTrue();
  }

  @Test
  void anInterruptedWriteThatFoundNoNodeHasNotHappened() {
    Thread caller = Thread.currentThread();
    try (QuarryClient dialling = builder().tls(() -> block(caller::interrupt)).build()) {
      assertThatThrownBy(() -> dialling.delete("bucket", "key"))
          .isInstanceOf(InterruptedCallException.class);
      assertThat(Thread.interrupted()).isTrue();
    }
  }

  @Test
  void aLookupThatHangsHoldsUpNoLoop() {
    try (QuarryClient dialling = builder().timeout(SHORT).tls(() -> block(() -> {})).build()) {
      assertThatThrownBy(dialling::readIndex).hasMessageStartingWith("Gave up after 100 ms");
    }
  }

  @Test
  void callsEndByTheirDeadlineWhileCallbacksBlockAndAnUnsentWriteStaysUnsent() {
    CompletableFuture<?> sent = client.withTimeout(Duration.ofSeconds(1)).async().delete("b", "s");
    await().until(() -> !unanswered.isEmpty());
    blockTheLoop();
    Session hurried = client.withTimeout(SHORT);
    hurried.async().readIndex().whenComplete((index, failure) -> block(() -> {}));
    CompletableFuture<?> unsent = hurried.async().delete("b", "unsent");

    assertThatThrownBy(hurried::readIndex).hasMessageContaining("does a callback block?");
    assertThatThrownBy(unsent::join).hasCauseInstanceOf(UnavailableException.class);
    assertThatThrownBy(sent::join).hasCauseInstanceOf(OutcomeUnknownException.class);

    blocker.release(100);
    assertThat(client.readIndex()).isEqualTo(1);
    assertThat(unanswered).hasSize(1);
  }

  @Test
  void closeReturnsAndEndsEveryCallWhileACallbackBlocks() {
    CompletableFuture<?> read = client.async().stat("bucket", "key");
    blockTheLoop();
    CompletableFuture<?> write = client.async().delete("bucket", "key");
    client.close();
    assertThatThrownBy(read::join).hasMessageContaining("closed");
    assertThatThrownBy(write::join).hasCauseInstanceOf(UnavailableException.class);
  }

  @Test
  void anErrorWhileDecodingEndsItsCall() {
    CompletableFuture<?> call =
        client.scope.read(
            client.scope.newRead().setReadIndex(ReadIndex.newBuilder()),
            (reply, from) -> {
              throw new OutOfMemoryError("made up");
            });
    assertThatThrownBy(call::join).hasRootCauseMessage("made up");
  }

  private QuarryClient.Builder builder() {
    return QuarryClient.builder(List.of(node.address())).timeout(Duration.ofMinutes(1));
  }

  private void interruptOnceSent() {
    Thread caller = Thread.currentThread();
    node.script =
        request -> {
          unanswered.add(request);
          caller.interrupt();
          return null;
        };
  }

  /** A callback runs on the caller's own thread if its call has finished already. */
  private void blockTheLoop() {
    while (!blocker.hasQueuedThreads()) {
      Thread caller = Thread.currentThread();
      CompletableFuture<?> callback =
          client
              .async()
              .readIndex()
              .thenRun(
                  () ->
                      blocker.acquireUninterruptibly(
                          caller.equals(Thread.currentThread()) ? 0 : 1));
      await().until(() -> callback.isDone() || blocker.hasQueuedThreads());
    }
  }

  private SslContext block(Runnable first) {
    first.run();
    blocker.acquireUninterruptibly();
    throw new IllegalStateException("the test is over");
  }
}

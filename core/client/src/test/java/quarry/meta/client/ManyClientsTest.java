package quarry.meta.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Replies;

/** Clients in one JVM share threads, and nothing else. */
class ManyClientsTest {
  private static final int MAX_LOOPS = Math.max(16, 2 * Runtime.getRuntime().availableProcessors());

  private final StubNode node = new StubNode(1);
  private final List<QuarryClient> clients = new ArrayList<>();
  private final CompletableFuture<?> testEnded = new CompletableFuture<>();

  @AfterEach
  void close() {
    testEnded.complete(null);
    clients.forEach(QuarryClient::close);
    node.close();
  }

  @Test
  void closingSomeLeavesTheOthersWorkingAndClosingAllEndsTheirThreads() {
    node.script = request -> Replies.ok(1);
    List<Thread> others = loopThreads().toList();
    for (int i = 0; i < 3 * MAX_LOOPS; i++) {
      clients.add(
          QuarryClient.builder(List.of(node.address())).timeout(Duration.ofMinutes(1)).build());
      assertThat(clients.get(i).readIndex()).isOne();
    }
    List<Thread> own = loopThreads().filter(thread -> !others.contains(thread)).toList();
    assertThat(own).hasSizeBetween(1, MAX_LOOPS);

    clients.subList(0, 2 * MAX_LOOPS).forEach(QuarryClient::close);
    assertThat(clients.subList(2 * MAX_LOOPS, 3 * MAX_LOOPS))
        .allMatch(client -> client.readIndex() == 1);

    clients.forEach(QuarryClient::close);
    await().atMost(Duration.ofMinutes(1)).until(() -> own.stream().noneMatch(Thread::isAlive));
  }

  @Test
  void callbacksThatBlockHoldUpNoOtherClientWhetherItCameBeforeOrAfter() {
    node.script = request -> Replies.ok(1);
    List<QuarryClient> sound = new ArrayList<>();
    for (int i = 0; i < 3 * MAX_LOOPS; i++) {
      blockACallbackOf(newClient());
      sound.add(newClient());
    }

    assertThat(sound).allMatch(client -> client.readIndex() == 1);
    assertThat(sound).allMatch(client -> client.async().readIndex().join() == 1);
  }

  @Test
  void onASharedThreadABlockedCallbackKeepsNoCallOfItsOwnClientWaiting() {
    node.script = request -> Replies.ok(1);
    Stream.generate(this::newClient).limit(MAX_LOOPS).forEach(QuarryClient::readIndex);
    QuarryClient client = newClient();
    blockACallbackOf(client);

    assertThat(client.async().readIndex().join()).isOne();
  }

  private QuarryClient newClient() {
    clients.add(
        QuarryClient.builder(List.of(node.address())).timeout(Duration.ofSeconds(30)).build());
    return clients.get(clients.size() - 1);
  }

  /** A callback runs on the caller's own thread if its call has finished already. */
  private void blockACallbackOf(QuarryClient client) {
    Thread caller = Thread.currentThread();
    for (boolean blocks = false; !blocks; ) {
      CompletableFuture<Boolean> entered = new CompletableFuture<>();
      var unused =
          client
              .async()
              .readIndex()
              .whenComplete(
                  (index, failure) -> {
                    if (failure != null) {
                      entered.completeExceptionally(failure);
                    } else if (caller.equals(Thread.currentThread())) {
                      entered.complete(false);
                    } else {
                      entered.complete(true);
                      testEnded.join();
                    }
                  });
      blocks = entered.join();
    }
  }

  private static Stream<Thread> loopThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches("quarry-client-\\d.*"));
  }
}

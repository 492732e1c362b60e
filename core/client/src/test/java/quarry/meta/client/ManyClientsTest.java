package quarry.meta.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Replies;

/** Clients in one JVM share threads, and nothing else. */
class ManyClientsTest {
  private static final int MAX_LOOPS = Math.max(16, 2 * Runtime.getRuntime().availableProcessors());

  private final StubNode node = new StubNode(1);
  private final List<QuarryClient> clients = new ArrayList<>();

  @AfterEach
  void close() {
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

  private static Stream<Thread> loopThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches("quarry-client-\\d.*"));
  }
}

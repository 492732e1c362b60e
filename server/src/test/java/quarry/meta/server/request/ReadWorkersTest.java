package quarry.meta.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import org.junit.jupiter.api.Test;

class ReadWorkersTest {
  @Test
  void onlyMoreWaitingTasksThanThreadsAreABacklog() {
    CompletableFuture<Boolean> gate = new CompletableFuture<>();
    try (ReadWorkers workers = new ReadWorkers()) {
      int threads = ((ThreadPoolExecutor) workers.lists()).getCorePoolSize();
      for (int task = 0; task < 2 * threads; task++) {
        workers.lists().execute(gate::join);
        assertThat(workers.isBehind()).isFalse();
      }
      workers.lists().execute(gate::join);
      assertThat(workers.isBehind()).isTrue();
    } finally {
      gate.complete(true);
    }
  }
}

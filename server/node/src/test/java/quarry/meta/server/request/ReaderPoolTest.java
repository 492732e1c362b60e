package quarry.meta.server.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ReaderPoolTest {
  private final CompletableFuture<Boolean> disk = new CompletableFuture<>();
  private final AtomicInteger started = new AtomicInteger();
  private final AtomicInteger finished = new AtomicInteger();

  @Test
  void noTaskWaitsBehindASlowOne() {
    try (ReaderPool pool = new ReaderPool("test", 8)) {
      for (int i = 0; i < 700; i++) {
        pool.execute(i % 100 == 0 ? this::slowRead : finished::incrementAndGet);
      }

      await().until(() -> finished.get() == 693);
      disk.complete(true);
      await().until(() -> finished.get() == 700);
    }
  }

  @Test
  void pastItsThreadsTasksQueue() {
    try (ReaderPool pool = new ReaderPool("test", 4)) {
      for (int i = 0; i < 50; i++) {
        pool.execute(this::slowRead);
      }

      await().until(() -> started.get() >= 4);
      assertThat(started).hasValue(4);
      disk.complete(true);
      await().until(() -> finished.get() == 50);
    }
  }

  private void slowRead() {
    started.incrementAndGet();
    disk.join();
    finished.incrementAndGet();
  }
}

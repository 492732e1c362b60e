package quarry.meta.ledgerview.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriterConnectionTest {
  @Test
  void aTransactionThatGoesFirstPassesThoseThatWait(@TempDir Path folder) throws Exception {
    List<String> order = new CopyOnWriteArrayList<>();
    List<Thread> threads = new ArrayList<>();
    try (WriterConnection writer = new WriterConnection(new SqliteDialect(folder.resolve("db")))) {
      writer.update(
          _ -> {
            threads.add(parked(() -> writer.transact(_ -> order.add("second"))));
            threads.add(parked(() -> writer.transact(_ -> order.add("third"))));
            threads.add(parked(() -> writer.transactFirst(_ -> order.add("first"))));
          });
      for (Thread thread : threads) {
        thread.join();
      }
    }
    assertThat(order).containsExactly("first", "second", "third");
  }

  private static Thread parked(Runnable task) {
    Thread thread = Thread.ofPlatform().start(task);
    while (thread.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    return thread;
  }
}

package quarry.meta.server.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class FairWorkersTest {
  @Test
  void aCredentialWithAFullQueueDelaysAnotherByOneTask() {
    List<Runnable> threads = new ArrayList<>();
    List<String> ran = new ArrayList<>();
    FairWorkers workers = new FairWorkers(threads::add, 8);
    Consumer<String> submit = name -> workers.execute(name, () -> ran.add(name));

    Collections.nCopies(4, "greedy").forEach(submit);
    assertThatThrownBy(() -> submit.accept("greedy"))
        .isInstanceOf(RejectedExecutionException.class);
    submit.accept("backup");
    threads.forEach(Runnable::run);

    assertThat(ran).containsExactly("greedy", "backup", "greedy", "greedy", "greedy");
  }

  @Test
  void aCredentialWhoseTasksWouldWaitLongIsRefusedButNoModestOne() {
    List<Runnable> threads = new ArrayList<>();
    AtomicLong nanos = new AtomicLong();
    FairWorkers workers = new FairWorkers(threads::add, 8192, nanos::get);
    Collections.nCopies(1000, "greedy").forEach(name -> workers.execute(name, () -> {}));

    threads.subList(0, 100).forEach(Runnable::run);
    nanos.set(TimeUnit.MILLISECONDS.toNanos(100));

    assertThatThrownBy(() -> workers.execute("greedy", () -> {}))
        .isInstanceOf(RejectedExecutionException.class);
    workers.execute("backup", () -> {});
    threads.subList(100, 800).forEach(Runnable::run);
    workers.execute("greedy", () -> {});
    assertThat(threads).hasSize(1002);
  }
}

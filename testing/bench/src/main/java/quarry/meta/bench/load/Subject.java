package quarry.meta.bench.load;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;

/** Something that a workload does beside the mix, on a thread of its own, and times apart. */
interface Subject {
  /** Where subjects write. It is outside every dataset, so the expected totals ignore it. */
  String SCRATCH_BUCKET = "bench-scratch";

  /** Runs from the beginning of the warm-up until about the end of the schedule. */
  void run() throws IOException, InterruptedException;

  /** Runs callers on virtual threads until all have ended, each with a node that serves reads. */
  static void runCallers(int count, Traffic traffic, BiConsumer<String, KeyPicker> caller) {
    List<String> nodes = traffic.sessions.readNodes();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < count; i++) {
        String node = nodes.get(i % nodes.size());
        threads.execute(() -> caller.accept(node, traffic.newPicker()));
      }
    }
  }
}

package peers.others;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import peers.harness.Cluster;

/**
 * Lets requests share one operation. A request only ever joins an operation that starts after it
 * arrived.
 */
final class Batcher {
  private List<byte[]> bodies = new ArrayList<>();
  private List<Consumer<Boolean>> waiting = new ArrayList<>();

  Batcher(int inFlight, BiConsumer<List<byte[]>, Consumer<Boolean>> operation) {
    Semaphore slots = new Semaphore(inFlight);
    Cluster.daemon(
        () -> {
          while (true) {
            slots.acquireUninterruptibly();
            Batch batch = take();
            operation.accept(
                batch.bodies,
                ok -> {
                  slots.release();
                  batch.waiting.forEach(done -> done.accept(ok));
                });
          }
        });
  }

  private record Batch(List<byte[]> bodies, List<Consumer<Boolean>> waiting) {}

  synchronized void join(byte[] body, Consumer<Boolean> done) {
    if (waiting.isEmpty()) notify();
    bodies.add(body);
    waiting.add(done);
  }

  private synchronized Batch take() {
    try {
      while (waiting.isEmpty()) wait();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    Batch batch = new Batch(bodies, waiting);
    bodies = new ArrayList<>();
    waiting = new ArrayList<>();
    return batch;
  }
}

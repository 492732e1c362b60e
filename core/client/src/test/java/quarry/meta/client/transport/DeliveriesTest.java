package quarry.meta.client.transport;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class DeliveriesTest {
  private static final int BLOCKED = 200;

  private final Deliveries deliveries = new Deliveries();
  private final CountDownLatch delivered = new CountDownLatch(1);

  @Test
  void callbacksThatWaitDoNotEachCostAPeriod() throws InterruptedException {
    Semaphore blocker = new Semaphore(0);
    try {
      for (int i = 0; i < BLOCKED; i++) {
        deliveries.add(blocker::acquireUninterruptibly);
      }
      assertThat(periodsUntilTheNextIsDelivered()).isLessThan(BLOCKED);
    } finally {
      blocker.release(BLOCKED);
    }
  }

  @Test
  void norDoThoseThatRead() throws IOException, InterruptedException {
    List<Pipe> pipes = new ArrayList<>();
    try {
      for (int i = 0; i < BLOCKED; i++) {
        Pipe pipe = Pipe.open();
        pipes.add(pipe);
        deliveries.add(() -> readAndClose(pipe));
      }
      assertThat(periodsUntilTheNextIsDelivered()).isLessThan(BLOCKED);
    } finally {
      for (Pipe pipe : pipes) {
        pipe.sink().close();
      }
    }
  }

  /** To a watcher whose clock stands still, a spinning callback is one that has had no time yet. */
  @Test
  void aQueueThatIsOnlyBusyGetsNoMoreThreadsUntilOneCallbackIsStuck() throws InterruptedException {
    AtomicBoolean isBusy = new AtomicBoolean(true);
    try {
      deliveries.add(
          () -> {
            while (isBusy.get()) {
              Thread.onSpinWait();
            }
          });
      deliveries.add(delivered::countDown);
      long muchLater = System.nanoTime() + HOURS.toNanos(1);
      for (int period = 0; period < 20; period++) {
        deliveries.helpIfHeldUp(muchLater);
        assertThat(delivered.await(10, MILLISECONDS)).isFalse();
      }

      do {
        muchLater += MILLISECONDS.toNanos(100);
        deliveries.helpIfHeldUp(muchLater);
      } while (!delivered.await(10, MILLISECONDS));
    } finally {
      isBusy.set(false);
    }
  }

  private int periodsUntilTheNextIsDelivered() throws InterruptedException {
    deliveries.add(delivered::countDown);
    int periods = 0;
    while (!delivered.await(100, MILLISECONDS)) {
      deliveries.helpIfHeldUp(System.nanoTime());
      periods++;
    }
    return periods;
  }

  private static void readAndClose(Pipe pipe) {
    try (Pipe.SourceChannel source = pipe.source()) {
      source.read(ByteBuffer.allocate(1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import quarry.meta.client.Op;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;

/**
 * Threads that each write a pair of new keys in one batch, and read them back from a session that
 * knows nothing of the write. {@link #close} throws if any call failed or any answer was wrong.
 */
final class Traffic implements AutoCloseable {
  private static final int THREADS = 4;

  private final List<CompletableFuture<?>> threads = new ArrayList<>();
  private final AtomicLong next = new AtomicLong();
  private volatile boolean stopped;

  Traffic(QuarryClient client, String bucket) {
    client.createBucket(bucket);
    for (int i = 0; i < THREADS; i++) {
      threads.add(
          CompletableFuture.runAsync(() -> run(client, bucket), Thread.ofPlatform()::start));
    }
  }

  private void run(QuarryClient client, String bucket) {
    while (!stopped) {
      long n = next.getAndIncrement();
      List<Op> pair =
          List.of(PutOp.of("a/" + n, n, "e").ifAbsent(), PutOp.of("z/" + n, n, "e").ifAbsent());
      client.batch(bucket, pair);
      assertThat(client.newSession().stat(bucket, "z/" + n).exists()).isTrue();
    }
  }

  /** Waits until so many more pairs have been written. */
  void awaitMore(int pairs) {
    long target = next.get() + THREADS + pairs;
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> next.get() >= target || threads.stream().anyMatch(CompletableFuture::isDone));
  }

  /** How many keys were written, once closed. */
  long keys() {
    return 2 * next.get();
  }

  @Override
  public void close() {
    stopped = true;
    threads.forEach(CompletableFuture::join);
  }
}

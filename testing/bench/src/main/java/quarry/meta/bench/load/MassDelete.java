package quarry.meta.bench.load;

import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.commons.rng.sampling.ArraySampler;
import quarry.meta.protocol.Limits;

/**
 * A job commit: a million keys under one prefix are deleted, and the prefix is listed at once and
 * then repeatedly. The keys are written during the warm-up, and deleted when timing starts. The
 * subject's maximum is the worst list behind the deletes.
 *
 * @param shuffled whether the deletes come in random order, instead of listing order
 */
record MassDelete(Traffic traffic, boolean shuffled) implements Subject {
  private static final int DELETED_BATCHES = 1000;
  private static final Duration LIST_PAUSE = Duration.ofMillis(20);

  @Override
  public void run() throws IOException, InterruptedException {
    ScratchKeys keys = new ScratchKeys("jobs/" + UUID.randomUUID() + "/_temporary/");
    BulkWriter writer = new BulkWriter(traffic.sessions);
    writer.send(Requests.createBucket(SCRATCH_BUCKET)).finish();
    for (int batch = 0; batch <= DELETED_BATCHES; batch++) {
      writer.send(keys.putBatch(batch));
    }
    writer.finish();
    int[] order = IntStream.range(0, DELETED_BATCHES * Limits.BATCH_KEYS).toArray();
    if (shuffled) {
      ArraySampler.shuffle(new SplittableRandom()::nextLong, order);
    }
    Thread.sleep(Duration.ofNanos(traffic.schedule.startNanos() - System.nanoTime()));
    for (int batch = 0; batch < DELETED_BATCHES; batch++) {
      writer.send(keys.deleteBatch(batch, key -> order[key]));
    }
    long deleted = writer.finish();
    if (System.nanoTime() - traffic.schedule.endNanos() >= 0) {
      throw new IOException("the run ended before a million keys were deleted; make it longer");
    }
    // Each list differs from the last, so that no cache of pages can answer it.
    for (int round = 0; System.nanoTime() - traffic.schedule.endNanos() < 0; round++) {
      keys.timeList(traffic, round == 0 ? "" : keys.name(round), DELETED_BATCHES, deleted);
      Thread.sleep(LIST_PAUSE);
    }
  }
}

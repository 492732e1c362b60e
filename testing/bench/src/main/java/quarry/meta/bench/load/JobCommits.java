package quarry.meta.bench.load;

import java.io.IOException;
import java.time.Duration;
import java.util.UUID;

/**
 * Small job commits under one prefix, again and again. Each puts 1,000 keys, deletes those of an
 * earlier job, and lists the prefix, whose first live key lies behind every delete so far.
 */
record JobCommits(Traffic traffic) implements Subject {
  /** Keys live this many commits, so that many have left the write buffer when they are deleted. */
  private static final int LIVE_BATCHES = 100;

  private static final Duration PAUSE = Duration.ofMillis(100);

  @Override
  public void run() throws IOException, InterruptedException {
    ScratchKeys keys = new ScratchKeys("commits/" + UUID.randomUUID() + "/_temporary/");
    BulkWriter writer = new BulkWriter(traffic.sessions);
    writer.send(Requests.createBucket(SCRATCH_BUCKET)).finish();
    for (int batch = 0; batch < LIVE_BATCHES; batch++) {
      writer.send(keys.putBatch(batch));
    }
    writer.finish();
    for (int batch = 0; System.nanoTime() - traffic.schedule.endNanos() < 0; batch++) {
      writer.send(keys.putBatch(batch + LIVE_BATCHES)).send(keys.deleteBatch(batch));
      keys.timeList(traffic, "", batch + 1, writer.finish());
      Thread.sleep(PAUSE);
    }
  }
}

package quarry.meta.bench.load;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Records;
import quarry.meta.protocol.wire.Reply;

/** Keys in a bucket of their own, by which runs and shards tell each other how far they are. */
final class Marks {
  static final String BUCKET = "bench-marks";
  private static final Duration POLL = Duration.ofMillis(200);

  private final Sessions sessions;

  Marks(Sessions sessions) {
    this.sessions = sessions;
  }

  /** The mark of a dataset that is wholly loaded. */
  static String loaded(Dataset dataset) {
    return dataset.bucketPrefix() + "loaded";
  }

  /** Returns the index of the write, which follows every write acknowledged so far. */
  long set(String name) throws IOException, InterruptedException {
    BulkWriter writer = new BulkWriter(sessions);
    writer.send(Requests.createBucket(BUCKET)).finish();
    return writer.send(Requests.put(BUCKET, Records.create(name, 0, Records.LOADED))).finish();
  }

  boolean isSet(String name) throws IOException {
    Reply reply = sessions.call(Requests.stat(BUCKET, name));
    return switch (reply.getError()) {
      case OK -> true;
      case NO_SUCH_KEY, NO_SUCH_BUCKET -> false;
      default -> throw new IOException("the cluster does not answer: " + reply.getMessage());
    };
  }

  void await(String name, Duration limit) throws IOException, InterruptedException {
    Instant end = Instant.now().plus(limit);
    while (!isSet(name)) {
      if (Instant.now().isAfter(end)) {
        throw new IOException("gave up waiting for another shard to mark " + name);
      }
      Thread.sleep(POLL);
    }
  }
}

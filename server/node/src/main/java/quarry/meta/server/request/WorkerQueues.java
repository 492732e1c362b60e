package quarry.meta.server.request;

import java.util.function.Consumer;
import quarry.meta.protocol.call.Call;
import quarry.meta.requests.Loop;

/** Passes one event loop's reads to workers: all of a voter's, and a listener's scans and pins. */
final class WorkerQueues implements Consumer<Call> {
  /** A batch's reads wait for the disk in turn, so it takes a millisecond or two if all miss. */
  private static final int STATS_PER_BATCH = 8;

  private static final int LISTS_PER_BATCH = 2;

  private final ReadBatcher toStats;
  private final ReadBatcher toLists;
  private final ReadBatcher toScans;

  WorkerQueues(Loop loop, RequestDispatcher.Parts parts) {
    this.toStats = queueFor(loop, parts, parts.workers().stats()::execute, STATS_PER_BATCH);
    this.toLists = queueFor(loop, parts, parts.workers().lists()::execute, LISTS_PER_BATCH);
    this.toScans = queueFor(loop, parts, parts.workers().scans()::execute, 1);
  }

  @Override
  public void accept(Call read) {
    switch (read.operation().queue()) {
      case STATS -> toStats.add(read);
      case SCANS -> toScans.add(read);
      default -> toLists.add(read);
    }
  }

  private static ReadBatcher queueFor(
      Loop loop, RequestDispatcher.Parts parts, ReadBatcher.Workers workers, int batchSize) {
    return new ReadBatcher(
        loop, System::nanoTime, workers, batchSize, parts.state()::read, parts.counters());
  }
}

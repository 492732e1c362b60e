package quarry.meta.transfer;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Receipt;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Below format level 3, a put of a free key succeeds even if a client has just written and deleted
 * the key. Only the change stream shows that, afterwards, and the put is then taken back.
 *
 * <p>Any thread may note puts, while the stream is not being read.
 */
final class UnguardedPuts {
  private static final String RACED =
      "another writer deleted the key while the import ran, despite --writers-stopped, so the row"
          + " was stored and then removed again";

  /** A put, and the index of the latest delete of its key that was known by then. */
  private record Put(String bucket, Row row, Receipt receipt, LoggedDeletes log, long knownIndex) {}

  private final Queue<Put> puts = new ConcurrentLinkedQueue<>();
  private final QuarryClient client;

  UnguardedPuts(QuarryClient client) {
    this.client = client;
  }

  void note(String bucket, Row row, Receipt receipt, LoggedDeletes log) {
    puts.add(new Put(bucket, row, receipt, log, log.ofKey(bucket, row)));
  }

  /** Checks the puts since the last call, and returns the correction of their counts. Blocks. */
  ImportCounts takeBackRaced() {
    puts.stream().map(Put::log).distinct().forEach(LoggedDeletes::catchUp);
    ImportCounts counts = new ImportCounts();
    for (Put put = puts.poll(); put != null; put = puts.poll()) {
      long deletedAt = put.log.ofKey(put.bucket, put.row);
      if (put.log.whyUnknown() != null) {
        counts.storedInDoubt(
            put.row.place(),
            "the key may have been deleted just before, and " + put.log.whyUnknown());
      } else if (deletedAt > put.knownIndex && deletedAt <= put.receipt.index()) {
        remove(put);
        counts.takeBackOneWritten();
        counts.unsettled(put.row.place(), RACED);
      }
    }
    return counts;
  }

  private void remove(Put put) {
    try {
      client.batch(
          put.bucket, List.of(DeleteOp.of(put.row.state().key()).ifVersion(put.receipt.version())));
    } catch (QuarryException e) {
      // A later write stands.
      if (e.code() != ErrorCode.PRECONDITION_FAILED && e.code() != ErrorCode.NO_SUCH_KEY) {
        throw e;
      }
    }
  }
}

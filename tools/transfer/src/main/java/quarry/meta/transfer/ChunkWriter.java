package quarry.meta.transfer;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * Stores chunks, one at a time, as many batches in parallel. Storing a chunk again changes nothing,
 * which is why an import can simply be repeated.
 */
final class ChunkWriter {
  /** Keeps the log busy without crowding out other writers. A request counts for at least 8. */
  private static final int ROWS_IN_FLIGHT = 32_000;

  private static final int MIN_REQUEST_COST = 8;

  /** Enough for about 100,000 plain keys. */
  private static final long MAX_WAITING_BYTES = 64 << 20;

  /** About what the objects of a decoded part or entry take. A row counts as three. */
  private static final int ITEM_BYTES = 150;

  private final QuarryClient client;
  private final BatchWriter batches;
  private final Map<String, Admission> admissions;
  private final ImportChanges changes;
  private final Consumer<String> onNotice;
  private final Calls calls = new Calls(ROWS_IN_FLIGHT);

  private Chunk ofUnknownClass = new Chunk();

  /** These keys wait for the import's other writes, which may make room. */
  private Chunk overQuota = new Chunk();

  private long waitingBytes;
  private ImportCounts tally = new ImportCounts();

  ChunkWriter(
      QuarryClient client,
      BatchWriter batches,
      Map<String, Admission> admissions,
      ImportChanges changes,
      Consumer<String> onNotice) {
    this.client = client;
    this.batches = batches;
    this.admissions = admissions;
    this.changes = changes;
    this.onNotice = onNotice;
  }

  /** Returns once every row is durable, left out or, before the last chunk, waiting for room. */
  ImportCounts write(Chunk chunk, boolean isLast) {
    for (String bucket : List.copyOf(chunk.objects.keySet())) {
      Admission admission = admissions.get(bucket);
      if (admission != null && admission.refusal() != null && !admission.takesRows()) {
        chunk.leaveOut(bucket, admission.refusal());
      }
    }
    count(chunk.leftOut);
    store(chunk, _ -> true, true);
    if (isLast || waitingBytes >= MAX_WAITING_BYTES) {
      Chunk waiting = overQuota;
      overQuota = new Chunk();
      waitingBytes = 0;
      store(waiting, key -> key.newest().state().deleted(), false);
      store(waiting, key -> !key.newest().state().deleted(), false);
    }
    ImportCounts full = tally;
    tally = new ImportCounts();
    return full;
  }

  private void store(Chunk chunk, Predicate<KeyRows> which, boolean mayWait) {
    chunk.objects.forEach(
        (bucket, keys) -> start(bucket, keys.stream().filter(which).toList(), mayWait, true));
    calls.awaitAll();
    if (ofUnknownClass.objects.isEmpty()) {
      return;
    }
    Chunk refused = ofUnknownClass;
    ofUnknownClass = new Chunk();
    ClassAdmission classes =
        new ClassAdmission(client.admin(), onNotice.andThen(_ -> changes.addClass()));
    // A row can still be refused for the class of the stored record that it is merged with.
    refused.objects.replaceAll((_, keys) -> classes.admit(keys, refused.leftOut));
    refused.objects.forEach((bucket, keys) -> start(bucket, keys, mayWait, false));
    calls.awaitAll();
    count(refused.leftOut);
  }

  private void start(String bucket, List<KeyRows> keys, boolean mayWait, boolean mayAddClass) {
    BatchWriter.Job job =
        new BatchWriter.Job(
            bucket,
            this::count,
            (some, refusal) -> {
              if (mayAddClass && refusal.isUnknownStorageClass()) {
                awaitClass(bucket, some);
                return true;
              } else if (mayWait && refusal.isQuotaExceeded()) {
                awaitRoom(bucket, some);
                return true;
              }
              return false;
            });
    for (int from = 0; from < keys.size(); from += Limits.BATCH_KEYS) {
      List<KeyRows> some = keys.subList(from, Math.min(keys.size(), from + Limits.BATCH_KEYS));
      calls.start(Math.max(MIN_REQUEST_COST, some.size()), () -> batches.store(job, some));
    }
  }

  private synchronized void awaitClass(String bucket, List<KeyRows> keys) {
    keys.forEach(key -> ofUnknownClass.add(bucket, key));
  }

  private synchronized void awaitRoom(String bucket, List<KeyRows> keys) {
    for (KeyRows key : keys) {
      overQuota.add(bucket, key);
      key.rows().forEach(row -> waitingBytes += bytesOf(row.state().record()));
    }
  }

  private static long bytesOf(ObjectRecord record) {
    long items = 3L + record.getUserMetadataCount() + record.getPartListCount();
    return items * ITEM_BYTES + record.getSerializedSize();
  }

  private synchronized void count(ImportCounts more) {
    tally.add(more);
    changes.add(more.report());
  }
}

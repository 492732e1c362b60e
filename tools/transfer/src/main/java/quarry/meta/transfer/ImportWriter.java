package quarry.meta.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import quarry.meta.client.Op;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Stores batches of keys. A batch first assumes that its keys are new. If one is not, it looks at
 * what is stored, and plans again. Thread-safe.
 */
final class ImportWriter {
  /**
   * One changed key fails its whole batch, so from this round on a batch is halved each time. Busy
   * keys then soon hold up no others.
   */
  private static final int FIRST_HALVED_ROUND = 3;

  /** Ten halvings leave single keys, and each then has ten more tries. */
  private static final int MAX_ROUNDS = FIRST_HALVED_ROUND + 20;

  /** So many batches may hold stored records, which can take 50 MB each once decoded. */
  private static final int MAX_READERS = 6;

  private static final String WRITTEN_MEANWHILE =
      "a client has written the key while the import ran";

  private static final String UPLOAD_LEFT =
      "an earlier import left an upload of these parts open; see 'quarry-meta upload list'";

  /** One call of {@link #store}, whose attempts follow one another, and whether it is a reader. */
  private record Job(String bucket, AtomicBoolean reads) {}

  /** Keys of which a row has a storage class that the cluster does not know. */
  record Refused(String bucket, List<KeyRows> keys) {}

  final HeldBack heldBack = new HeldBack();

  private final Semaphore readers = new Semaphore(MAX_READERS);
  private final Queue<Refused> refused = new ConcurrentLinkedQueue<>();
  private final QuarryClient client;
  private final StoredKeys stored;
  private final boolean overwrite;
  private final boolean blobsKept;
  private final DeletedKeys deletes;
  private final Consumer<ImportCounts> counted;

  private volatile boolean setsAside = true;
  private volatile boolean holdsBack = true;
  private volatile EarlierRun earlier = EarlierRun.NONE;

  ImportWriter(
      QuarryClient client,
      boolean overwrite,
      boolean blobsKept,
      DeletedKeys deletes,
      Consumer<ImportCounts> counted) {
    this.client = client;
    this.stored = new StoredKeys(client, deletes);
    this.blobsKept = blobsKept;
    this.overwrite = overwrite;
    this.deletes = deletes;
    this.counted = counted;
  }

  /** Ends once every row is durable, or has been left out, held back, or set aside as refused. */
  CompletableFuture<Void> store(String bucket, List<KeyRows> keys) {
    Job job = new Job(bucket, new AtomicBoolean());
    return attempt(job, keys, 1).whenComplete((_, _) -> readers.release(job.reads.get() ? 1 : 0));
  }

  /** Writes keys that swap blobs in one batch, or else leaves them all unchanged. Blocks. */
  void swap(HeldBack.Batch batch) {
    String obstacle = "there are too many of them";
    for (int round = 1; round <= MAX_ROUNDS && batch.size() <= Limits.BATCH_KEYS; round++) {
      try {
        trySwap(batch.keys());
        return;
      } catch (QuarryException e) {
        obstacle = e.getMessage();
        if (e.code() == ErrorCode.INVALID_ARGUMENT) {
          break;
        } else if (!isRace(e.code())) {
          throw e;
        }
      }
    }
    ImportCounts left = new ImportCounts();
    String reason = "keys that swap blobs need one batch, which failed: " + obstacle;
    for (List<KeyRows> keys : batch.keys().values()) {
      places(keys).forEach(row -> left.unsettledAlike(row, reason));
    }
    counted.accept(left);
  }

  private void trySwap(Map<String, List<KeyRows>> keys) {
    String home = keys.keySet().iterator().next();
    Map<String, Plan> plans = new HashMap<>();
    List<Op> ops = new ArrayList<>();
    ImportCounts counts = new ImportCounts();
    keys.forEach(
        (bucket, some) -> {
          StoredKeys.Found found = stored.read(bucket, some);
          Plan plan = new Plan(bucket, deletes, found.tracking(), overwrite);
          for (StoredKeys.Key key : found.keys()) {
            if (key.isClients() && !overwrite) { // The batch's receipt would cover its record.
              places(List.of(key.rows())).forEach(row -> counts.unsettled(row, WRITTEN_MEANWHILE));
            } else {
              plan.against(List.of(key), Plan.Drops.MADE);
            }
          }
          plan.ops.forEach(op -> ops.add(bucket.equals(home) ? op : op.in(bucket)));
          counts.add(plan.settled);
          counts.add(plan.ifStored);
          plans.put(bucket, plan);
          deletes.listings.raise(bucket).join();
        });
    if (!ops.isEmpty()) {
      client.batch(home, ops);
    }
    counted.accept(counts);
    plans.forEach((bucket, plan) -> store(bucket, plan.unfinished).join());
  }

  private static boolean isRace(ErrorCode code) {
    return code == ErrorCode.PRECONDITION_FAILED
        || code == ErrorCode.NO_SUCH_KEY
        || code == ErrorCode.NO_SUCH_UPLOAD;
  }

  /**
   * Looks for the uploads that an interrupted run began for rows that this one is done with. Ending
   * one announces its blobs as free, so that takes the user's word for them. Blocks.
   */
  void endLeftUploads(String bucket, List<KeyRows> keys, Consumer<String> onNotice) {
    keys.stream()
        .flatMap(key -> key.rows().stream())
        .filter(row -> row.state().record().getPartListCount() > LargeObjects.FEW_PARTS)
        .filter(row -> !heldBack.has(bucket, row.state().record().getKey()))
        .forEach(
            row -> {
              PutOp put = PutOp.of(row.state().record());
              if (blobsKept) {
                client.uploads().discardSteps(bucket, put);
              } else if (client.uploads().isBegunInSteps(bucket, put)) {
                onNotice.accept(row.place().say(UPLOAD_LEFT));
              }
            });
  }

  /** Hands over what was set aside. Call it while no batch is under way. */
  List<Refused> takeRefused() {
    List<Refused> taken = List.copyOf(refused);
    refused.clear();
    return taken;
  }

  /**
   * Says whether a batch with an unknown class is set aside, or is split like any other that is
   * refused. Call it while no batch is under way.
   */
  void setAsideUnknownClasses(boolean setsAside) {
    this.setsAside = setsAside;
  }

  /** Says whether writes may be {@link #heldBack}. Call it while no batch is under way. */
  void holdBack(boolean holdsBack) {
    this.holdsBack = holdsBack;
  }

  /** Says what an earlier run has done with the rows. Call it while no batch is under way. */
  void follow(EarlierRun earlier) {
    this.earlier = earlier;
  }

  private CompletableFuture<Void> attempt(Job job, List<KeyRows> keys, int round) {
    if (round > MAX_ROUNDS) {
      ImportCounts busy = new ImportCounts();
      places(keys).forEach(row -> busy.unsettled(row, "other writers keep changing the key"));
      counted.accept(busy);
      return completedFuture(null);
    }
    Plan unread = new Plan(job.bucket, deletes, deletes.trackingOf(job.bucket), overwrite);
    if (round == 1
        && !earlier.didChunk()
        && keys.stream().noneMatch(KeyRows::found)
        && unread.unseen(keys).pending.size() == keys.size()) {
      return send(job, unread, round);
    }
    // A batch's receipt covers all of its records, so those of clients go in another.
    return CompletableFuture.supplyAsync(() -> read(job, keys), Thread::startVirtualThread)
        .thenCompose(
            found ->
                send(job, plan(job, found, false), round)
                    .thenCompose(_ -> send(job, plan(job, found, true), round)));
  }

  private StoredKeys.Found read(Job job, List<KeyRows> keys) {
    if (!job.reads.getAndSet(true)) {
      readers.acquireUninterruptibly();
    }
    return stored.read(job.bucket, keys);
  }

  private Plan plan(Job job, StoredKeys.Found found, boolean ofClients) {
    Plan.Drops ofCounted = holdsBack ? Plan.Drops.HELD_BACK : Plan.Drops.MADE;
    ofCounted = blobsKept ? ofCounted : Plan.Drops.REFUSED;
    return new Plan(job.bucket, deletes, found.tracking(), overwrite)
        .after(earlier)
        .against(
            found.keys().stream().filter(key -> key.isClients() == ofClients).toList(),
            found.hasCountedBlobs() ? ofCounted : Plan.Drops.MADE);
  }

  private static Stream<Place> places(List<KeyRows> keys) {
    return keys.stream().flatMap(key -> key.rows().stream()).map(Row::place);
  }

  private CompletableFuture<Void> send(Job job, Plan plan, int round) {
    boolean takesRows = !plan.ops.isEmpty() || plan.settled.report().unchanged() > 0;
    return takesRows
        ? deletes.listings.raise(job.bucket).thenCompose(_ -> write(job, plan, round))
        : write(job, plan, round);
  }

  private CompletableFuture<Void> write(Job job, Plan plan, int round) {
    counted.accept(plan.settled);
    plan.heldBack.forEach(heldBack::add);
    if (plan.ops.isEmpty()) {
      return completedFuture(null);
    }
    return LargeObjects.batch(client, job.bucket, plan.ops)
        .handle(
            (receipt, thrown) -> {
              if (thrown != null) {
                return recover(thrown, job, plan.pending, round + 1);
              }
              plan.takers.forEach(row -> deletes.onTaken(job.bucket, row, receipt));
              counted.accept(plan.ifStored);
              return plan.unfinished.isEmpty()
                  ? CompletableFuture.<Void>completedFuture(null)
                  : attempt(job, plan.unfinished, round);
            })
        .thenCompose(rest -> rest);
  }

  private CompletableFuture<Void> recover(
      Throwable thrown, Job job, List<KeyRows> keys, int round) {
    if (!(thrown instanceof QuarryException failure)) {
      return failedFuture(thrown);
    }
    ErrorCode code = failure.code();
    if (failure.isUnknownStorageClass() && setsAside) {
      refused.add(new Refused(job.bucket, keys));
      return completedFuture(null);
    } else if (failure.isQuotaExceeded() && holdsBack) {
      keys.forEach(key -> heldBack.add(HeldBack.Change.overQuota(job.bucket, key)));
      return completedFuture(null);
    } else if (code == ErrorCode.INVALID_ARGUMENT) {
      return splitOrLeaveOut(failure, job, keys, round - 1);
    } else if (!isRace(code)) {
      return failedFuture(thrown);
    }
    if (round < FIRST_HALVED_ROUND || keys.size() == 1) {
      return attempt(job, keys, round);
    }
    return inHalves(job, keys, round);
  }

  /** The batch is too heavy, or one of its rows is at fault. Neither uses up a round. */
  private CompletableFuture<Void> splitOrLeaveOut(
      QuarryException refusal, Job job, List<KeyRows> keys, int round) {
    if (keys.size() > 1) {
      return inHalves(job, keys, round);
    }
    ImportCounts bad = new ImportCounts();
    places(keys).forEach(row -> bad.bad(row, String.valueOf(refusal.getMessage())));
    counted.accept(bad);
    return completedFuture(null);
  }

  private CompletableFuture<Void> inHalves(Job job, List<KeyRows> keys, int round) {
    int half = keys.size() / 2;
    return attempt(job, keys.subList(0, half), round)
        .thenCompose(_ -> attempt(job, keys.subList(half, keys.size()), round));
  }
}

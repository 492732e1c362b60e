package quarry.meta.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import quarry.meta.client.AsyncSession;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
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

  /** Keys of which a row has a storage class that the cluster does not know. */
  record Refused(String bucket, List<KeyRows> keys) {}

  final HeldBack heldBack = new HeldBack();

  private final Queue<Refused> refused = new ConcurrentLinkedQueue<>();
  private final AsyncSession cluster;
  private final StoredKeys stored;
  private final boolean overwrite;
  private final boolean blobsKept;
  private final DeletedKeys deletes;
  private final Consumer<ImportCounts> counted;

  private volatile boolean setsAside = true;
  private volatile boolean holdsBack = true;

  ImportWriter(
      QuarryClient client,
      boolean overwrite,
      boolean blobsKept,
      DeletedKeys deletes,
      Consumer<ImportCounts> counted) {
    this.cluster = client.async();
    this.stored = new StoredKeys(client, deletes);
    this.blobsKept = blobsKept;
    this.overwrite = overwrite;
    this.deletes = deletes;
    this.counted = counted;
  }

  /** Ends once every row is durable, or has been left out, held back, or set aside as refused. */
  CompletableFuture<Void> store(String bucket, List<KeyRows> keys) {
    return attempt(bucket, keys, 1);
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

  private CompletableFuture<Void> attempt(String bucket, List<KeyRows> keys, int round) {
    if (round > MAX_ROUNDS) {
      ImportCounts busy = new ImportCounts();
      places(keys).forEach(row -> busy.unsettled(row, "other writers keep changing the key"));
      counted.accept(busy);
      return completedFuture(null);
    }
    Plan unread = new Plan(bucket, deletes, deletes.trackingOf(bucket), overwrite);
    if (round == 1
        && keys.stream().noneMatch(KeyRows::found)
        && unread.unseen(keys).pending.size() == keys.size()) {
      return send(bucket, unread, round);
    }
    // A batch's receipt covers all of its records, so those of clients go in another.
    return stored
        .read(bucket, keys)
        .thenCompose(
            found ->
                send(bucket, plan(bucket, found, false), round)
                    .thenCompose(_ -> send(bucket, plan(bucket, found, true), round)));
  }

  private Plan plan(String bucket, StoredKeys.Found found, boolean ofClients) {
    Plan.Drops ofCounted = holdsBack ? Plan.Drops.HELD_BACK : Plan.Drops.MADE;
    ofCounted = blobsKept ? ofCounted : Plan.Drops.REFUSED;
    return new Plan(bucket, deletes, found.tracking(), overwrite)
        .against(
            found.keys().stream().filter(key -> key.isClients() == ofClients).toList(),
            found.hasCountedBlobs() ? ofCounted : Plan.Drops.MADE);
  }

  private static Stream<Place> places(List<KeyRows> keys) {
    return keys.stream().flatMap(key -> key.rows().stream()).map(Row::place);
  }

  private CompletableFuture<Void> send(String bucket, Plan plan, int round) {
    counted.accept(plan.settled);
    plan.heldBack.forEach(heldBack::add);
    if (plan.ops.isEmpty()) {
      return completedFuture(null);
    }
    return cluster
        .batch(bucket, plan.ops)
        .handle(
            (_, thrown) -> {
              if (thrown != null) {
                return recover(thrown, bucket, plan.pending, round + 1);
              }
              counted.accept(plan.ifStored);
              return plan.unfinished.isEmpty()
                  ? CompletableFuture.<Void>completedFuture(null)
                  : attempt(bucket, plan.unfinished, round);
            })
        .thenCompose(rest -> rest);
  }

  private CompletableFuture<Void> recover(
      Throwable thrown, String bucket, List<KeyRows> keys, int round) {
    if (!(thrown instanceof QuarryException failure)) {
      return failedFuture(thrown);
    }
    ErrorCode code = failure.code();
    if (failure.isUnknownStorageClass() && setsAside) {
      refused.add(new Refused(bucket, keys));
      return completedFuture(null);
    } else if (code == ErrorCode.INVALID_ARGUMENT) {
      return splitOrLeaveOut(failure, bucket, keys, round - 1);
    } else if (code != ErrorCode.PRECONDITION_FAILED && code != ErrorCode.NO_SUCH_KEY) {
      return failedFuture(thrown);
    }
    if (round < FIRST_HALVED_ROUND || keys.size() == 1) {
      return attempt(bucket, keys, round);
    }
    return inHalves(bucket, keys, round);
  }

  /** The batch is too heavy, or one of its rows is at fault. Neither uses up a round. */
  private CompletableFuture<Void> splitOrLeaveOut(
      QuarryException refusal, String bucket, List<KeyRows> keys, int round) {
    if (keys.size() > 1) {
      return inHalves(bucket, keys, round);
    }
    ImportCounts bad = new ImportCounts();
    places(keys).forEach(row -> bad.bad(row, String.valueOf(refusal.getMessage())));
    counted.accept(bad);
    return completedFuture(null);
  }

  private CompletableFuture<Void> inHalves(String bucket, List<KeyRows> keys, int round) {
    int half = keys.size() / 2;
    return attempt(bucket, keys.subList(0, half), round)
        .thenCompose(_ -> attempt(bucket, keys.subList(half, keys.size()), round));
  }
}

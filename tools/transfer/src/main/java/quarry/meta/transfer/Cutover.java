package quarry.meta.transfer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.remote.OldStore;

/**
 * Decides whether buckets' records can take the place of the old store's index. They can only if
 * they equal both an inventory from after the writers were paused and the old store's listing, each
 * has its headers, the new store finds its data, and the bucket has nothing that would then be lost
 * or no longer enforced. For one use, by one thread.
 */
public final class Cutover {
  /** The store that takes over. Thread-safe. */
  public interface NewStore {
    /** Checks that it answers from the bucket's records. Returns the problem, if any. */
    Optional<String> prove(String bucket);

    /** Reads one byte of the object that has this etag. Returns the problem, if any. */
    Optional<String> probe(String bucket, String key, String etag, long offset);
  }

  private final QuarryClient client;
  private final OldStore oldStore;
  private final NewStore newStore;
  private final Instant pausedAt;
  private final ObjectChecks objects;
  private final Observer observer;

  /** The obstacles of each bucket that the walk has reached, apart from its keys'. */
  private final Map<String, List<String>> ofBuckets = new HashMap<>();

  private final Map<String, ObjectChecks.Failures> ofObjects = new HashMap<>();

  /**
   * Prepares a check.
   *
   * @param pausedAt when the old store's last write ended
   * @param rate the most requests a second to each store
   */
  public Cutover(
      QuarryClient client,
      OldStore oldStore,
      NewStore newStore,
      Instant pausedAt,
      int rate,
      Observer observer) {
    this.client = client;
    this.oldStore = oldStore;
    this.newStore = newStore;
    this.pausedAt = pausedAt;
    this.observer = observer;
    this.objects = new ObjectChecks(client, oldStore, newStore, rate, observer);
  }

  /** Returns every bucket of the inventories with its obstacles. Changes no object. */
  public SortedMap<String, List<String>> check(Comparer comparer, Path scratch) throws IOException {
    List<BucketComparison> buckets = comparer.compareObjects(scratch, new Walk());
    objects.awaitAll();
    SortedMap<String, List<String>> obstacles = new TreeMap<>();
    buckets.forEach(bucket -> obstacles.put(bucket.bucket(), obstaclesOf(bucket)));
    return obstacles;
  }

  private final class Walk implements Comparer.Visitor {
    /** Is null in a bucket that is refused already, whose writers need not wait for the checks. */
    private ObjectChecks.@Nullable Failures current;

    @Override
    public void onBucket(BucketComparison bucket) {
      List<String> found = obstaclesBeforeKeys(bucket);
      ObjectChecks.Failures failures = new ObjectChecks.Failures(bucket.bucket());
      ofBuckets.put(bucket.bucket(), found);
      ofObjects.put(bucket.bucket(), failures);
      current = found.isEmpty() ? failures : null;
    }

    @Override
    public void onSame(String key, ObjectRecord listed, ObjectRecord recorded) {
      if (current != null) {
        objects.start(current, key, listed, recorded);
      }
    }
  }

  private List<String> obstaclesOf(BucketComparison bucket) {
    List<String> found = ofBuckets.get(bucket.bucket());
    ObjectChecks.Failures failures = ofObjects.get(bucket.bucket());
    if (found == null || failures == null) {
      return List.of("the cluster has no such bucket; import it");
    }
    add(found, bucket.different + bucket.undecided, "keys that are not as the inventory has them");
    add(
        found,
        bucket.changed,
        "keys that have been written since the inventory began, so a writer is not paused");
    add(found, bucket.withoutDetails, "rows that lack an etag or a storage class");
    add(
        found,
        bucket.withoutData,
        "records that do not say where their data is; import their locations");
    add(
        found,
        bucket.withoutHeaders,
        "records that lack their headers; run 'quarry-meta migration headers'");
    add(found, failures.unread().get(), "records whose data the new store does not give");
    add(found, failures.tagged().get(), "objects whose tags would be lost");
    return found.isEmpty() ? obstaclesInListing(bucket) : found;
  }

  /** The records equal the inventory by now, so what they lack, it lacks. */
  private List<String> obstaclesInListing(BucketComparison bucket) {
    OldListing listing = new OldListing(client, bucket.bucket(), observer);
    oldStore.list(bucket.bucket(), listing::check);
    List<String> found = new ArrayList<>();
    add(
        found,
        listing.unrecorded(),
        "objects of the old store that the inventory lacks; make a whole one, with no writer"
            + " running");
    if (found.isEmpty()) {
      add(
          found,
          bucket.same - listing.recorded(),
          "objects of the inventory that the old store no longer has; make a new one");
    }
    return found;
  }

  private List<String> obstaclesBeforeKeys(BucketComparison bucket) {
    List<String> found = new ArrayList<>();
    if (bucket.asOfMs < pausedAt.toEpochMilli()) {
      found.add(
          "the inventory was begun at "
              + Instant.ofEpochMilli(bucket.asOfMs)
              + ", before the writers were paused");
    }
    add(found, bucket.oldVersions, "old versions in the inventories, which nothing compares");
    Set<String> settings =
        client.describeBucket(bucket.bucket()).value().toRecord().getSettingsMap().keySet();
    for (OldStore.Feature feature : oldStore.featuresOf(bucket.bucket())) {
      String obstacle =
          switch (feature) {
            case VERSIONING ->
                "the bucket keeps versions, whose ids would change; suspend versioning";
            case OLD_VERSIONS -> "the bucket has old versions, which nothing compares";
            case OBJECT_LOCK -> "the bucket has object lock, which nothing would enforce";
            case LIFECYCLE -> "the bucket has lifecycle rules, which nothing would apply";
            case POLICY ->
                settings.contains("policy")
                    ? ""
                    : "the bucket has a policy, and no setting 'policy' holds it";
            case ACL ->
                settings.contains("acl")
                    ? ""
                    : "the bucket has an ACL, and no setting 'acl' holds it";
          };
      if (!obstacle.isEmpty()) {
        found.add(obstacle);
      }
    }
    newStore
        .prove(bucket.bucket())
        .ifPresent(problem -> found.add("the new store is not proved: " + problem));
    return found;
  }

  private static void add(List<String> obstacles, long count, String what) {
    if (count > 0) {
      obstacles.add(String.format(Locale.ROOT, "%,d %s", count, what));
    }
  }
}

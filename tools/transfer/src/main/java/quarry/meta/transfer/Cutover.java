package quarry.meta.transfer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import quarry.meta.client.QuarryClient;
import quarry.meta.remote.OldStore;

/**
 * Decides whether buckets' records can take the place of the old store's index. They can only if
 * they equal an inventory from after the writers were paused, each has its data and its headers,
 * and the bucket has nothing that would then be lost or no longer enforced.
 */
public final class Cutover {
  private final QuarryClient client;
  private final Function<String, Set<OldStore.Feature>> features;
  private final Instant pausedAt;

  /** Takes the features of each bucket in the old store, and when its last write ended. */
  public Cutover(
      QuarryClient client, Function<String, Set<OldStore.Feature>> features, Instant pausedAt) {
    this.client = client;
    this.features = features;
    this.pausedAt = pausedAt;
  }

  /** Returns every bucket of the inventories with its obstacles. Changes nothing. */
  public SortedMap<String, List<String>> check(
      List<Path> files, ImportOptions options, Observer observer, Path scratch) throws IOException {
    SortedMap<String, List<String>> obstacles = new TreeMap<>();
    for (BucketComparison bucket :
        new Comparer(client, files, options, observer, _ -> {}).compare(scratch)) {
      obstacles.put(bucket.bucket(), obstaclesOf(bucket));
    }
    return obstacles;
  }

  private List<String> obstaclesOf(BucketComparison bucket) {
    List<String> found = new ArrayList<>();
    if (client.statBucket(bucket.bucket()).isEmpty()) {
      return List.of("the cluster has no such bucket; import it");
    } else if (bucket.asOfMs < pausedAt.toEpochMilli()) {
      found.add(
          "the inventory was begun at "
              + Instant.ofEpochMilli(bucket.asOfMs)
              + ", before the writers were paused");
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
    add(found, bucket.oldVersions, "old versions in the inventories, which would be lost");
    Set<String> settings =
        client.describeBucket(bucket.bucket()).value().toRecord().getSettingsMap().keySet();
    for (OldStore.Feature feature : features.apply(bucket.bucket())) {
      String obstacle =
          switch (feature) {
            case VERSIONING ->
                "the bucket keeps versions, and a key has only one record; suspend versioning";
            case OLD_VERSIONS -> "the bucket has old versions, which would be lost";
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
    return found;
  }

  private static void add(List<String> obstacles, long count, String what) {
    if (count > 0) {
      obstacles.add(String.format(Locale.ROOT, "%,d %s", count, what));
    }
  }
}

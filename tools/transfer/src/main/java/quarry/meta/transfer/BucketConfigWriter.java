package quarry.meta.transfer;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import quarry.meta.client.AsyncSession;
import quarry.meta.client.BucketDetails;
import quarry.meta.client.BucketUpdate;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Versioning;

/**
 * Gives imported buckets their owners, quotas and settings. Quotas come last, since a bucket may
 * rightly hold more than its quota. What somebody has set in the cluster is never replaced.
 */
final class BucketConfigWriter {
  private final AsyncSession cluster;

  BucketConfigWriter(AsyncSession cluster) {
    this.cluster = cluster;
  }

  /** Makes a bucket that is billed to its owner from the first object on. */
  CompletableFuture<?> create(String name, long createdMs, UpdateBucket config) {
    UpdateBucket initial = BucketConfigs.withoutQuotas(config);
    if (BucketConfigs.isEmpty(initial)) {
      return createdMs == 0
          ? cluster.createBucket(name)
          : cluster.createBucket(name, Instant.ofEpochMilli(createdMs));
    }
    return cluster.createBucket(
        name, Instant.ofEpochMilli(createdMs), BucketConfigs.toUpdate(initial));
  }

  /**
   * Call it before any object is stored. If one holder of a blob were counted and another not, the
   * first to go would free it, so this fails unless the bucket counts exactly if the row's did.
   */
  CompletableFuture<?> prepareSharing(String name, UpdateBucket config) {
    return cluster
        .describeBucket(name)
        .thenCompose(
            found -> {
              BucketDetails bucket = found.value();
              if (BucketConfigs.isVersioned(config)
                  && bucket.versioning() == Versioning.UNVERSIONED) {
                throw new IllegalArgumentException(
                    "the file has the versions of %s, which keeps none in the cluster; if it should, run 'quarry-meta update-bucket %s --versioning enabled'. No object was stored"
                        .formatted(name, name));
              } else if (bucket.countsBlobs() == config.getCountBlobs()) {
                return bucket.usesObjectModel()
                    ? CompletableFuture.completedFuture(null)
                    : cluster.updateBucket(name, BucketUpdate.of().usesObjectModel());
              } else if (bucket.countsBlobs()
                  || bucket.totals().filter(totals -> totals.objects() == 0).isEmpty()) {
                throw new IllegalArgumentException(
                    "the file's records of %s may share blobs, and countBlobs is %s there but %s in the cluster; it can be changed only on an empty bucket. No object was stored"
                        .formatted(name, config.getCountBlobs(), bucket.countsBlobs()));
              } else if (mayHaveStoppedCounting(bucket)) {
                throw new IllegalArgumentException(
                    "the file has countBlobs for %s, but somebody may have turned it off in the cluster; if the file is right, run 'quarry-meta update-bucket %s --count-blobs'. No object was stored"
                        .formatted(name, name));
              }
              return cluster.updateBucket(
                  name,
                  bucket.toRecord().hasConfig()
                      ? BucketUpdate.of().countBlobs(true)
                      : BucketConfigs.toUpdate(BucketConfigs.withoutQuotas(config)));
            });
  }

  /** Counting marks a bucket for good, and turning it on and off takes two updates. */
  private static boolean mayHaveStoppedCounting(BucketDetails bucket) {
    return bucket.usesObjectModel() && bucket.toRecord().getConfig().getVersion() > 1;
  }

  /**
   * Call it after the bucket's objects are stored. Gives whether it then has the row's config.
   *
   * @param createdMs of the bucket that the import found or made, or 0 if that is unknown
   */
  CompletableFuture<Boolean> finish(String name, long createdMs, UpdateBucket ofRow) {
    UpdateBucket config = BucketConfigs.withoutSharing(ofRow);
    return cluster
        .describeBucket(name)
        .thenCompose(
            found -> {
              BucketRecord bucket = found.value().toRecord();
              UpdateBucket stored = BucketConfigs.withoutSharing(BucketConfigs.of(bucket));
              if (stored.equals(config)) {
                return CompletableFuture.completedFuture(true);
              }
              boolean isAsCreated =
                  bucket.getConfig().getVersion() == 1
                      && (!BucketConfigs.isEmpty(stored)
                          || bucket.getConfig().getCountBlobs()
                          || BucketConfigs.isVersioned(ofRow))
                      && stored.equals(BucketConfigs.withoutQuotas(config));
              boolean isAnother = createdMs != 0 && bucket.getCreatedMs() != createdMs;
              if (isAnother || (bucket.hasConfig() && !isAsCreated)) {
                return CompletableFuture.completedFuture(false);
              }
              BucketUpdate update = BucketConfigs.toUpdate(config);
              return cluster
                  .updateBucket(name, bucket.getId() == 0 ? update : update.ifId(bucket.getId()))
                  .thenApply(_ -> true);
            });
  }
}

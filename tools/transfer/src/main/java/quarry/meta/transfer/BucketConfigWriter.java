package quarry.meta.transfer;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import quarry.meta.client.AsyncSession;
import quarry.meta.client.BucketUpdate;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.UpdateBucket;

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

  /** Call it after the bucket's objects are stored. Gives whether it then has the row's config. */
  CompletableFuture<Boolean> finish(String name, UpdateBucket config) {
    return cluster
        .describeBucket(name)
        .thenCompose(
            found -> {
              BucketRecord bucket = found.value().toRecord();
              UpdateBucket stored = BucketConfigs.of(bucket);
              if (stored.equals(config)) {
                return CompletableFuture.completedFuture(true);
              }
              boolean isAsCreated =
                  bucket.getConfig().getVersion() == 1
                      && !BucketConfigs.isEmpty(stored)
                      && stored.equals(BucketConfigs.withoutQuotas(config));
              if (bucket.hasConfig() && !isAsCreated) {
                return CompletableFuture.completedFuture(false);
              }
              BucketUpdate update = BucketConfigs.toUpdate(config);
              return cluster
                  .updateBucket(name, bucket.getId() == 0 ? update : update.ifId(bucket.getId()))
                  .thenApply(_ -> true);
            });
  }
}

package quarry.meta.client;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quarry.meta.protocol.wire.BeginMigration;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.FinishMigration;
import quarry.meta.protocol.wire.ReadTombstones;
import quarry.meta.protocol.wire.SeenDeletes;
import quarry.meta.protocol.wire.Tombstone;
import quarry.meta.protocol.wire.Tombstones;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/**
 * Lets a bucket be imported while clients delete from it. During its migration every delete leaves
 * a tombstone, which keeps an import from bringing the key back. Thread-safe.
 */
public final class Migrations {
  private final Scope scope;

  Migrations(Scope scope) {
    this.scope = scope;
  }

  /**
   * Begins a bucket's migration unless it is under way, and returns when it began. The bucket may
   * be one that was removed.
   */
  public Instant begin(String bucket) {
    Write.Builder begin =
        WriteCalls.to(bucket).setBeginMigration(BeginMigration.getDefaultInstance());
    return Instant.ofEpochMilli(write(begin).getModifiedMs());
  }

  /**
   * For imports: begins the migration of a bucket that is about to be created, unless its name has
   * been used before. A file of any age may then fill it. Needs format level 4.
   */
  public void beginForNewBucket(String bucket) {
    write(
        WriteCalls.to(bucket).setBeginMigration(BeginMigration.newBuilder().setOfNewBucket(true)));
  }

  /**
   * Ends a bucket's migration, removes its tombstones and the uploads that imports left open, and
   * lets its dropped blobs be announced. If it fails partway, call it again.
   */
  public void finish(String bucket) {
    FinishMigration.Builder step = FinishMigration.newBuilder();
    do {
      step.setResumeAt(write(WriteCalls.to(bucket).setFinishMigration(step)).getVersion());
    } while (step.getResumeAt() != 0);
    SteppedPut.discardAll(scope, bucket);
  }

  /** Returns what is known of a bucket's deletes. */
  public DeleteTracking tracking(String bucket) {
    return scope.await(() -> tombstones(bucket, List.of())).getTracking();
  }

  /** Reads what is known of a bucket's deletes, with the tombstones of up to 1,000 keys. */
  public CompletableFuture<Tombstones> tombstones(String bucket, List<String> keys) {
    ReadTombstones.Builder read = ReadTombstones.newBuilder().setBucket(bucket);
    keys.forEach(key -> read.addKeys(Utf8.encode(key)));
    return scope.read(
        scope.newRead().setReadTombstones(read),
        (reply, from) -> Tombstones.parseFrom(reply.getBody()));
  }

  static SeenDeletes seen(DeleteTracking tracking, Tombstone tombstone) {
    return SeenDeletes.newBuilder()
        .setTrackingVersion(tracking.getVersion())
        .setTombstoneVersion(tombstone.getVersion())
        .build();
  }

  private WriteResult write(Write.Builder write) {
    return scope.await(
        () ->
            scope.call(
                scope.request().setWrite(write),
                (reply, from) -> WriteResult.parseFrom(reply.getBody())));
  }
}

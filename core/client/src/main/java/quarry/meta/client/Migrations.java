package quarry.meta.client;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import quarry.meta.protocol.wire.BeginMigration;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.FinishMigration;
import quarry.meta.protocol.wire.ReadTombstones;
import quarry.meta.protocol.wire.Tombstones;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/**
 * Lets a bucket be imported while clients delete from it. During its migration every delete leaves
 * a tombstone, which keeps an import from bringing the key back. Needs format level 3. Thread-safe.
 */
public final class Migrations {
  private final Scope scope;

  Migrations(Scope scope) {
    this.scope = scope;
  }

  /** Begins a bucket's migration unless it is under way, and returns when it began. */
  public Instant begin(String bucket) {
    Write.Builder begin =
        WriteCalls.to(bucket).setBeginMigration(BeginMigration.getDefaultInstance());
    return Instant.ofEpochMilli(write(begin).getModifiedMs());
  }

  /**
   * Ends a bucket's migration, removes its tombstones, and lets its dropped blobs be announced. If
   * it fails partway, call it again.
   */
  public void finish(String bucket) {
    FinishMigration.Builder step = FinishMigration.newBuilder();
    do {
      step.setResumeAt(write(WriteCalls.to(bucket).setFinishMigration(step)).getVersion());
    } while (step.getResumeAt() != 0);
  }

  /** Returns what is known of a bucket's deletes, or nothing below format level 3. */
  public Optional<DeleteTracking> tracking(String bucket) {
    try {
      return Optional.of(scope.await(() -> tombstones(bucket, List.of())).getTracking());
    } catch (QuarryException e) {
      // A node of 0.3.0 calls the request invalid. Others do so only if no bucket can have the
      // name.
      if (e.code() == ErrorCode.UPGRADE_REQUIRED || e.code() == ErrorCode.INVALID_ARGUMENT) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Reads what is known of a bucket's deletes, with the tombstones of up to 1,000 keys. */
  public CompletableFuture<Tombstones> tombstones(String bucket, List<String> keys) {
    ReadTombstones.Builder read = ReadTombstones.newBuilder().setBucket(bucket);
    keys.forEach(key -> read.addKeys(Utf8.encode(key)));
    return scope.read(
        scope.newRead().setReadTombstones(read),
        (reply, from) -> Tombstones.parseFrom(reply.getBody()));
  }

  private WriteResult write(Write.Builder write) {
    return scope.await(
        () ->
            scope.call(
                scope.request().setWrite(write),
                (reply, from) -> WriteResult.parseFrom(reply.getBody())));
  }
}

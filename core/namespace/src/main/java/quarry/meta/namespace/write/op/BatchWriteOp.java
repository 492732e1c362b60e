package quarry.meta.namespace.write.op;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteOp;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.CallerAge;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/** Changes distinct objects of one or more buckets, all or none. They all get one version. */
final class BatchWriteOp implements WriteOp {
  private final RowKey bucket;
  private final Batch batch;
  private final BlobMoves moves;
  private final List<ObjectChange> changes;

  /** The buckets that operations name for themselves, each with the first position that does. */
  private final Map<RowKey, Integer> otherBuckets = new LinkedHashMap<>();

  private final boolean hasMarker;

  /** The keys of the puts that are conditional on deletes, by bucket. */
  private final Map<ByteString, List<ByteString>> importedKeys = new LinkedHashMap<>();

  BatchWriteOp(ByteString bucket, Batch batch, IntFunction<CallerAge> ageAt) {
    this.bucket = new RowKey(Keys.bucket(bucket));
    this.batch = batch;
    this.moves = new BlobMoves(bucket, batch.getOpsList(), ageAt);
    this.changes = changesOf(bucket, batch.getOpsList(), ageAt);
    this.hasMarker = batch.getOpsList().stream().anyMatch(op -> op.getDelete().hasMarkerMs());
    for (int i = 0; i < batch.getOpsCount(); i++) {
      BatchOp op = batch.getOps(i);
      if (op.hasBucket()) {
        otherBuckets.putIfAbsent(new RowKey(Keys.bucket(op.getBucketBytes())), i);
      }
      if (op.getPut().hasIfDeletes()) {
        importedKeys
            .computeIfAbsent(bucketOf(op, bucket), _ -> new ArrayList<>())
            .add(Writes.target(op));
      }
    }
  }

  @Override
  public void declare(ReadSet reads) {
    reads.shared(bucket);
    otherBuckets.keySet().forEach(reads::shared);
    changes.forEach(change -> change.declare(reads));
    moves.declare(reads);
  }

  @Override
  public Outcome decide(Transaction txn) throws WriteRefusal {
    if (txn.get(bucket) == null) {
      return Outcome.refused(ErrorCode.NO_SUCH_BUCKET);
    }
    for (Map.Entry<RowKey, Integer> other : otherBuckets.entrySet()) {
      if (txn.get(other.getKey()) == null) {
        return new Outcome(ErrorCode.NO_SUCH_BUCKET, other.getValue() + 1, 0);
      }
    }
    importedKeys.forEach(
        (owner, keys) -> new DeleteTracker(owner).loadTombstones(txn, keys, hasMarker));
    txn.readTogether(changes, change -> change.readAhead(txn));
    moves.check(txn);
    long version = txn.newVersion();
    long flags = 0;
    for (int i = 0; i < changes.size(); i++) {
      flags |= changes.get(i).versionFlags(txn);
      ErrorCode error = changes.get(i).apply(txn, version);
      if (error != ErrorCode.OK) {
        return new Outcome(error, i + 1, 0);
      }
    }
    importedKeys.keySet().forEach(owner -> new DeleteTracker(owner).onImported(txn, version));
    return new Outcome(ErrorCode.OK, version | (flags & ~VersionOutcomes.MARKER), storedMs(txn));
  }

  @Override
  public Reply.Builder reply(Outcome outcome) {
    return VersionOutcomes.reply(outcome);
  }

  /** A time that the batch has stored: the log's, unless every record brings its own. */
  private long storedMs(Transaction txn) {
    long latest = Long.MIN_VALUE;
    for (int i = 0; i < changes.size(); i++) {
      if (changes.get(i).bringsTime()) {
        latest = Math.max(latest, changes.get(i).modifiedMs(txn));
      } else if (!batch.getOps(i).hasDelete() && !batch.getOps(i).hasCheck()) {
        return txn.timeMs();
      }
    }
    return latest == Long.MIN_VALUE ? txn.timeMs() : latest;
  }

  private static ByteString bucketOf(BatchOp op, ByteString ofWrite) {
    return op.hasBucket() ? op.getBucketBytes() : ofWrite;
  }

  private static List<ObjectChange> changesOf(
      ByteString bucket, List<BatchOp> ops, IntFunction<CallerAge> ageAt) {
    Map<List<ByteString>, List<Long>> removed = new HashMap<>();
    for (BatchOp op : ops) {
      if (op.getDelete().hasVersionId()) {
        removed
            .computeIfAbsent(
                List.of(bucketOf(op, bucket), op.getDelete().getKey()), _ -> new ArrayList<>())
            .add(op.getDelete().getVersionId());
      }
    }
    List<ObjectChange> changes = new ArrayList<>(ops.size());
    for (BatchOp op : ops) {
      ByteString own = bucketOf(op, bucket);
      Delete delete = op.getDelete();
      if (delete.hasVersionId()) {
        List<Long> ids = requireNonNull(removed.get(List.of(own, delete.getKey())));
        changes.add(
            new DeleteVersionChange(
                own, delete, ids.getLast() == delete.getVersionId() ? ids : List.of()));
      } else {
        changes.add(changeOf(own, op, ageAt.apply(changes.size())));
      }
    }
    return changes;
  }

  private static ObjectChange changeOf(ByteString bucket, BatchOp op, CallerAge age) {
    return switch (op.getOpCase()) {
      case PUT -> new PutChange(bucket, op.getPut(), age);
      case DELETE -> new DeleteChange(bucket, op.getDelete());
      case RENAME -> new RenameChange(bucket, op.getRename());
      case PATCH -> new PatchChange(bucket, op.getPatch());
      case COPY -> new CopyChange(bucket, op.getCopy());
      case CHECK -> new KeyCheck(bucket, op.getCheck());
      case OP_NOT_SET -> throw new IllegalArgumentException("the batch was not validated");
    };
  }
}

package quarry.meta.namespace.write;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.Records;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Write;

/** The rules for one write. It checks every condition before it changes anything. */
final class Decision {
  private static final int BUCKET = 0;
  private static final int FIRST_OBJECT = 1;

  /** A new size, version or etag may take a few more bytes than the old one. */
  private static final int OVERWRITE_SLACK_BYTES = 64;

  /** Fewer cannot be too heavy, even if each renames one of the largest records onto another. */
  private static final int MIN_HEAVY_OPS =
      Limits.WRITE_WEIGHT / (3 * (Limits.FULL_RECORD_BYTES + Limits.CHANGE_OVERHEAD_BYTES));

  private final PendingWrite attempt;
  private final PendingRows pending;
  private final Draft draft;
  private final boolean isSecondLevel;

  Decision(PendingWrite attempt, PendingRows pending, Draft draft, boolean isSecondLevel) {
    this.isSecondLevel = isSecondLevel;
    this.attempt = attempt;
    this.pending = pending;
    this.draft = draft;
  }

  /** Adds the write's effects to the draft and the pending rows. */
  Outcome decide() {
    Write write = attempt.request.getWrite();
    if (write.hasCreateBucket()) {
      return createBucket(write.getCreateBucket());
    }
    if (current(BUCKET) == null) {
      return Outcome.refused(ErrorCode.NO_SUCH_BUCKET);
    }
    return switch (write.getKindCase()) {
      case PUT, DELETE, RENAME, BATCH -> operate(write);
      case DELETE_BUCKET -> deleteBucket();
      case CREATE_BUCKET, OPEN_SESSION, CLOSE_SESSION, KIND_NOT_SET ->
          Outcome.refused(ErrorCode.INVALID_ARGUMENT);
    };
  }

  /** Whether the write would make a bucket or a key, or a record much longer. Changes nothing. */
  boolean addsData() {
    if (current(BUCKET) == null) {
      return attempt.request.getWrite().hasCreateBucket();
    }
    List<BatchOp> ops = attempt.ops;
    for (int i = 0, position = FIRST_OBJECT; i < ops.size(); position += keyCount(ops.get(i++))) {
      byte[] old = current(position);
      if (ops.get(i).hasPut()
          && (old == null || attempt.record(i, 0, 0).length > old.length + OVERWRITE_SLACK_BYTES)) {
        return true;
      }
    }
    return false;
  }

  private Outcome createBucket(CreateBucket create) {
    if (current(BUCKET) != null) {
      return Outcome.refused(ErrorCode.BUCKET_ALREADY_EXISTS);
    }
    long createdMs = create.getCreatedMs() == 0 ? draft.timeMs() : create.getCreatedMs();
    set(BUCKET, Records.encodeBucket(createdMs));
    return done(0, createdMs);
  }

  private Outcome deleteBucket() {
    if (attempt.hasObjects || pending.anyLive(attempt.objectPrefix())) {
      return Outcome.refused(ErrorCode.BUCKET_NOT_EMPTY);
    }
    set(BUCKET, null);
    return done(0, draft.timeMs());
  }

  private Outcome operate(Write write) {
    List<BatchOp> ops = attempt.ops;
    for (int i = 0, position = FIRST_OBJECT; i < ops.size(); position += keyCount(ops.get(i++))) {
      ErrorCode error = check(position, ops.get(i));
      if (error != ErrorCode.OK) {
        return new Outcome(error, write.hasBatch() ? i + 1 : 0, 0);
      }
    }
    if (ops.size() >= MIN_HEAVY_OPS && weight() > Limits.WRITE_WEIGHT) {
      return Outcome.refused(ErrorCode.INVALID_ARGUMENT);
    }
    long version = draft.nextSerial();
    for (int i = 0, position = FIRST_OBJECT; i < ops.size(); position += keyCount(ops.get(i++))) {
      BatchOp op = ops.get(i);
      if (op.hasRename()) {
        move(position, version);
      } else {
        set(position, op.hasPut() ? attempt.record(i, version, modifiedMs(op.getPut())) : null);
      }
    }
    return done(version, storedMs(ops));
  }

  /** A time that the write has stored: the log's, unless every record brings its own. */
  private long storedMs(List<BatchOp> ops) {
    long latest = Long.MIN_VALUE;
    for (BatchOp op : ops) {
      if (op.getPut().getKeepModified()) {
        latest = Math.max(latest, op.getPut().getRecord().getModifiedMs());
      } else if (!op.hasDelete()) {
        return draft.timeMs();
      }
    }
    return latest == Long.MIN_VALUE ? draft.timeMs() : latest;
  }

  /** Returns what the write's effects would weigh, once its conditions are known to hold. */
  private long weight() {
    List<BatchOp> ops = attempt.ops;
    long weight = 0;
    for (int i = 0, position = FIRST_OBJECT; i < ops.size(); position += keyCount(ops.get(i++))) {
      weight += weight(position, attempt.recordBytes(i));
      if (ops.get(i).hasRename()) {
        // The stream names the target in both changes.
        weight += weight(position + 1, requireNonNull(current(position)).length);
        weight += attempt.keys[position + 1].bytes().length;
      }
    }
    return weight;
  }

  private int weight(int position, int afterBytes) {
    byte[] before = current(position);
    int beforeBytes = before == null ? 0 : Records.lengthWithoutBody(before);
    return Effect.weight(attempt.keys[position], beforeBytes + afterBytes);
  }

  private static int keyCount(BatchOp op) {
    return op.hasRename() ? 2 : 1;
  }

  private void move(int source, long version) {
    byte[] record = requireNonNull(current(source));
    if (isSecondLevel) {
      draft.markMove(attempt.keys[source + 1]);
    }
    set(source, null);
    set(source + 1, Records.restamp(record, version, draft.timeMs()));
  }

  private ErrorCode check(int position, BatchOp op) {
    if (op.hasRename()) {
      return check(position, op.getRename());
    }
    return op.hasPut() ? check(position, op.getPut()) : check(position, op.getDelete());
  }

  private ErrorCode check(int source, Rename rename) {
    if (current(source) == null) {
      return ErrorCode.NO_SUCH_KEY;
    }
    if (rename.getIfAbsent() && current(source + 1) != null) {
      return ErrorCode.PRECONDITION_FAILED;
    }
    return checkStored(source, null, rename.hasIfVersion() ? rename.getIfVersion() : null);
  }

  private ErrorCode check(int position, Put put) {
    if (put.getIfAbsent() && current(position) != null) {
      return ErrorCode.PRECONDITION_FAILED;
    }
    return checkStored(
        position,
        put.hasIfMatch() ? put.getIfMatch() : null,
        put.hasIfVersion() ? put.getIfVersion() : null);
  }

  private ErrorCode check(int position, Delete delete) {
    return checkStored(
        position,
        delete.hasIfMatch() ? delete.getIfMatch() : null,
        delete.hasIfVersion() ? delete.getIfVersion() : null);
  }

  /** Checks the conditions on a stored record. Null stands for no condition. */
  private ErrorCode checkStored(int position, @Nullable String etag, @Nullable Long version) {
    if (etag == null && version == null) {
      return ErrorCode.OK;
    }
    byte[] record = current(position);
    if (record == null) {
      return ErrorCode.NO_SUCH_KEY;
    }
    boolean holds =
        (version == null || Records.version(record) == version)
            && (etag == null || Records.decode(record).getEtag().equals(etag));
    return holds ? ErrorCode.OK : ErrorCode.PRECONDITION_FAILED;
  }

  private long modifiedMs(Put put) {
    return put.getKeepModified() ? put.getRecord().getModifiedMs() : draft.timeMs();
  }

  private byte @Nullable [] current(int position) {
    return pending.current(attempt.keys[position], attempt.stored(position));
  }

  private void set(int position, byte @Nullable [] after) {
    byte[] before = current(position);
    if (before != null || after != null) {
      if (isSecondLevel) {
        draft.markAuthor(attempt.request.getCaller());
      }
      pending.add(draft.change(attempt.keys[position], before, after));
    }
  }

  private static Outcome done(long version, long modifiedMs) {
    return new Outcome(ErrorCode.OK, version, modifiedMs);
  }
}

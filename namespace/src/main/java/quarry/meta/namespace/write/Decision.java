package quarry.meta.namespace.write;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.Records;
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

  private final Attempt attempt;
  private final PendingRows pending;
  private final Draft draft;

  Decision(Attempt attempt, PendingRows pending, Draft draft) {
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
      case PUT -> put(write.getPut());
      case DELETE -> delete(write.getDelete());
      case RENAME -> rename(write.getRename());
      case BATCH -> batch(write.getBatch().getOpsList());
      case DELETE_BUCKET -> deleteBucket();
      case CREATE_BUCKET, OPEN_SESSION, CLOSE_SESSION, KIND_NOT_SET ->
          Outcome.refused(ErrorCode.INVALID_ARGUMENT);
    };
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
    if (pending.anyRow(attempt.objectPrefix(), attempt.firstObjects)) {
      return Outcome.refused(ErrorCode.BUCKET_NOT_EMPTY);
    }
    set(BUCKET, null);
    return done(0, draft.timeMs());
  }

  private Outcome put(Put put) {
    ErrorCode error = check(FIRST_OBJECT, put);
    if (error != ErrorCode.OK) {
      return Outcome.refused(error);
    }
    long version = draft.nextSerial();
    write(FIRST_OBJECT, put, version);
    return done(version, modifiedMs(put));
  }

  private Outcome delete(Delete delete) {
    ErrorCode error = check(FIRST_OBJECT, delete);
    if (error != ErrorCode.OK) {
      return Outcome.refused(error);
    }
    set(FIRST_OBJECT, null);
    return done(draft.nextSerial(), draft.timeMs());
  }

  private Outcome rename(Rename rename) {
    int target = FIRST_OBJECT + 1;
    byte[] source = current(FIRST_OBJECT);
    if (source == null) {
      return Outcome.refused(ErrorCode.NO_SUCH_KEY);
    }
    if ((rename.getIfAbsent() && current(target) != null)
        || (rename.hasIfVersion() && Records.version(source) != rename.getIfVersion())) {
      return Outcome.refused(ErrorCode.PRECONDITION_FAILED);
    }
    long version = draft.nextSerial();
    set(FIRST_OBJECT, null);
    set(target, Records.restamp(source, version, draft.timeMs()));
    return done(version, draft.timeMs());
  }

  private Outcome batch(List<BatchOp> ops) {
    for (int i = 0; i < ops.size(); i++) {
      BatchOp op = ops.get(i);
      int position = FIRST_OBJECT + i;
      ErrorCode error =
          op.hasPut() ? check(position, op.getPut()) : check(position, op.getDelete());
      if (error != ErrorCode.OK) {
        return new Outcome(error, i + 1, 0);
      }
    }
    long version = draft.nextSerial();
    for (int i = 0; i < ops.size(); i++) {
      if (ops.get(i).hasPut()) {
        write(FIRST_OBJECT + i, ops.get(i).getPut(), version);
      } else {
        set(FIRST_OBJECT + i, null);
      }
    }
    return done(version, draft.timeMs());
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

  private void write(int position, Put put, long version) {
    set(position, attempt.record(position, version, modifiedMs(put)));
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
      pending.add(draft.change(attempt.keys[position], before, after));
    }
  }

  private static Outcome done(long version, long modifiedMs) {
    return new Outcome(ErrorCode.OK, version, modifiedMs);
  }
}

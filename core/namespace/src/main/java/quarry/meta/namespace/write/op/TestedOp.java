package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteOp;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.RecordTests;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.RecordTest;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/** A put, delete or copy that first tests the record which it would displace or copy. */
final class TestedOp implements WriteOp {
  private final WriteOp op;
  private final RecordTest test;
  private final ObjectRow tested;
  private final ObjectRow target;
  private final boolean needsTarget;

  /** Null for the current object. */
  private final @Nullable Long testedVersion;

  TestedOp(Write write, WriteOp op) {
    this.op = op;
    this.test = write.getTest();
    this.target =
        new ObjectRow(write.getBucketBytes(), Writes.target(Writes.operations(write).getFirst()));
    Copy copy = write.getCopy();
    this.testedVersion =
        copy.hasVersionId()
            ? Long.valueOf(copy.getVersionId())
            : Writes.removedVersion(Writes.operations(write).getFirst());
    this.needsTarget = copy.hasIfTargetMatch();
    ByteString fromBucket =
        copy.hasFromBucket() ? copy.getFromBucketBytes() : write.getBucketBytes();
    this.tested = write.hasCopy() ? new ObjectRow(fromBucket, copy.getKey()) : target;
  }

  @Override
  public void declare(ReadSet reads) {
    op.declare(reads);
  }

  @Override
  public Outcome decide(Transaction txn) throws WriteRefusal {
    byte[] stored = tested.get(txn, testedVersion);
    if (stored != null && !(test.getHoldsData() && Records.isMarker(stored))) {
      ObjectRecord record = Records.decode(stored);
      if (!RecordTests.meetsConditions(test, record)) {
        return Outcome.refused(ErrorCode.PRECONDITION_FAILED);
      } else if (RecordTests.lacksRequiredData(test, record.toBuilder().clearLocation().build())) {
        // A location alone is no obstacle, since the copy leaves it out.
        throw new WriteRefusal(
            ErrorCode.INVALID_ARGUMENT, Cause.DATA_ELSEWHERE, RecordTests.DATA_ELSEWHERE);
      } else if (RecordTests.hasUnwantedAttributes(test, record)) {
        throw new WriteRefusal(ErrorCode.INVALID_ARGUMENT, RecordTests.HAS_ATTRIBUTES);
      }
    }
    Outcome outcome = op.decide(txn);
    // Unlike a native copy, S3 tells a missing target from one with another etag.
    return needsTarget
            && outcome.error() == ErrorCode.PRECONDITION_FAILED
            && target.get(txn) == null
        ? Outcome.refused(ErrorCode.NO_SUCH_KEY)
        : outcome;
  }

  @Override
  public ByteString unloggedResult(Transaction txn) {
    byte[] stored = target.get(txn);
    return stored == null
        ? ByteString.EMPTY
        : WriteResult.newBuilder().setEtag(Records.decode(stored).getEtag()).build().toByteString();
  }

  @Override
  public Reply.Builder reply(Outcome outcome) {
    return op.reply(outcome);
  }

  @Override
  public boolean isSingle() {
    return true;
  }
}

package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteOp;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * One change to an object or its upload. Nearly every write is one, so it is spared a batch's
 * lists.
 */
final class SingleOp implements WriteOp {
  /** What a request usually holds besides its keys and its record: ids and conditions. */
  private static final int ENVELOPE_BYTES = 64;

  private final RowKey bucket;
  private final ObjectChange change;

  SingleOp(ByteString bucket, ObjectChange change) {
    this.bucket = new RowKey(Keys.bucket(bucket));
    this.change = change;
  }

  @Override
  public void declare(ReadSet reads) {
    reads.shared(bucket);
    change.declare(reads);
  }

  @Override
  public Outcome decide(Transaction txn) throws WriteRefusal {
    if (txn.get(bucket) == null) {
      return Outcome.refused(ErrorCode.NO_SUCH_BUCKET);
    }
    long version = txn.newVersion();
    long flags = change.versionFlags(txn);
    ErrorCode error = change.apply(txn, version);
    return error == ErrorCode.OK
        ? new Outcome(ErrorCode.OK, version | flags, change.modifiedMs(txn))
        : Outcome.refused(error);
  }

  @Override
  public Reply.Builder reply(Outcome outcome) {
    return VersionOutcomes.reply(outcome);
  }

  @Override
  public boolean isSingle() {
    return true;
  }

  /** Asking the request would take longer than encoding its record. */
  @Override
  public int bytes(Request request) {
    return ENVELOPE_BYTES + bucket.bytes().length + change.bytes();
  }

  @Override
  public long touch() {
    return change.touch();
  }
}

package quarry.meta.client;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/** Turns operations into writes, and replies into their results. */
final class WriteCalls {
  private WriteCalls() {}

  static Write.Builder to(String bucket) {
    return Write.newBuilder().setBucket(bucket);
  }

  /** What only a batch can say goes as a batch of one. */
  static Write.Builder single(String bucket, Op op) {
    if (op instanceof PutOp put) {
      return to(bucket).setPut(put.wire);
    } else if (op instanceof DeleteOp delete) {
      return to(bucket).setDelete(delete.wire);
    }
    return op instanceof RenameOp rename
        ? to(bucket).setRename(rename.wire)
        : batch(bucket, List.of(op));
  }

  static Write.Builder batch(String bucket, List<? extends Op> ops) {
    Batch.Builder batch = Batch.newBuilder();
    ops.forEach(op -> batch.addOps(wire(op)));
    return to(bucket).setBatch(batch);
  }

  @SuppressWarnings("IfChainToSwitch") // Java 17 cannot switch over types.
  static BatchOp.Builder wire(Op op) {
    if (op instanceof PutOp put) {
      return BatchOp.newBuilder().setPut(put.wire);
    } else if (op instanceof DeleteOp delete) {
      return BatchOp.newBuilder().setDelete(delete.wire);
    } else if (op instanceof RenameOp rename) {
      return BatchOp.newBuilder().setRename(rename.wire);
    } else if (op instanceof CopyOp copy) {
      return BatchOp.newBuilder().setCopy(copy.wire);
    } else if (op instanceof PatchOp patch) {
      return BatchOp.newBuilder().setPatch(patch.wire);
    }
    return op instanceof CheckOp check
        ? BatchOp.newBuilder().setCheck(check.wire)
        : ((OpInBucket) op).wire().toBuilder();
  }

  static Receipt receipt(Reply reply) throws InvalidProtocolBufferException {
    return receipt(reply, WriteResult.parseFrom(reply.getBody()));
  }

  static Displaced displaced(Write write, Reply reply) throws InvalidProtocolBufferException {
    WriteResult result = WriteResult.parseFrom(reply.getBody());
    List<String> keys =
        Writes.operations(write).stream().map(op -> Writes.target(op).toStringUtf8()).toList();
    return new Displaced(
        receipt(reply, result),
        result.getPreviousGone() ? null : ObjectInfo.byKeys(keys, result.getPreviousList()));
  }

  private static Receipt receipt(Reply reply, WriteResult result) {
    return new Receipt(
        reply.getIndex(),
        result.getVersion(),
        Instant.ofEpochMilli(result.getModifiedMs()),
        result.hasVersionId()
            ? Optional.of(VersionIds.format(result.getVersionId()))
            : Optional.empty(),
        result.getDeleteMarker());
  }
}

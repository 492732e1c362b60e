package quarry.meta.client;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Instant;
import java.util.List;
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

  static Write.Builder single(String bucket, Op op) {
    if (op instanceof PutOp put) {
      return to(bucket).setPut(put.wire);
    }
    return op instanceof DeleteOp delete
        ? to(bucket).setDelete(delete.wire)
        : to(bucket).setRename(((RenameOp) op).wire);
  }

  static Write.Builder batch(String bucket, List<? extends Op> ops) {
    Batch.Builder batch = Batch.newBuilder();
    for (Op op : ops) {
      BatchOp.Builder each = BatchOp.newBuilder();
      if (op instanceof PutOp put) {
        each.setPut(put.wire);
      } else if (op instanceof DeleteOp delete) {
        each.setDelete(delete.wire);
      } else {
        each.setRename(((RenameOp) op).wire);
      }
      batch.addOps(each);
    }
    return to(bucket).setBatch(batch);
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
        reply.getIndex(), result.getVersion(), Instant.ofEpochMilli(result.getModifiedMs()));
  }
}

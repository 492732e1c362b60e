package quarry.meta.protocol;

import com.google.protobuf.ByteString;
import java.util.List;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Write;

/** Looks at a write as a list of operations on objects, whether or not it is a batch. */
public final class Writes {
  private Writes() {}

  /** Empty for a write that names no object. */
  public static List<BatchOp> operations(Write write) {
    return switch (write.getKindCase()) {
      case PUT -> List.of(BatchOp.newBuilder().setPut(write.getPut()).build());
      case DELETE -> List.of(BatchOp.newBuilder().setDelete(write.getDelete()).build());
      case RENAME -> List.of(BatchOp.newBuilder().setRename(write.getRename()).build());
      default -> write.getBatch().getOpsList();
    };
  }

  /** The key whose record the operation replaces or deletes: for a rename, the new one. */
  public static ByteString target(BatchOp op) {
    return switch (op.getOpCase()) {
      case PUT -> op.getPut().getRecord().getKey();
      case RENAME -> op.getRename().getTo();
      case DELETE, OP_NOT_SET -> op.getDelete().getKey();
    };
  }
}

package quarry.meta.protocol;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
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
      case PATCH -> List.of(BatchOp.newBuilder().setPatch(write.getPatch()).build());
      default -> write.getBatch().getOpsList();
    };
  }

  /** The bucket of one of the write's operations. */
  public static String bucket(Write write, BatchOp op) {
    return op.hasBucket() ? op.getBucket() : write.getBucket();
  }

  /** The buckets that a batch's operations name for themselves, perhaps with repeats. */
  public static Stream<String> otherBuckets(Write write) {
    return write.getBatch().getOpsList().stream()
        .filter(BatchOp::hasBucket)
        .map(BatchOp::getBucket);
  }

  /** The key whose record the operation changes or tests: for a rename, the new one. */
  public static ByteString target(BatchOp op) {
    return switch (op.getOpCase()) {
      case PUT -> op.getPut().getRecord().getKey();
      case RENAME -> op.getRename().getTo();
      case PATCH -> op.getPatch().getKey();
      case CHECK -> op.getCheck().getKey();
      case DELETE, OP_NOT_SET -> op.getDelete().getKey();
    };
  }
}

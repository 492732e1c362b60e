package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import quarry.meta.namespace.write.PendingWrite;
import quarry.meta.namespace.write.WriteOp;
import quarry.meta.protocol.wire.CallerAge;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

/** Finds the operation for each write that a client can send. */
public final class WriteOps {
  private WriteOps() {}

  /** Readies a validated request for the pipeline. Any thread. */
  public static PendingWrite prepare(Request request, Consumer<Reply> done) {
    Write write = request.getWrite();
    return new PendingWrite(
        request, write.hasTest() ? new TestedOp(write, of(request)) : of(request), done);
  }

  private static IntFunction<CallerAge> agesOfOps(Request request) {
    Set<Integer> current = Set.copyOf(request.getOpsWithAttributesList());
    return position ->
        current.contains(position) ? CallerAge.CURRENT_CALLER : request.getCallerAge();
  }

  private static WriteOp of(Request request) {
    Write write = request.getWrite();
    ByteString bucket = write.getBucketBytes();
    return switch (write.getKindCase()) {
      case PUT ->
          new SingleOp(bucket, new PutChange(bucket, write.getPut(), request.getCallerAge()));
      case DELETE ->
          new SingleOp(
              bucket,
              write.getDelete().hasVersionId()
                  ? new DeleteVersionChange(bucket, write.getDelete())
                  : new DeleteChange(bucket, write.getDelete()));
      case RENAME -> new SingleOp(bucket, new RenameChange(bucket, write.getRename()));
      case PATCH -> new SingleOp(bucket, new PatchChange(bucket, write.getPatch()));
      case COPY ->
          new SingleOp(
              bucket, new CopyChange(bucket, write.getCopy(), !write.getTest().getHoldsData()));
      case BEGIN_UPLOAD ->
          new SingleOp(bucket, new BeginUploadChange(bucket, write.getBeginUpload()));
      case PUT_PART -> new SingleOp(bucket, new PutPartChange(bucket, write.getPutPart()));
      case COMPLETE_UPLOAD ->
          new SingleOp(bucket, new CompleteUploadChange(bucket, write.getCompleteUpload()));
      case ABORT_UPLOAD ->
          new SingleOp(bucket, new AbortUploadChange(bucket, write.getAbortUpload()));
      case BATCH -> new BatchWriteOp(bucket, write.getBatch(), agesOfOps(request));
      case CREATE_BUCKET -> new CreateBucketOp(bucket, write.getCreateBucket());
      case DELETE_BUCKET -> new DeleteBucketOp(bucket, request.getCallerBucketsCount() > 0);
      case UPDATE_BUCKET -> new UpdateBucketOp(bucket, write.getUpdateBucket());
      case BEGIN_MIGRATION -> new BeginMigrationOp(bucket, write.getBeginMigration());
      case FINISH_MIGRATION -> new FinishMigrationOp(bucket, write.getFinishMigration());
      case OPEN_SESSION -> new OpenSessionOp();
      case CLOSE_SESSION -> new CloseSessionOp(write.getCloseSession().getSession());
      case KIND_NOT_SET -> throw new IllegalArgumentException("the write was not validated");
    };
  }
}

package quarry.meta.transfer;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import quarry.meta.client.Op;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Receipt;
import quarry.meta.protocol.wire.ErrorCode;

/** An upload can make an object whose parts are too much for one write. So must an import. */
final class LargeObjects {
  /** So many parts fit in a write, whatever their locations. */
  static final int FEW_PARTS = 1000;

  private LargeObjects() {}

  /** Sends a batch. If that is one put of many parts, and is refused, it is made in steps. */
  static CompletableFuture<Receipt> batch(QuarryClient client, String bucket, List<Op> ops) {
    CompletableFuture<Receipt> whole = client.async().batch(bucket, ops);
    if (ops.size() > 1
        || !(ops.getFirst() instanceof PutOp put)
        || put.listedParts() <= FEW_PARTS) {
      return whole;
    }
    CompletableFuture<Receipt> result = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            result.complete(awaitOrUpload(whole, client, bucket, put));
          } catch (RuntimeException e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  private static Receipt awaitOrUpload(
      CompletableFuture<Receipt> whole, QuarryClient client, String bucket, PutOp put) {
    if (!(whole.handle((_, thrown) -> thrown).join() instanceof QuarryException refusal)) {
      return whole.join();
    }
    boolean isTooLarge =
        refusal.code() == ErrorCode.INVALID_ARGUMENT && !refusal.isUnknownStorageClass();
    // The upload of an interrupted import may itself be what fills the quota.
    if (!isTooLarge
        && !(refusal.isQuotaExceeded() && client.uploads().isBegunInSteps(bucket, put))) {
      throw refusal;
    }
    return client.uploads().putInSteps(bucket, put);
  }
}

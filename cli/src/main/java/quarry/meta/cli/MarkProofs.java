package quarry.meta.cli;

import java.io.IOException;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.remote.StoreEndpoint;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Runs {@link StoreProof} on many buckets for one command, and updates each one that passes. A
 * bucket that fails keeps whatever mark it has.
 */
final class MarkProofs {
  /** A proof makes about twenty calls in turn, so many buckets must be proved at once. */
  private static final int AT_ONCE = 64;

  /** The index of the update, or else why the bucket failed. */
  private record Result(String bucket, long index, @Nullable String problem) {}

  private final QuarryClient client;
  private final Output output;
  private long proved;
  private long failed;

  MarkProofs(QuarryClient client, Output output) {
    this.client = client;
    this.output = output;
  }

  /** Returns how many buckets failed. It stops at a failure that is not one bucket's alone. */
  long apply(StoreEndpoint endpoint, List<String> buckets, BucketUpdate update, @Nullable Long ifId)
      throws IOException {
    try (S3Client store = endpoint.connect(AT_ONCE)) {
      buckets.stream()
          .gather(Gatherers.mapConcurrent(AT_ONCE, bucket -> prove(store, bucket, update, ifId)))
          .forEach(this::report);
      return failed;
    } catch (SdkClientException e) {
      throw new IOException(endpoint.url() + ": " + e.getMessage(), e);
    }
  }

  private Result prove(S3Client store, String bucket, BucketUpdate update, @Nullable Long ifId) {
    try {
      long id = ifId != null ? ifId : client.describeBucket(bucket).value().id();
      new StoreProof(client, store, bucket).run();
      // The id keeps the proof from passing to a later bucket of this name.
      BucketUpdate proof = id == 0 ? update.proved() : update.proved().ifId(id);
      return new Result(bucket, client.updateBucket(bucket, proof).index(), null);
    } catch (StoreProof.Failure e) {
      return new Result(bucket, 0, e.getMessage());
    } catch (QuarryException e) {
      if (List.of(ErrorCode.PRECONDITION_FAILED, ErrorCode.NO_SUCH_KEY, ErrorCode.NO_SUCH_BUCKET)
          .contains(e.code())) {
        return new Result(bucket, 0, e.getMessage());
      }
      throw e;
    }
  }

  private void report(Result result) {
    String problem = result.problem();
    if (problem != null) {
      failed++;
      output.printAside(
          "quarry-meta: " + result.bucket() + " is not proved: " + Texts.escape(problem),
          () -> Output.object().put("bucket", result.bucket()).put("problem", problem));
      return;
    }
    proved++;
    output.print(
        () -> "Proved " + result.bucket() + " at index " + result.index(),
        () -> Output.object().put("bucket", result.bucket()).put("index", result.index()));
    output.noteDone(
        "Proved " + proved + " of the buckets. It is safe to run the command again.",
        Output.object().put("updated", proved));
  }
}

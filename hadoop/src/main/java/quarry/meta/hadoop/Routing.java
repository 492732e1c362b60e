package quarry.meta.hadoop;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.s3a.S3AFileSystem;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.apache.hadoop.util.functional.FunctionRaisingIOE;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.client.ListQuery;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;

/**
 * Chooses between quarry-meta and S3A for each call on one bucket. The node checks the bucket's
 * mark in every read, so only a refusal is remembered here. Thread-safe.
 */
final class Routing implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(QuarryFileSystem.class);

  /** As long as the proxy remembers a refusal. */
  private static final Duration RECHECK_INTERVAL = Duration.ofSeconds(3);

  private final SharedClient client;
  private final Session session;
  private final String bucket;
  private final FileTree tree;
  private final AtomicBoolean refused = new AtomicBoolean();
  private final AtomicLong checkedNanos = new AtomicLong(System.nanoTime());

  Routing(Settings settings, S3AFileSystem fs) throws IOException {
    this.client = SharedClient.acquire(settings);
    this.session = client.newSession().requiringCompleteBuckets();
    this.bucket = fs.getBucket();
    this.tree =
        new FileTree(
            session, client.snapshots(), new Statuses(fs), new Retries(settings.retryFor()));
    logNative();
  }

  static void logPlainS3a(String bucket, String reason) {
    LOG.info("Bucket {} uses plain S3A: {}", bucket, reason);
  }

  <T> T route(Path path, FunctionRaisingIOE<FileTree, T> natively, CallableRaisingIOE<T> plainS3a)
      throws IOException {
    if (refused.get()) {
      recheckIfDue();
      return plainS3a.apply();
    }
    try {
      return natively.apply(tree);
    } catch (QuarryException e) {
      switch (e.code()) {
        case PRECONDITION_FAILED,
            NO_SUCH_BUCKET,
            INVALID_BUCKET_NAME,
            UPGRADE_REQUIRED,
            ACCESS_DENIED,
            WRONG_CLUSTER ->
            onRefused(e);
        case KEY_TOO_LONG -> {} // No object has this path. S3A says so in the store's own way.
        default -> {
          if (!e.isUnknownAuthority()) {
            throw Retries.failure(path, e);
          }
          onRefused(e);
        }
      }
      return plainS3a.apply();
    }
  }

  private void onRefused(QuarryException refusal) {
    if (!refused.getAndSet(true)) {
      logPlainS3a(bucket, String.valueOf(refusal.getMessage()));
    }
  }

  /** Does not wait, so a bucket that is on S3A does not depend on the cluster. */
  private void recheckIfDue() {
    long checked = checkedNanos.get();
    long now = System.nanoTime();
    if (now - checked >= RECHECK_INTERVAL.toNanos() && checkedNanos.compareAndSet(checked, now)) {
      session
          .async()
          .list(ListQuery.of(bucket).maxKeys(1))
          .thenRun(
              () -> {
                if (refused.getAndSet(false)) {
                  logNative();
                }
              });
    }
  }

  private void logNative() {
    LOG.info("Bucket {} uses quarry-meta while it is marked complete", bucket);
  }

  @Override
  public void close() {
    client.release();
  }
}

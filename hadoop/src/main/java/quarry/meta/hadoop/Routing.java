package quarry.meta.hadoop;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.s3a.S3AFileSystem;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.apache.hadoop.util.functional.FunctionRaisingIOE;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.client.ListQuery;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;

/**
 * Chooses between quarry-meta and S3A for each call on one bucket. The node checks the bucket's
 * mark in every read, so only a refusal is remembered here. quarry-meta answers only for an
 * endpoint that is named as Quarry's, or at which the same cluster has answered. Thread-safe.
 */
final class Routing implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(QuarryFileSystem.class);

  /** As long as the proxy remembers a refusal. */
  private static final Duration RECHECK_INTERVAL = Duration.ofSeconds(3);

  private static final Executor AFTER_INTERVAL =
      CompletableFuture.delayedExecutor(
          RECHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS, Workers.ENDPOINTS);

  /** Another store may log and bill each question, so an idle job asks it less often. */
  private static final Duration IDLE_RECHECK_OF_ENDPOINT = Duration.ofMinutes(1);

  private final SharedClient client;
  private final Session session;
  private final String bucket;
  private final Retries retries;
  private final FileTree tree;
  private final AtomicBoolean isRechecking = new AtomicBoolean();
  private final AtomicBoolean refused = new AtomicBoolean();
  private volatile long quietUntilNanos = System.nanoTime();
  private volatile boolean isClosed;
  private volatile @Nullable Endpoint unconfirmed;

  Routing(Settings settings, S3AFileSystem fs) throws IOException {
    this.unconfirmed = Settings.unconfirmedEndpoint(fs);
    this.client = SharedClient.acquire(settings);
    this.session = client.newSession().requiringCompleteBuckets();
    this.bucket = fs.getBucket();
    this.retries = new Retries(settings.retryFor());
    this.tree = new FileTree(session, client.snapshots(), new Statuses(fs), retries);
    logNative();
  }

  static void logPlainS3a(String bucket, String reason) {
    LOG.info("Bucket {} uses plain S3A: {}", bucket, reason);
  }

  <T> T route(Path path, FunctionRaisingIOE<FileTree, T> natively, CallableRaisingIOE<T> plainS3a)
      throws IOException {
    if (refused.get()) {
      quietUntilNanos = System.nanoTime();
      return plainS3a.apply();
    }
    try {
      if (isEndpointConfirmed()) {
        return natively.apply(tree);
      }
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
    }
    return plainS3a.apply();
  }

  /** Asks the endpoint if need be, and leaves the bucket to S3A unless it names this cluster. */
  private boolean isEndpointConfirmed() throws IOException {
    Endpoint endpoint = unconfirmed;
    if (endpoint == null) {
      return true;
    }
    Optional<String> named = retries.run(() -> ask(endpoint));
    if (named.isEmpty() || !named.get().equals(retries.run(client::clusterId))) {
      onUnconfirmed(endpoint);
      return false;
    }
    unconfirmed = null;
    return true;
  }

  private Optional<String> ask(Endpoint endpoint) throws IOException {
    try {
      return endpoint.askClusterId();
    } catch (Endpoint.NoAnswerException e) {
      // If the cluster refuses the bucket, S3A answers wherever the endpoint leads.
      session.list(firstKey());
      throw e;
    }
  }

  private void onUnconfirmed(Endpoint endpoint) {
    if (!refused.getAndSet(true)) {
      logPlainS3a(
          bucket,
          "%s does not name the cluster of the seeds. If it is Quarry's endpoint, name it in %s"
              .formatted(endpoint.url(), Settings.SEEDS_ENDPOINT));
    }
    quietUntilNanos = System.nanoTime() + IDLE_RECHECK_OF_ENDPOINT.toNanos();
    scheduleRecheck();
  }

  private void onRefused(QuarryException refusal) {
    if (!refused.getAndSet(true)) {
      logPlainS3a(bucket, String.valueOf(refusal.getMessage()));
    }
    scheduleRecheck();
  }

  /**
   * Invariant: while the bucket is refused, one check is scheduled or running. No call waits for
   * it, so a bucket that is on S3A does not depend on the cluster.
   */
  private void scheduleRecheck() {
    if (refused.get() && !isClosed && isRechecking.compareAndSet(false, true)) {
      var unused =
          CompletableFuture.supplyAsync(
                  () -> !isClosed && System.nanoTime() - quietUntilNanos >= 0, AFTER_INTERVAL)
              .thenCompose(isDue -> isDue ? recheck() : CompletableFuture.completedFuture(null))
              .whenComplete(
                  (done, failure) -> {
                    isRechecking.set(false);
                    scheduleRecheck();
                  });
    }
  }

  private CompletableFuture<Void> recheck() {
    return session
        .async()
        .list(firstKey())
        .thenRunAsync(this::resumeIfConfirmed, Workers.ENDPOINTS);
  }

  private void resumeIfConfirmed() {
    try {
      if (isEndpointConfirmed() && refused.getAndSet(false)) {
        logNative();
      }
    } catch (IOException e) {
      LOG.debug("Bucket {} stays on plain S3A until the next check", bucket, e);
    }
  }

  private ListQuery firstKey() {
    return ListQuery.of(bucket).maxKeys(1);
  }

  private void logNative() {
    LOG.info("Bucket {} uses quarry-meta while it is marked complete", bucket);
  }

  @Override
  public void close() {
    isClosed = true;
    client.release();
  }
}

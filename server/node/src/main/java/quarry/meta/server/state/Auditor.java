package quarry.meta.server.state;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.namespace.Audit;
import quarry.meta.namespace.store.StoreException;

/** Compares the stored records with the log's digest, again and again, using little of one core. */
public final class Auditor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Auditor.class);

  /** An audit rests this many times as long as it works. */
  private static final int REST_FACTOR = 19;

  /** A longer step has waited for the disk or the core, and so has rested already. */
  private static final long MAX_WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final CurrentNamespace state;
  private final Duration interval;
  private final int rowsPerStep;
  private final Consumer<Throwable> onFailure;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final AtomicLong auditedIndex = new AtomicLong();
  private final AtomicLong unfinished = new AtomicLong();

  public Auditor(
      CurrentNamespace state, Duration interval, int rowsPerStep, Consumer<Throwable> onFailure) {
    this.state = state;
    this.interval = interval;
    this.rowsPerStep = rowsPerStep;
    this.onFailure = onFailure;
    Thread.ofPlatform().name("audit").daemon().start(this::run);
  }

  /** The index of the last audit that matched; 0 if none has finished since the node started. */
  public long auditedIndex() {
    return auditedIndex.get();
  }

  /** How many audits have ended without a verdict. */
  public long unfinished() {
    return unfinished.get();
  }

  private void run() {
    try {
      // A random first pause keeps the nodes of a cluster from all auditing at once.
      long pauseNanos = ThreadLocalRandom.current().nextLong(interval.toNanos());
      for (; rest(pauseNanos); pauseNanos = interval.toNanos()) {
        audit();
      }
    } catch (InterruptedException | RuntimeException e) {
      onFailure.accept(e);
    }
  }

  private void audit() throws InterruptedException {
    try (Audit audit = state.namespace().startAudit()) {
      Audit.Verdict verdict;
      long restNanos;
      do {
        long start = System.nanoTime();
        verdict = audit.step(rowsPerStep);
        restNanos = Math.min(System.nanoTime() - start, MAX_WORK_NANOS) * REST_FACTOR;
      } while (verdict == Audit.Verdict.RUNNING && rest(restNanos));
      if (verdict == Audit.Verdict.DIFFERS) {
        throw new StoreException(
            "the records at index " + audit.index() + " differ from the log's digest", true, null);
      }
      if (verdict == Audit.Verdict.UNCHECKED) {
        unfinished.incrementAndGet();
        LOG.warn(
            "The audit ended without a verdict at index {}, after {} rows. Its store was replaced,"
                + " or it lost the pin that it needs below format level 4",
            audit.index(),
            audit.rowsRead());
      }
      if (verdict == Audit.Verdict.MATCHES) {
        auditedIndex.set(audit.index());
        LOG.debug("{} rows at index {} match the log's digest", audit.rowsRead(), audit.index());
      }
    }
  }

  /** Returns false once closed. */
  private boolean rest(long nanos) throws InterruptedException {
    return !closed.await(nanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    closed.countDown();
  }
}

package quarry.meta.namespace;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.upgrade.OldDataSurveys;
import quarry.meta.namespace.write.Epoch;
import quarry.meta.namespace.write.PendingWrite;
import quarry.meta.namespace.write.PipelineHost;
import quarry.meta.namespace.write.VersionGaps;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.namespace.write.WriteReplies;
import quarry.meta.namespace.write.op.WriteOps;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Decides writes on the leader and proposes their effects. Refusals are logged too, and nobody is
 * answered before the commit, so every answer is linearizable.
 *
 * <p>One thread calls every method, and calls {@link #poll} after each batch of inputs. Callbacks
 * run on that thread, and must not call back in.
 */
public final class WritePipeline {
  private final Namespace namespace;
  private final PipelineHost host;
  private final WriteLimits limits;
  private final VersionGaps gaps;
  private @Nullable Epoch epoch;

  public WritePipeline(Namespace namespace, PipelineHost host, WriteLimits limits) {
    this.namespace = namespace;
    this.host = host;
    this.limits = limits;
    this.gaps = new VersionGaps(namespace.firstVersion());
  }

  /**
   * Starts to decide. Every earlier payload that will ever commit must have been applied, which is
   * so once a new leader has applied its own first entry.
   */
  public void lead(long epochNumber) {
    stepDown();
    epoch =
        new Epoch(
            epochNumber,
            namespace.state(),
            host,
            limits,
            namespace.random(),
            gaps,
            (start, submit) -> new OldDataSurveys(namespace.state(), start, host, submit));
  }

  /** Answers every waiting write with OUTCOME_UNKNOWN if it was proposed, and else NOT_LEADER. */
  public void stepDown() {
    Epoch ended = epoch;
    epoch = null;
    if (ended != null) {
      ended.end();
    }
  }

  /**
   * Starts a validated write.
   *
   * @param done called exactly once; a NOT_LEADER reply has no body
   */
  public void submit(Request request, Consumer<Reply> done) {
    submit(WriteOps.prepare(request, done));
  }

  /** The same, for a write that another thread has prepared. */
  public void submit(PendingWrite attempt) {
    if (epoch == null) {
      attempt.done().accept(WriteReplies.NOT_LEADER);
    } else {
      epoch.submit(attempt);
    }
  }

  /**
   * Has the next poll log the time, unless the log has an entry in this second. Returns the
   * milliseconds after which to call it again.
   */
  public long tick() {
    return epoch == null ? 0 : epoch.tick();
  }

  /** See {@link Epoch#backlog}. */
  public long backlog() {
    return epoch == null ? 0 : epoch.backlog();
  }

  /** Whether any write waits for its rows or its turn. */
  public boolean hasUndecided() {
    return epoch != null && epoch.hasUndecided();
  }

  /** As {@link #poll}, but leaves an entry open until it is full. A poll must follow soon. */
  public void decideReady() {
    if (epoch != null) {
      epoch.decideReady();
    }
  }

  /** Starts reads, decides what has been read, and proposes. It needs no timer. */
  public void poll() {
    if (epoch != null) {
      epoch.poll();
    }
  }
}

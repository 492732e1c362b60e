package quarry.meta.namespace.write;

import java.util.function.LongConsumer;
import quarry.meta.namespace.codec.Payload;

/** What the write pipeline needs from the node. Called on the pipeline's thread unless stated. */
public interface PipelineHost {
  /** Runs a task that may wait for the disk. The pipeline bounds their number; none is refused. */
  void runRead(Runnable task);

  /** Runs a task on the pipeline's thread, and polls the pipeline afterwards. From any thread. */
  void runOnPipeline(Runnable task);

  /**
   * Encodes a payload, on any thread, and appends it to the log, unless the node has stopped
   * leading since {@code epoch} began. Each payload builds on the one before, so after one is
   * dropped the epoch's later ones must be dropped too.
   *
   * @param onCommitted takes the entry's index; called later, in order, on the pipeline's thread
   */
  void propose(long epoch, Payload payload, LongConsumer onCommitted);

  /** The cluster's format level, as of the last entry applied. */
  int formatLevel();

  /** Stamps records. Nothing else depends on it. */
  long wallMillis();

  /** Monotonic. Times how long sessions are idle. */
  long nanoTime();
}

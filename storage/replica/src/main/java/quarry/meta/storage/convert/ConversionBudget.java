package quarry.meta.storage.convert;

import quarry.meta.listenerstore.run.StoreLimits;

/**
 * What one conversion may take of a node. Its threads and the sizes of their runs both follow from
 * this, so together they stay within {@code heapBytes} whatever the keys and the cores.
 */
public record ConversionBudget(long heapBytes, int cores) {
  /** A voter goes on with all its other work meanwhile. */
  private static final int HEAP_DIVISOR = 6;

  /** Each holds a table of every level open. */
  private static final int MAX_THREADS = 8;

  /** Enough for a run of the usual size, with ordinary keys. */
  private static final long THREAD_BYTES = (200 << 20) / HEAP_DIVISOR;

  public static ConversionBudget ofThisProcess() {
    Runtime process = Runtime.getRuntime();
    return new ConversionBudget(process.maxMemory() / HEAP_DIVISOR, process.availableProcessors());
  }

  public int threads() {
    return Math.clamp(heapBytes / THREAD_BYTES, 1, Math.min(cores, MAX_THREADS));
  }

  /**
   * Shortens runs to what one thread may hold. Its hashes take up to twice {@code bufferBytes}
   * while their arrays double. Its index has a key for each page, and so under a third of the run.
   */
  StoreLimits fit(StoreLimits wanted) {
    long threadBytes = heapBytes / threads();
    return new StoreLimits(
        Math.min(wanted.bufferBytes(), threadBytes / 3),
        Math.min(wanted.runBytes(), threadBytes),
        wanted.pageRows(),
        wanted.deadRows(),
        wanted.spareBytes());
  }
}

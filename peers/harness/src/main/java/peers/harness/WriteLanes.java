package peers.harness;

/**
 * Spreads one thread's writes over a system's connections, in runs, so that a single thread of its
 * client is not the limit.
 */
public final class WriteLanes {
  public static final int COUNT = Integer.parseInt(Cluster.env("WRITE_CONNECTIONS", "2"));

  private static final int WRITES_PER_TURN = 256;

  private long writes;

  /** Returns the connection for the next write. */
  public int next() {
    return (int) (writes++ / WRITES_PER_TURN % COUNT);
  }
}

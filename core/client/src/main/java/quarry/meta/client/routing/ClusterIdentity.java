package quarry.meta.client.routing;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The one cluster that a client talks to: the one it was given, or else the first it meets. An
 * address that another cluster takes over later is treated as dead, since indexes and sessions mean
 * nothing there. Thread-safe.
 */
public final class ClusterIdentity {
  private final AtomicReference<String> id;
  private final AtomicLong historyId = new AtomicLong();

  public ClusterIdentity() {
    this("");
  }

  /** An empty id stands for the first cluster that is met. */
  public ClusterIdentity(String id) {
    this.id = new AtomicReference<>(id);
  }

  /** Returns the id, which is empty until one is given or a node has been reached. */
  @SuppressWarnings("NullAway") // Never set to null.
  public String id() {
    return id.get();
  }

  /** The first history that a reply has named, or 0. Nodes refuse it once they hold another. */
  public long historyId() {
    return historyId.get();
  }

  public void learnHistory(long named) {
    historyId.compareAndSet(0, named);
  }

  boolean admit(String clusterId) {
    return clusterId.equals(id.updateAndGet(known -> known.isEmpty() ? clusterId : known));
  }
}

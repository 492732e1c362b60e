package quarry.meta.client.routing;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Seeds;

/**
 * The one cluster that a client talks to: the one it was given, or else the first it meets that its
 * calls do not rule out. An address that another cluster takes over later is treated as dead, since
 * indexes and sessions mean nothing there. If its seeds name a history, so is every node of another
 * history, and nothing is guessed. Thread-safe.
 */
public final class ClusterIdentity {
  private final AtomicReference<String> id;
  private final AtomicLong historyId = new AtomicLong();

  private final boolean certified;

  /** Where the cluster's nodes were when any of the client's threads last heard. Only hints. */
  record Nodes(List<String> voters, List<String> listeners) {}

  volatile Nodes lastHeard = new Nodes(List.of(), List.of());

  /** While there is no id: the cluster that every call has named, else empty; null before any. */
  private volatile @Nullable String sought;

  /** Whether there is more to go by than a first greeting. See {@link SeedComparison}. */
  private volatile boolean isConfirmed;

  private volatile boolean hasComparedHistories;
  private volatile boolean isHistoryNamed;

  /** For a network that has only one cluster when the client starts. */
  public ClusterIdentity() {
    this("", false);
    hasComparedHistories = true;
    isConfirmed = true;
  }

  /**
   * An empty id stands for the first cluster that is met.
   *
   * @param certified whether TLS already keeps other clusters' nodes away
   */
  public ClusterIdentity(String id, boolean certified) {
    this.id = new AtomicReference<>(id);
    this.certified = certified;
    this.isConfirmed = certified || !id.isEmpty();
  }

  /** Returns the id, which is empty until one is given or a node has been reached. */
  @SuppressWarnings("NullAway") // Never set to null.
  public String id() {
    return id.get();
  }

  /**
   * The history that it was given, or else the first that a reply has named, or 0. Nodes refuse it
   * once they hold another.
   */
  public long historyId() {
    return historyId.get();
  }

  public void learnHistory(long named) {
    historyId.compareAndSet(0, named);
  }

  /** Keeps the client to a history. Throws {@link IllegalStateException} if it has another. */
  public void nameHistory(long named) {
    learnHistory(named);
    if (historyId() != named) {
      throw new IllegalStateException(
          "This client already keeps to history " + Seeds.formatHistory(historyId()));
    }
    isHistoryNamed = true;
    confirm();
  }

  /**
   * A consumer that resumes from a cursor must not be bound to another cluster at one of its seeds.
   * Nor to the cursor's, which may be gone, so a call that names none takes any again.
   */
  void onCall(Call call) {
    if (!certified && id().isEmpty()) {
      String named = call.node == null ? call.request.getClusterId() : "";
      synchronized (this) {
        sought = sought == null || named.equals(sought) ? named : "";
      }
    }
  }

  boolean isConfirmed() {
    return isConfirmed;
  }

  void confirm() {
    isConfirmed = true;
  }

  /** Whether the first reply would tie the client to a history that other seeds may not have. */
  boolean isHistoryInDoubt() {
    return !hasComparedHistories && historyId() == 0;
  }

  void onHistoriesCompared() {
    hasComparedHistories = true;
  }

  /** The cluster whose nodes are admitted, or empty for any. */
  private String wanted() {
    return id().isEmpty() ? Objects.requireNonNullElse(sought, "") : id();
  }

  /** What follows the word "cluster" in a message, for the one that is wanted. */
  String describeWanted() {
    return describe(wanted(), historyId());
  }

  /** The same for the one that has greeted. */
  String describe(String clusterId, long history) {
    return isHistoryNamed && history != 0
        ? (clusterId + " with history " + Seeds.formatHistory(history)).strip()
        : clusterId;
  }

  /** Whether an empty node's greeting shows neither that it is of this cluster nor of another. */
  boolean cannotJudge(long history) {
    return isHistoryNamed && history == 0 && !certified && wanted().isEmpty();
  }

  /** Judges a node's greeting, and fixes the cluster's id by the first that passes. */
  boolean admit(String clusterId, long history) {
    if (isHistoryNamed && history != 0 && history != historyId()) {
      return false;
    }
    String wanted = wanted();
    if (clusterId.equals(sought) && clusterId.equals(wanted)) {
      confirm();
    }
    return (wanted.isEmpty() || wanted.equals(clusterId))
        && clusterId.equals(id.updateAndGet(known -> known.isEmpty() ? clusterId : known));
  }
}

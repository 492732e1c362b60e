package quarry.meta.consensus.catchup;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.function.Supplier;
import quarry.meta.consensus.wire.NodeInfo;

/**
 * Decides when a one-core listener leaves new checkpoints to the voters. It would fall behind as it
 * sent one, and so would the whole chain that it fed.
 */
public final class Sparing {
  /** A crowd asks for checkpoints this long before the directory shows it. */
  static final long CROWD_SHOWS_NANOS = SECONDS.toNanos(3);

  /** With no check answered for this long, nobody else may be left to send. Starving takes less. */
  public static final long VOTERS_GONE_NANOS = SECONDS.toNanos(15);

  /** Voters that answer checks may still be unable to send. */
  private static final long LONGEST_CROWD_NANOS = MINUTES.toNanos(10);

  private static final long LOOK_NANOS = SECONDS.toNanos(1) / 2;

  /** Fewer listeners than this form no chains worth the name. */
  private static final int LEAST_CROWD = 8;

  private final Supplier<List<NodeInfo>> directory;
  private long nextLookNanos;
  private long uncrowdedNanos;
  private boolean isCrowded;

  public Sparing(Supplier<List<NodeInfo>> directory, long now) {
    this.directory = directory;
    this.nextLookNanos = now;
    this.uncrowdedNanos = now;
  }

  /** Whether more listeners need a checkpoint than have a store, and have not for too long. */
  public boolean isCrowded(long now) {
    if (now >= nextLookNanos) {
      nextLookNanos = now + LOOK_NANOS;
      List<NodeInfo> listeners =
          directory.get().stream().filter(n -> n.getRole() == NodeInfo.Role.LISTENER).toList();
      long filling = listeners.stream().filter(NodeInfo::getCatchingUp).count();
      isCrowded = filling >= LEAST_CROWD && 2 * filling > listeners.size();
      uncrowdedNanos = isCrowded ? uncrowdedNanos : now;
    }
    return isCrowded && now - uncrowdedNanos < LONGEST_CROWD_NANOS;
  }
}

package quarry.meta.launcher;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.Consumer;
import quarry.meta.protocol.wire.CatchUpStatus;
import quarry.meta.protocol.wire.NodeStatus;

/**
 * A wait that lasts for as long as there is progress, and shows it. A node of two billion keys can
 * take an hour to get ready, and one that is stuck should not take that long to say so.
 */
public final class Patience {
  /** Long enough to replay a whole log on a busy machine, which shows no progress. */
  public static final Duration LIMIT = Duration.ofMinutes(5);

  private static final Duration SHOW_GAP = Duration.ofSeconds(5);

  private final String name;
  private final InstantSource clock;
  private final Consumer<String> show;
  private Instant advancedAt;
  private Instant shownAt;
  private String step = "";
  private long leastBehind = Long.MAX_VALUE;

  public Patience(String name, InstantSource clock, Consumer<String> show) {
    this.name = name;
    this.clock = clock;
    this.show = show;
    this.advancedAt = clock.instant();
    this.shownAt = advancedAt;
  }

  /**
   * Takes a node's status. Applying counts as progress only if it gains on the cluster.
   *
   * @param commitIndex the cluster's, as far as it is known
   */
  public void onStatus(NodeStatus status, long commitIndex) {
    CatchUpStatus copy = status.getCatchUp();
    long behind = Math.max(commitIndex, status.getCommitIndex()) - status.getAppliedIndex();
    if (status.hasCatchUp()) {
      leastBehind = Long.MAX_VALUE;
      onStep(
          "has copied %,d of %,d MiB"
              .formatted(copy.getCopiedBytes() >> 20, copy.getTotalBytes() >> 20));
    } else if (behind > 0 && behind < leastBehind) {
      leastBehind = behind;
      onStep("has %,d entries to apply".formatted(behind));
    }
  }

  /** Takes a description of how far the work is. One that differs from the last is progress. */
  public void onStep(String reached) {
    if (reached.equals(step)) {
      return;
    }
    step = reached;
    advancedAt = clock.instant();
    if (advancedAt.isAfter(shownAt.plus(SHOW_GAP))) {
      shownAt = advancedAt;
      show.accept(name + " " + reached);
    }
  }

  public boolean hasRunOut() {
    return clock.instant().isAfter(advancedAt.plus(LIMIT));
  }
}

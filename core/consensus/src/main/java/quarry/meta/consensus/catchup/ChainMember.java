package quarry.meta.consensus.catchup;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.function.Supplier;
import quarry.meta.consensus.wire.NodeInfo;

/**
 * A listener's membership of one of the {@link Chains}. It holds the listener's ticket, and sees to
 * it that a slow member does not hold up those behind it.
 */
final class ChainMember {
  /** A copy is slow if it gets under half of the usual rate in two such periods in a row. */
  private static final long PERIOD_NANOS = SECONDS.toNanos(2);

  /** A copy that will end so soon gains nothing by a move. */
  private static final long NEARLY_DONE_SECONDS = 5;

  /** If so many sources in a row seem slow, the cause is here. */
  private static final int MAX_BLAMED = 3;

  private final CheckpointSource onward;
  private final Supplier<List<NodeInfo>> directory;
  private final Runnable onChange;

  private long ticket;
  private boolean hasGivenWay;
  private int blamed;
  private boolean wasSlow;
  private long periodStartNanos;
  private long periodStartBytes;

  ChainMember(CheckpointSource onward, Supplier<List<NodeInfo>> directory, Runnable onChange) {
    this.onward = onward;
    this.directory = directory;
    this.onChange = onChange;
  }

  /** 0 while the listener is in no chain. */
  long ticket() {
    return ticket;
  }

  /** Draws a ticket, unless the listener has one, or the directory has yet to come. */
  void join() {
    if (ticket == 0) {
      List<NodeInfo> nodes = directory.get();
      if (nodes.stream().anyMatch(node -> node.getRole() != NodeInfo.Role.LISTENER)) {
        setTicket(Chains.lastTicket(nodes));
      }
    }
  }

  /** Sends the next member on to the one ahead. The next {@link #join} is at the chain's end. */
  void leave() {
    if (ticket != 0) {
      onward.dismissFollowers();
      setTicket(0);
    }
  }

  /** The download is complete, and the next member may go on copying it. */
  void finish() {
    setTicket(0);
  }

  /** The next member has found this one slow. Returns whether to leave the present source. */
  boolean giveWay() {
    if (hasGivenWay || ticket == 0) {
      return false;
    }
    hasGivenWay = true;
    leave();
    return true;
  }

  /** A source begins to send. */
  void startTiming(Download download, long now) {
    periodStartNanos = now;
    periodStartBytes = download.writtenBytes();
    wasSlow = false;
  }

  /** Who is to blame for a slow copy, as far as that is a reason to leave the source. */
  enum Blame {
    NOBODY,
    SOURCE,
    /** This listener, which has given way, or a member further ahead. */
    OTHER
  }

  /**
   * Judges once in each period.
   *
   * @param keepsCheckpoint whether the listener would not take another, as {@link Stake} decides
   */
  Blame judge(Download download, boolean isSourceAhead, boolean keepsCheckpoint, long now) {
    if (now - periodStartNanos < PERIOD_NANOS) {
      return Blame.NOBODY;
    }
    List<NodeInfo> nodes = directory.get();
    long gained = download.writtenBytes() - periodStartBytes;
    double rate = 1e9 * gained / (now - periodStartNanos);
    long usual = Chains.usualBytesPerSecond(nodes);
    boolean wasSlowBefore = wasSlow;
    startTiming(download, now);
    wasSlow = 2 * rate < usual;
    blamed = wasSlow ? blamed : 0;
    if (!wasSlow || !wasSlowBefore || download.missingBytes() < rate * NEARLY_DONE_SECONDS) {
      return Blame.NOBODY;
    }
    boolean isLinkSlow = download.bytesWaitingAtSource() > gained;
    if (download.isWaitingForDisk() || (isLinkSlow && blamed > 0)) {
      if (onward.hasFollower() && giveWay()) {
        return Blame.OTHER;
      }
      if (download.isWaitingForDisk() || blamed >= MAX_BLAMED) {
        return Blame.NOBODY;
      }
    }
    if (nodes.stream().anyMatch(node -> offersWhole(node, download))) {
      blamed += isLinkSlow ? 1 : 0;
      return Blame.OTHER;
    }
    boolean gains =
        isSourceAhead
            ? !hasGivenWay
            : Stake.isOutrun(download, rate, usual) && (download.isFromRelay() || !keepsCheckpoint);
    // A source that sends nothing may be restarting, and is waited for by other rules.
    if (!isLinkSlow || gained == 0 || !gains) {
      return Blame.NOBODY;
    }
    blamed++;
    return Blame.SOURCE;
  }

  private static boolean offersWhole(NodeInfo node, Download download) {
    return node.getCopy().getCheckpointId() == download.manifest().getId()
        && !node.getId().equals(download.sourceId())
        && !node.getCatchingUp()
        && SourcePicker.isOffering(node);
  }

  private void setTicket(long next) {
    ticket = next;
    onward.setTicket(next);
    onChange.run();
  }
}

package quarry.meta.consensus.replica;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.Host;
import quarry.meta.consensus.LocalProgress;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaSettings;
import quarry.meta.consensus.check.CheckRoute;
import quarry.meta.consensus.check.ReadChecks;
import quarry.meta.consensus.relay.RelayTree;
import quarry.meta.consensus.voters.KnownVoters;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.FeedRefusal;
import quarry.meta.consensus.wire.History;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.consensus.wire.StateMetadata;

/**
 * A replica that never votes or leads. It is fed through the relay tree, and its log holds only
 * committed entries. No voter ever waits for it.
 */
public final class ListenerReplica extends AbstractReplica {
  /** The host still has waits to end after each poll. */
  private static final long IDLE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Host host;
  private final Applier applier;
  private final ReplicaParts parts;
  private final LastCopyGuard guard;

  /** Kept while there is no parent, so that a top listener's checks go on as it finds the next. */
  private CheckRoute route = CheckRoute.PARENT;

  /** The history of the last node that told it where to restart its log. */
  private @Nullable History restartHistory;

  private @Nullable LongConsumer onFirstHistory;
  private @Nullable String historyDoubt;

  /** Starts from whatever the log and the state machine hold, which may be nothing. */
  public ListenerReplica(ReplicaSettings settings, Host host) {
    this.host = host;
    this.applier = new Applier(settings, host);
    KnownVoters voters = storedVoters(applier.held(), host.log());
    this.parts =
        new ReplicaParts(settings, host, applier, voters, new ListenerProgress(), () -> null);
    this.guard = new LastCopyGuard(host, applier, parts.checks());
  }

  /**
   * If this listener is empty and names no history, it tells {@code check} the first that it meets,
   * and then takes and asks for nothing until {@link #keepTo}.
   */
  public void checkFirstHistory(LongConsumer check) {
    onFirstHistory = check;
  }

  public void keepTo(long historyId) {
    parts.fence().keepTo(historyId);
    onFirstHistory = null;
    historyDoubt = null;
  }

  /** Says why it goes on waiting for {@link #keepTo}. */
  public void doubtHistory(String why) {
    historyDoubt = why;
  }

  /** Whether the sender of a message holds another history than this listener keeps to. */
  public boolean isOfOtherHistory(PeerMessage message) {
    return parts.fence().namesOther(message);
  }

  /** Whether it would drop a message for its history, or for a doubt of that. */
  public boolean ignores(PeerMessage message) {
    return historyDoubt != null
        || isOfOtherHistory(message)
        || (onFirstHistory != null && parts.fence().offeredBy(message) != 0);
  }

  /** Null unless it waits for {@link #keepTo}. */
  public @Nullable String historyDoubt() {
    return historyDoubt;
  }

  @Override
  public void onMessage(Peer from, boolean fromVoter, PeerMessage message) {
    if (onFirstHistory != null && historyDoubt == null) {
      long offered = parts.fence().offeredBy(message);
      if (offered != 0) {
        historyDoubt = "It is asking its seeds which history they hold.";
        onFirstHistory.accept(offered);
      }
    }
    if (historyDoubt == null
        && !parts.checks().isDiverged()
        && parts.fence().admits(from, fromVoter, message)
        && parts.growth().admits(from, fromVoter, message)) {
      PeerMessage screened = guard.screen(fromVoter, message);
      if (screened != null) {
        if (screened.getRelay().getRefusal().getReason() == FeedRefusal.Reason.BEHIND) {
          restartHistory = screened.hasHistory() ? screened.getHistory() : null;
        }
        parts.onMessage(from, fromVoter, screened);
      }
    }
  }

  @Override
  public void onDisconnected(Peer peer) {
    parts.tree().onDisconnected(peer);
  }

  @Override
  public long poll() {
    RelayTree tree = parts.tree();
    ReadChecks checks = parts.checks();
    guard.poll();
    if (historyDoubt != null) {
      return host.clock().nanos() + IDLE_POLL_NANOS;
    }
    if (checks.isDiverged()) {
      // It neither feeds its history to others nor gives up its data, which may be the last copy.
      return host.clock().nanos() + IDLE_POLL_NANOS;
    }
    if (tree.parent() != null) {
      checks.setTick(tree.tickNanos());
      route = tree.checkRoute(checks.isTicking());
      checks.keepApart(tree.checkGapNanos(route));
    }
    checks.route(tree.parent(), route);
    checks.send(host.clock().nanos());
    tree.learnCommitted(checks.newestAnswer());
    return parts.poll();
  }

  /** Whether it takes no more entries until its disk has stored those that it holds. */
  public boolean waitsForDisk() {
    return host.log().isBackedUp();
  }

  @Override
  ReplicaParts parts() {
    return parts;
  }

  /**
   * Whom to ask besides the seeds, which may all be down or replaced. After a crash the store may
   * be far behind the log. The newer of the two counts, until a node tells of newer voters.
   */
  private static KnownVoters storedVoters(StateMetadata held, Log log) {
    KnownVoters voters = new KnownVoters();
    voters.learn(0, "", held.getMembership(), held.getPosition().getTerm());
    List<Entry> memberships = log.membershipEntries();
    if (!memberships.isEmpty()) {
      Entry newest = memberships.getLast();
      voters.learn(0, "", HashChain.membershipOf(newest), newest.getTerm());
    }
    return voters;
  }

  private final class ListenerProgress implements LocalProgress {
    @Override
    public NodeInfo.Role role() {
      return NodeInfo.Role.LISTENER;
    }

    @Override
    public long commitIndex() {
      return host.log().last().getIndex();
    }

    @Override
    public long appliedIndex() {
      return applier.applied().getPosition().getIndex();
    }

    @Override
    public @Nullable History committedHistory() {
      List<Entry> memberships = host.log().membershipEntries();
      if (memberships.isEmpty() || memberships.getLast().getIndex() <= appliedIndex()) {
        return isInFirstCopy() ? historyOfSpool() : null;
      }
      Membership newest = HashChain.membershipOf(memberships.getLast());
      return newest.hasHistory() ? newest.getHistory() : null;
    }

    private boolean isInFirstCopy() {
      return applier.held().getPosition().getIndex() == 0 && host.log().base().getIndex() > 0;
    }

    /** A spool is told its membership with its first entries, and keeps it across restarts. */
    private @Nullable History historyOfSpool() {
      Membership inForce = host.log().membershipAt(host.log().last().getIndex());
      return inForce != null && inForce.hasHistory() ? inForce.getHistory() : restartHistory;
    }

    @Override
    public boolean isLeftBehind() {
      return guard.isInDoubt();
    }

    @Override
    public boolean needsCheckpoint() {
      return applier.needsCheckpoint();
    }
  }
}

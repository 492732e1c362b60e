package quarry.meta.consensus.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.FeedRefusal;
import quarry.meta.consensus.wire.Follow;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.RelayMessage;

/**
 * Asks candidates one after another, in rounds, until one accepts. A candidate that is slow to
 * answer does not hold up the next, and its answer still counts when it comes.
 */
final class ParentSearch {
  private static final long TRY_NANOS = MILLISECONDS.toNanos(100);

  /** The pause after a round that failed grows by this much each time, up to the maximum. */
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(50);

  private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(400);

  /** Until a node that does not answer has dropped out of the directory. */
  private static final long AVOID_NANOS = SECONDS.toNanos(1);

  private static final int MAX_TRIALS = 32;
  private static final int MAX_HINTS = 64;

  /** The rounds that must fail before a node without a parent, or with a useless one, despairs. */
  private static final int ORPHAN_ROUNDS = 2;

  private static final int UNFED_ROUNDS = 6;

  private final TreeNode node;
  private final Supplier<List<NodeInfo>> directory;
  private final Predicate<NodeInfo> suits;
  private final Consumer<Position> restartLog;

  /** The candidates that have not answered, by subscription. */
  private final LinkedHashMap<Long, Peer> trials = new LinkedHashMap<>();

  /** From refusals, and so fresher than the directory. */
  private final LinkedHashMap<String, NodeInfo> hints = new LinkedHashMap<>();

  /** By address, since a seed may give the old address of a voter that has moved. */
  private final Map<String, Long> avoidedUntilNanos = new HashMap<>();

  private @Nullable ParentCandidates round;
  private @Nullable Peer awaited;
  private long nextTryNanos;
  private int failedRounds;
  private @Nullable Position restartPoint;

  /**
   * Makes a search that is not running.
   *
   * @param restartLog is given a committed position when no candidate can continue this log
   */
  ParentSearch(
      TreeNode node,
      Supplier<List<NodeInfo>> directory,
      Predicate<NodeInfo> suits,
      Consumer<Position> restartLog) {
    this.suits = suits;
    this.node = node;
    this.directory = directory;
    this.restartLog = restartLog;
    this.nextTryNanos = node.now();
  }

  int failedRounds() {
    return failedRounds;
  }

  /** Forgets all but the nodes to avoid, so that the next search starts at once. */
  void stop() {
    trials.clear();
    hints.clear();
    round = null;
    awaited = null;
    restartPoint = null;
    failedRounds = 0;
    nextTryNanos = node.now();
  }

  void avoid(Peer peer) {
    avoidedUntilNanos.put(peer.address(), node.now() + AVOID_NANOS);
  }

  boolean isTrial(long subscription) {
    return trials.containsKey(subscription);
  }

  void onRefusal(long subscription, FeedRefusal refusal) {
    Peer refuser = trials.remove(subscription);
    if (refuser != null && refuser.equals(awaited)) {
      awaited = null;
      nextTryNanos = node.now();
    }
    for (NodeInfo hint : refusal.getNodesList()) {
      hints.putLast(hint.getId(), hint);
      if (hints.size() > MAX_HINTS) {
        hints.pollFirstEntry();
      }
    }
    if (round != null) {
      round.learn(refusal.getNodesList());
    }
    // Only a voter can have logged an entry that was never committed.
    if (refusal.getReason() == FeedRefusal.Reason.BEHIND
        || (refusal.getReason() == FeedRefusal.Reason.DIVERGED && node.progress().isVoter())) {
      restartPoint = refusal.getRestartAt();
    }
  }

  void onDisconnected(Peer peer) {
    if (awaited != null && awaited.address().equals(peer.address())) {
      nextTryNanos = node.now();
    }
  }

  /**
   * Asks the next candidate if it is time to, and returns when to poll again.
   *
   * @param unfed whether the parent, if any, is failing this node, which in time justifies
   *     burdening the leader or copying a checkpoint
   */
  long poll(long now, Supplier<Follow.Builder> demand, @Nullable ParentLink parent, boolean unfed) {
    if (now < nextTryNanos) {
      return nextTryNanos;
    }
    if (awaited != null) {
      avoid(awaited);
      awaited = null;
    }
    boolean nothingToLose = node.log().last().getIndex() == 0;
    boolean desperate = unfed && failedRounds >= (parent == null ? ORPHAN_ROUNDS : UNFED_ROUNDS);
    if (parent == null && nothingToLose) {
      restartLog();
    }
    Follow follow = demand.get().setSentNanos(now).setLastResort(desperate).build();
    if (round == null) {
      round = startRound(follow, parent, now);
    }
    Peer candidate = round.next();
    if (candidate == null) {
      endRound(now);
      // Logs differ in length. Only a round of last resort has asked every voter, the leader too.
      if (desperate) {
        restartLog();
      }
    } else {
      ask(candidate, follow, now);
    }
    return nextTryNanos;
  }

  private ParentCandidates startRound(Follow follow, @Nullable ParentLink parent, long now) {
    avoidedUntilNanos.values().removeIf(until -> now >= until);
    ParentCandidates candidates =
        new ParentCandidates(node, follow, avoidedUntilNanos::containsKey, suits, parent);
    candidates.learn(directory.get());
    candidates.learn(hints.values());
    hints.clear();
    return candidates;
  }

  private void ask(Peer candidate, Follow follow, long now) {
    long subscription = node.host().random().nextLong();
    trials.put(subscription, candidate);
    if (trials.size() > MAX_TRIALS) {
      trials.pollFirstEntry();
    }
    awaited = candidate;
    nextTryNanos = now + TRY_NANOS + node.slackNanos() / 2;
    node.send(candidate, subscription, RelayMessage.newBuilder().setFollow(follow));
  }

  private void endRound(long now) {
    round = null;
    failedRounds++;
    long pause = Math.min(MAX_PAUSE_NANOS, failedRounds * PAUSE_NANOS);
    nextTryNanos = now + node.host().random().nextLong(pause / 2, pause);
  }

  private void restartLog() {
    Position point = restartPoint;
    if (point != null) {
      restartPoint = null;
      round = null;
      trials.clear();
      restartLog.accept(point);
    }
  }
}

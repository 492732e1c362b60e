package quarry.meta.consensus.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.Host;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaSettings;
import quarry.meta.consensus.Transport.Lane;
import quarry.meta.consensus.history.Lineage;
import quarry.meta.consensus.voters.KnownVoters;
import quarry.meta.consensus.wire.CheckMessage;
import quarry.meta.consensus.wire.CheckRequest;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;

/**
 * A replica's checks, from start to confirmation. A check is <em>answered</em> when the entry that
 * its reads must see is known, and <em>confirmed</em> when that entry is applied. Children are
 * given answers, so they never wait for this node to apply. Used on the core thread.
 */
public final class ReadChecks {
  private static final Logger LOG = LoggerFactory.getLogger(ReadChecks.class);

  /** Keeps an idle node's staleness at a small part of the default lag limit, even at depth. */
  private static final long MAX_IDLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Several busy round trips, so that load alone does not send every listener to the voters. */
  private static final long LATE_PARENT_NANOS = MILLISECONDS.toNanos(40);

  /** Bounds each of the two queues. A check that is dropped is covered by the next. */
  private static final int MAX_QUEUED = 256;

  private record Answered(CheckStart start, Position commit, long nanos) {}

  private final Peer self;
  private final Host host;
  private final long run;
  private final long lateAfterNanos;

  /** Of the rows that were found half converted. They were applied before any check started. */
  private final long convertedIndex;

  private final ReadGate gate;
  private final CheckPacer pacer;
  private final CheckTimer timer;
  private final QuorumGatherer gatherer;
  private final ProbeResponder responder;
  private final MergedChecks children = new MergedChecks();
  private final Deque<CheckStart> unanswered = new ArrayDeque<>();
  private final Deque<Answered> unconfirmed = new ArrayDeque<>();
  private final @Nullable Rejoining rejoining;
  private @Nullable Peer parent;
  private CheckRoute route = CheckRoute.PARENT;
  private Position newestAnswer = Position.getDefaultInstance();
  private long lastAnsweredNanos;
  private boolean parentHoldsEntries;
  private boolean diverged;

  public ReadChecks(
      ReplicaSettings settings,
      Host host,
      KnownVoters voters,
      ProbeTarget target,
      boolean isVoter) {
    long maxLagNanos = settings.maxLag().toNanos();
    this.rejoining = isVoter ? null : new Rejoining(maxLagNanos);
    this.self = settings.self();
    this.host = host;
    this.run = host.random().nextLong();
    StateMetadata converting = host.checkpoints().unfinishedConversion();
    this.convertedIndex = converting == null ? 0 : converting.getPosition().getIndex();
    this.lateAfterNanos = maxLagNanos / 4;
    this.lastAnsweredNanos = host.clock().nanos() - lateAfterNanos;
    this.gate = new ReadGate(host.clock(), settings.maxLag());
    this.pacer =
        new CheckPacer(
            Math.min(MAX_IDLE_INTERVAL_NANOS, maxLagNanos / 10), settings.pace().toNanos());
    this.timer = new CheckTimer(host.clock(), host.events()::checkWaited);
    this.gatherer = new QuorumGatherer(voters);
    this.responder = new ProbeResponder(target, this::sendDirect);
  }

  public ReadGate gate() {
    return gate;
  }

  /** The newest entry that a check has shown to be committed. */
  public Position newestAnswer() {
    return newestAnswer;
  }

  /** How long it is since a check was answered. */
  public long unansweredNanos(long now) {
    return now - lastAnsweredNanos;
  }

  /** How long the oldest answered check has waited for its entry to be applied, or 0. */
  public long behindNanos(long now) {
    return unconfirmed.isEmpty() ? 0 : now - unconfirmed.getFirst().nanos();
  }

  /** Sets what this node, while it leads, tells askers of its machine's load. */
  public void setBusy(boolean busy) {
    responder.setBusy(busy);
  }

  /** What the leader last said of its machine's load. */
  public boolean isLeaderBusy() {
    return gatherer.isLeaderBusy();
  }

  /** Asks for a check to start as soon as pacing allows. */
  public void request() {
    pacer.request();
  }

  /** Says whom to ask from now on. */
  public void route(@Nullable Peer newParent, CheckRoute newRoute) {
    // Below the same parent, the checks in flight are answered by whomever they went to.
    if (!Objects.equals(newParent, parent) && (newRoute != route || route != CheckRoute.VOTERS)) {
      pacer.retryAtOnce();
    }
    parent = newParent;
    route = newRoute;
  }

  /** Takes the gap between checks that the leader can bear, or for a paced node, its pace now. */
  public void keepApart(long nanos) {
    pacer.keepApart(nanos);
  }

  /** Takes how far apart to keep the checks of concurrent callers, or zero for no tick. */
  public void setTick(long nanos) {
    pacer.setTick(nanos);
  }

  /** Whether there is a tick, and enough callers to keep it. */
  public boolean isTicking() {
    return pacer.isTicking();
  }

  public void onMessage(Peer from, boolean fromVoter, CheckMessage message) {
    boolean ours = message.getAskerRun() == run && message.getCheckId() < gate.ticket();
    switch (message.getKindCase()) {
      case PROBE -> responder.onProbe(from, message, host.clock().nanos());
      case REQUEST -> onChildRequest(from, message);
      case PROBE_REPLY -> {
        if (ours && fromVoter) {
          onProbeReply(from, message);
        }
      }
      case ANSWER -> {
        if (ours && parent != null && parent.id().equals(from.id())) {
          onAnswered(message.getCheckId(), message.getAnswer().getCommit());
        }
      }
      case KIND_NOT_SET -> {}
    }
  }

  /** Starts a check if one is due, and answers probes. */
  public void send(long now) {
    if (now >= pacer.nextStartNanos(now)) {
      start(now);
    }
    responder.poll(now);
  }

  public void onEras(Lineage known) {
    gate.know(known);
  }

  /** Releases the reads whose check names an entry that is applied. */
  public void confirm(long commitIndex, StateMetadata applied) {
    long appliedIndex = applied.getPosition().getIndex();
    gate.applied(appliedIndex);
    timer.progressed(commitIndex, appliedIndex);
    Answered newest = null;
    while (!unconfirmed.isEmpty() && unconfirmed.getFirst().commit().getIndex() <= appliedIndex) {
      Answered check = unconfirmed.removeFirst();
      if (agreesWithLog(check.commit())) {
        newest = check;
      }
    }
    if (newest != null && !diverged && mayConfirm(newest)) {
      gate.confirm(newest.start());
      host.events().readsAdvanced();
    }
  }

  private boolean mayConfirm(Answered check) {
    return rejoining == null
        || gate.isServing()
        || rejoining.admits(check.start().nanos(), check.nanos(), host.clock().nanos());
  }

  /** Whether this replica has found that it holds another history than the voters. */
  public boolean isDiverged() {
    return diverged;
  }

  /** Stops reads until a restart: the voters never committed this replica's entry at an index. */
  public void onDiverged(long index) {
    if (!diverged) {
      diverged = true;
      gate.close();
      host.events().readsAdvanced();
      LOG.error(
          "{} has another history than the voters at {}, and refuses reads", self.id(), index);
    }
  }

  /** Shows each answer that is about to go to a child, with the index that the child will need. */
  public void forEachDueAnswer(ObjLongConsumer<Peer> action) {
    children.forEachUnsent(action);
  }

  /** Call after feeding the children, so that an answer travels behind the entries it names. */
  public void answerChildren() {
    children.flush(this::sendInStream);
  }

  public long deadline(long now) {
    return pacer.nextStartNanos(now);
  }

  private void start(long now) {
    // Without a recent answer, hurry the parent; a top listener may be unable to reach the voters.
    boolean late = unansweredNanos(now) >= lateAfterNanos;
    boolean idle = !pacer.isAwaited() && !late;
    boolean asksVoters =
        route == CheckRoute.VOTERS
            || (route == CheckRoute.PARENT_THEN_VOTERS && !idle && isParentLate(now));
    boolean quorumOnly =
        pacer.isBusy() && (unanswered.isEmpty() || !pacer.isLate(unanswered.getFirst(), now));
    boolean wantsHold = pacer.isTicking() && pacer.isBusy() && !asksVoters;
    CheckStart check = gate.startCheck();
    pacer.started(check);
    if (!idle) {
      timer.started(check);
    }
    if (unanswered.size() == MAX_QUEUED) {
      unanswered.removeFirst();
    }
    unanswered.addLast(check);
    CheckMessage.Builder message =
        CheckMessage.newBuilder().setAskerRun(run).setCheckId(check.id());
    if (asksVoters) {
      CheckMessage probe = message.setProbe(gatherer.probe()).build();
      gatherer.votersToAsk(check.id(), quorumOnly).forEach(voter -> sendDirect(voter, probe));
    }
    if (parent != null && (route != CheckRoute.VOTERS || late || parentHoldsEntries)) {
      parentHoldsEntries = wantsHold;
      int tickMicros = wantsHold ? (int) NANOSECONDS.toMicros(pacer.gapNanos()) : 0;
      message.setRequest(CheckRequest.newBuilder().setIdle(idle).setTickMicros(tickMicros));
      sendInStream(parent, message.build());
    }
    if (!gate.isServing()) {
      host.events().readsAdvanced(); // So that parked reads are refused.
    }
  }

  private boolean isParentLate(long now) {
    return parent == null
        || (!unanswered.isEmpty() && now - unanswered.getFirst().nanos() >= LATE_PARENT_NANOS);
  }

  private void onChildRequest(Peer child, CheckMessage message) {
    children.add(child, message, gate.ticket());
    if (!message.getRequest().getIdle()) {
      pacer.request();
    }
  }

  private void onProbeReply(Peer voter, CheckMessage message) {
    QuorumGatherer.Outcome outcome =
        gatherer.onReply(voter.id(), message.getCheckId(), message.getProbeReply());
    if (outcome != null) {
      onAnswered(outcome.checkId(), outcome.commit());
    }
  }

  private void onAnswered(long checkId, Position commit) {
    CheckStart newest = null;
    while (!unanswered.isEmpty() && unanswered.getFirst().id() <= checkId) {
      newest = unanswered.removeFirst();
    }
    if (newest == null) {
      return;
    }
    // What was applied before a check started was committed before it, too.
    long applied = Math.max(newest.appliedIndex(), convertedIndex);
    if (commit.getIndex() < applied) {
      onDiverged(applied);
      return;
    }
    lastAnsweredNanos = host.clock().nanos();
    pacer.answered(newest, lastAnsweredNanos);
    timer.answered(newest.id(), commit.getIndex());
    if (unconfirmed.size() == MAX_QUEUED) {
      unconfirmed.removeLast();
    }
    unconfirmed.addLast(new Answered(newest, commit, lastAnsweredNanos));
    children.onAnswered(newest.id(), commit);
    if (commit.getIndex() > newestAnswer.getIndex()) {
      newestAnswer = commit;
    }
  }

  private boolean agreesWithLog(Position commit) {
    Log log = host.log();
    if (commit.getIndex() >= log.base().getIndex() && !HashChain.holds(log, commit)) {
      onDiverged(commit.getIndex());
    }
    return !diverged;
  }

  private void sendDirect(Peer to, CheckMessage message) {
    if (to.id().equals(self.id())) {
      onMessage(self, true, message);
    } else {
      host.transport().send(to, Lane.CONTROL, PeerMessage.newBuilder().setCheck(message).build());
    }
  }

  private void sendInStream(Peer to, CheckMessage message) {
    host.transport().send(to, Lane.STREAM, PeerMessage.newBuilder().setCheck(message).build());
  }
}

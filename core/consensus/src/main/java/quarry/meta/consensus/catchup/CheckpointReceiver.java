package quarry.meta.consensus.catchup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static quarry.meta.consensus.catchup.CatchUpLimits.MAX_PATIENCE_NANOS;
import static quarry.meta.consensus.catchup.CatchUpLimits.REPEAT_NANOS;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.Host;
import quarry.meta.consensus.LocalProgress;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaSettings;
import quarry.meta.consensus.ReplicaStatus;
import quarry.meta.consensus.voters.KnownVoters;
import quarry.meta.consensus.wire.CatchUpMessage;
import quarry.meta.consensus.wire.CheckpointDelay;
import quarry.meta.consensus.wire.CheckpointFinished;
import quarry.meta.consensus.wire.CheckpointManifest;
import quarry.meta.consensus.wire.CheckpointRequest;
import quarry.meta.consensus.wire.Chunk;
import quarry.meta.consensus.wire.CopyInfo;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;

/**
 * One catch-up: finds a source, downloads a checkpoint that includes the log's base, and installs
 * it, starting again for as long as that fails. Used on the core thread.
 */
public final class CheckpointReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointReceiver.class);

  /** Each try opens a connection, and a thousand nodes may be trying. */
  private static final long PICK_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** With no transfer for this long, the spool is cut back to the log's retention. */
  private static final long SPOOL_HOLD_NANOS = SECONDS.toNanos(30);

  /** A member that finds no place for this long lets those behind it try. */
  private static final long TURN_NANOS = SECONDS.toNanos(15);

  /** How often a node that has no room for a checkpoint looks at another. */
  private static final long NO_ROOM_NANOS = SECONDS.toNanos(3);

  /** The replica that is catching up. */
  public interface Owner {
    List<NodeInfo> directory();

    @Nullable Peer parent();

    /** Whether no apply is outstanding. */
    boolean mayInstall();

    /** The newest entry of the spool that is known to be committed. */
    long spooledIndex();

    /** How much of the log the disk has room for. */
    long retentionBytes();

    /** Whether a checkpoint proves that the voters hold every write of this node's store. */
    boolean mayDropStoreFor(StateMetadata checkpoint);

    /** The directory should show this node's new ticket. */
    void reportSoon();

    void received(int bytes);

    /** The state machine now stands at the checkpoint. This receiver's work is over. */
    void installed();

    /** The conversion that was found at the start came to nothing. This receiver's work is over. */
    void abandoned();
  }

  private final ReplicaSettings settings;
  private final Host host;
  private final Owner owner;
  private final OfferedCheckpoints offered;
  private final BulkLane lane;
  private final SourcePicker picker;
  private final ChainMember member;
  private final RoomCheck room;
  private final Crawl crawl;
  private final SlowStarters slowStarters;
  private final SourceTimeouts timeouts = new SourceTimeouts();
  private SourcePicker.@Nullable Choice source;

  /** Outlasts a source, since the next may have the same checkpoint. */
  private @Nullable Download download;

  /** Goes with a listener's download. */
  private @Nullable Stake stake;

  private final boolean takesRuns;

  /** Where the checkpoint stands that is being installed. */
  private @Nullable Position installing;

  private long placedNanos;
  private long turnBeganNanos;
  private long convertedBytes;

  private long nextActionNanos;
  private long spoolHeldNanos;

  public CheckpointReceiver(
      ReplicaSettings settings,
      Host host,
      LocalProgress progress,
      KnownVoters voters,
      CheckpointSource onward,
      Owner owner) {
    long now = host.clock().nanos();
    this.settings = settings;
    this.host = host;
    this.owner = owner;
    this.offered = onward.checkpoints();
    this.lane = new BulkLane(host.transport());
    this.picker = new SourcePicker(settings.self().id(), progress, voters, host.random(), now);
    this.member = new ChainMember(onward, owner::directory, owner::reportSoon);
    this.room = new RoomCheck(host, owner::mayDropStoreFor);
    this.crawl = new Crawl(settings.snapshotBytesPerSecond());
    this.slowStarters = new SlowStarters(lane);
    this.placedNanos = now;
    this.turnBeganNanos = now;
    this.nextActionNanos = now;
    this.spoolHeldNanos = now;
    this.takesRuns = !progress.isVoter();
    StateMetadata converting = host.checkpoints().unfinishedConversion();
    if (converting != null) {
      installing = converting.getPosition();
      host.checkpoints().install(this::onConverted);
    }
  }

  public ReplicaStatus.@Nullable Transfer transfer() {
    Download active = active();
    if (active != null) {
      return new ReplicaStatus.Transfer(
          active.sourceId(), active.copiedBytes(), active.totalBytes(), 0);
    }
    return room.lackingBytes() == 0
        ? null
        : new ReplicaStatus.Transfer("", 0, 0, room.lackingBytes());
  }

  /** For the directory, and for sources. */
  public CopyInfo describe() {
    CopyInfo.Builder copy =
        download == null
            ? CopyInfo.newBuilder().setIndex(host.log().base().getIndex())
            : download.describe();
    return copy.setTicket(member.ticket()).build();
  }

  /** The next member of the chain has left, because this node sent too slowly. */
  public void onFoundSlow() {
    if (installing == null && member.giveWay()) {
      leaveSource(host.clock().nanos());
    }
  }

  /** Takes a source's message. */
  public void onMessage(Peer from, CatchUpMessage message) {
    if (message.hasManifest() && isUsable(message.getManifest())) {
      returnIfAwaited(from);
    }
    if (installing != null || source == null || !source.source().id().equals(from.id())) {
      return;
    }
    picker.onAnswered(from);
    switch (message.getKindCase()) {
      case MANIFEST -> onManifest(from, message.getManifest());
      case DELAY -> onDelay(message.getDelay());
      case CHUNK -> onChunk(message.getChunk());
      default -> {}
    }
  }

  private void returnIfAwaited(Peer ready) {
    SourcePicker.Choice earlier = slowStarters.take(ready);
    if (earlier != null) {
      long now = host.clock().nanos();
      if (source != null && !source.source().id().equals(ready.id())) {
        leaveSource(now);
      }
      source = earlier;
      picker.onReadyFirst(ready);
      timeouts.onChosen(now);
    }
  }

  private boolean isUsable(CheckpointManifest manifest) {
    return ManifestRules.isWellFormed(manifest)
        && joinsLog(manifest)
        && (takesRuns || manifest.getEngine() != CheckpointManifest.Engine.RUNS);
  }

  private void onManifest(Peer from, CheckpointManifest manifest) {
    if (!isUsable(manifest)) {
      return;
    }
    slowStarters.leaveAll();
    long now = onHeard();
    Download active = active();
    SourcePicker.Choice asked = Objects.requireNonNull(source);
    if (download != null && download.manifest().getId() == manifest.getId()) {
      if (active == null) {
        attach(download, from);
      } else {
        active.requestMissingAgain();
      }
    } else if (active != null
        && !asked.isAhead()
        && picker.brokeOff(from, active.manifest().getId(), active.missingBytes())) {
      leaveSource(now);
    } else if (keepsCheckpoint(now) && picker.hasOtherHolder(owner.directory(), describe(), from)) {
      leaveSource(now);
    } else {
      timeouts.excuse(now);
      setDownload(null);
      room.check(manifest, fits -> onRoomChecked(asked, manifest, fits));
    }
  }

  private void onRoomChecked(SourcePicker.Choice asked, CheckpointManifest manifest, boolean fits) {
    if (!fits) {
      leaveSource(host.clock().nanos());
      nextActionNanos = host.clock().nanos() + NO_ROOM_NANOS;
      host.log().compact(owner.spooledIndex(), owner.retentionBytes());
    } else if (asked.equals(source)) {
      Download started = new Download(manifest, host, settings.batchBytes());
      setDownload(started);
      attach(started, asked.source());
    }
  }

  private void attach(Download copy, Peer from) {
    copy.attach(
        from.id(), range -> lane.send(from, CatchUpMessage.newBuilder().setChunkRequest(range)));
    member.startTiming(copy, host.clock().nanos());
    crawl.onAttached(copy, host.clock().nanos());
    LOG.info(
        "{} copies the checkpoint at {} from {}: {} bytes",
        settings.self().id(),
        copy.manifest().getStateMetadata().getPosition().getIndex(),
        from.id(),
        copy.totalBytes());
  }

  private void onDelay(CheckpointDelay delay) {
    if (delay.getPreparing()) {
      long now = onHeard();
      if (delay.getWaiting() || (active() == null && delay.getConvertedBytes() > convertedBytes)) {
        timeouts.excuse(now);
        spoolHeldNanos = now;
      }
      convertedBytes = delay.getConvertedBytes();
    } else if (active() == null || isSourceReplaceable()) {
      leaveSource(host.clock().nanos());
      if (delay.getFull()) {
        picker.onFull(host.clock().nanos());
      }
      if (picker.refer(delay.getReceiversList())) {
        nextActionNanos = host.clock().nanos();
      }
    }
  }

  private void onChunk(Chunk chunk) {
    Download active = active();
    if (active != null && active.onChunk(chunk)) {
      nextActionNanos = onHeard() + REPEAT_NANOS;
      owner.received(chunk.getData().size());
    }
  }

  /** The source has shown that this node has a place there. Returns the time. */
  private long onHeard() {
    long now = host.clock().nanos();
    timeouts.onHeard(now);
    placedNanos = now;
    turnBeganNanos = now;
    return now;
  }

  /** The download, if the present source is sending it. */
  private @Nullable Download active() {
    return download != null && download.isAttached() ? download : null;
  }

  /** Returns when to poll again. */
  public long poll(long now) {
    if (installing != null) {
      if (!joinsLog(installing)) {
        host.checkpoints().abandonConversion();
      }
      return Long.MAX_VALUE;
    }
    if (download != null && !joinsLog(download.manifest())) {
      timeouts.excuse(now);
      setDownload(null);
    }
    if (stake != null && stake.isDue(now)) {
      List<NodeInfo> nodes = owner.directory();
      stake.look(picker.trusted(nodes), Chains.usualBytesPerSecond(nodes), now);
    }
    if (keepsCheckpoint(now)) {
      spoolHeldNanos = now;
    }
    Download active = active();
    if (active != null) {
      spoolHeldNanos = now;
      active.fillWindow();
      if (active.isComplete() && owner.mayInstall()) {
        install(active.manifest());
        return Long.MAX_VALUE;
      }
      leaveIfSlow(active, now);
    }
    if (now >= nextActionNanos) {
      askAgain(now);
    }
    return nextActionNanos;
  }

  private boolean keepsCheckpoint(long now) {
    return stake != null && stake.isWorthKeeping(now);
  }

  private void leaveIfSlow(Download active, long now) {
    SourcePicker.Choice asked = Objects.requireNonNull(source);
    ChainMember.Blame blame =
        takesRuns
            ? member.judge(active, asked.isAhead(), keepsCheckpoint(now), now)
            : ChainMember.Blame.NOBODY;
    if (blame != ChainMember.Blame.NOBODY) {
      LOG.info("{} leaves {}, since its copy is slow", settings.self().id(), active.sourceId());
      if (blame == ChainMember.Blame.SOURCE) {
        picker.distrust(asked.source());
      }
      leaveSource(
          now, CheckpointFinished.newBuilder().setTooSlow(blame == ChainMember.Blame.SOURCE));
    }
  }

  /** Keeps this node in a chain only while it can be of use to those behind it. */
  private void tendTicket(long now) {
    if (!takesRuns || room.isStuck(now) || (download != null && download.hasDiskHung(now))) {
      member.leave();
      return;
    }
    if (source == null && now - turnBeganNanos > TURN_NANOS) {
      turnBeganNanos = now;
      member.leave();
    }
    member.join();
  }

  private boolean joinsLog(CheckpointManifest manifest) {
    return joinsLog(manifest.getStateMetadata().getPosition());
  }

  private boolean joinsLog(Position checkpoint) {
    return checkpoint.getIndex() >= host.log().base().getIndex();
  }

  private void askAgain(long now) {
    if (source != null && shouldLeave(source, now)) {
      leaveSource(now);
    }
    tendTicket(now);
    if (source == null) {
      trimSpool(now);
      long atLeastIndex = host.log().base().getIndex();
      List<NodeInfo> nodes = owner.directory();
      CopyInfo own = describe();
      source =
          keepsCheckpoint(now) && picker.hasOtherHolder(nodes, own, null)
              ? picker.pickHolder(nodes, own, now)
              : picker.pick(nodes, owner.parent(), own, atLeastIndex, now - placedNanos, now);
      timeouts.onChosen(now);
    }
    nextActionNanos = now + (active() == null ? PICK_INTERVAL_NANOS : REPEAT_NANOS);
    CheckpointRequest.Builder request =
        CheckpointRequest.newBuilder()
            .setAtLeast(host.log().base())
            .setTakesRuns(takesRuns)
            .setConvertingCores(room.canConvert() ? host.checkpoints().convertingCores() : 0)
            .setCopy(describe());
    slowStarters.askAgain(request.build(), now);
    if (source != null) {
      request.setLastResort(source.lastResort() || active() != null);
      lane.send(source.source(), CatchUpMessage.newBuilder().setRequest(request));
    }
  }

  private boolean shouldLeave(SourcePicker.Choice asked, long now) {
    Download active = active();
    if (timeouts.isSilent(active, isSourceReplaceable(), now)) {
      if (active != null) {
        picker.brokeOff(asked.source(), active.manifest().getId(), active.missingBytes());
      } else {
        picker.onSilent(asked.source());
      }
      return true;
    }
    if (timeouts.hasHung(active, now)) {
      LOG.warn(
          "{} leaves {}, which answers but sends nothing",
          settings.self().id(),
          asked.source().id());
      picker.onHung(asked.source());
      return true;
    }
    if (!isSourceReplaceable() && passesOver(asked, active, now)) {
      LOG.info(
          "{} tries another source than {}, which is slow",
          settings.self().id(),
          asked.source().id());
      return true;
    }
    // The directory may since have shown that another listener is the head of this chain.
    return active == null
        && asked.asHead()
        && !picker.ahead(owner.directory(), describe(), host.log().base().getIndex()).isEmpty();
  }

  private boolean passesOver(SourcePicker.Choice asked, @Nullable Download active, long now) {
    Peer slow = asked.source();
    if (active != null) {
      return (crawl.isCrawling(active, now) && picker.passOverCrawl(slow, owner.directory()))
          || (timeouts.stalledNanos(active, now) > MAX_PATIENCE_NANOS
              && picker.leaveForListener(slow, owner.directory()));
    }
    boolean passes =
        timeouts.isSlowToBegin(now) && picker.passOverSlowStart(slow, owner.directory());
    if (passes) {
      slowStarters.add(asked, now);
    }
    return passes;
  }

  private boolean isSourceReplaceable() {
    Download active = active();
    return Objects.requireNonNull(source).isAhead() || (active != null && active.isFromRelay());
  }

  private void trimSpool(long now) {
    if (now - spoolHeldNanos > SPOOL_HOLD_NANOS) {
      spoolHeldNanos = now;
      host.log().compact(owner.spooledIndex(), owner.retentionBytes());
    }
  }

  private void install(CheckpointManifest manifest) {
    installing = manifest.getStateMetadata().getPosition();
    member.finish();
    sendFinished(CheckpointFinished.newBuilder());
    host.checkpoints().install(intact -> onInstalled(manifest, intact));
    if (host.checkpoints().converts(manifest)) {
      offered.keep(manifest, true);
    }
  }

  private void onConverted(boolean done) {
    if (done) {
      owner.installed();
    } else {
      owner.abandoned();
    }
  }

  private void onInstalled(CheckpointManifest manifest, boolean intact) {
    installing = null;
    boolean converted = host.checkpoints().converts(manifest);
    if (intact) {
      if (!converted) {
        offered.keep(manifest, false);
      }
      owner.installed();
      return;
    }
    if (converted) {
      offered.discard(manifest.getId());
    }
    LOG.warn(
        "{} could not install its copy of a checkpoint, and tries again", settings.self().id());
    leaveSource(
        host.clock().nanos(),
        CheckpointFinished.newBuilder()
            .setDamagedCheckpointId(joinsLog(manifest) ? manifest.getId() : 0));
    setDownload(null);
  }

  private void leaveSource(long now) {
    leaveSource(now, CheckpointFinished.newBuilder());
  }

  private void leaveSource(long now, CheckpointFinished.Builder why) {
    if (source != null) {
      picker.failed(source.source(), now);
    }
    sendFinished(why);
    source = null;
    if (download != null) {
      download.detach();
    }
  }

  private void setDownload(@Nullable Download next) {
    download = next;
    stake = next == null || !takesRuns ? null : new Stake(next, host.clock().nanos());
    offered.passOn(next);
  }

  private void sendFinished(CheckpointFinished.Builder finished) {
    if (source != null) {
      lane.send(source.source(), CatchUpMessage.newBuilder().setFinished(finished));
    }
  }
}

package quarry.meta.consensus.catchup;

import static quarry.meta.consensus.catchup.CatchUpLimits.LISTENER_PLACES;
import static quarry.meta.consensus.catchup.CatchUpLimits.MAX_CHUNK_BYTES;
import static quarry.meta.consensus.catchup.CatchUpLimits.MAX_PLACES;
import static quarry.meta.consensus.catchup.CatchUpLimits.MAX_WINDOW_CHUNKS;
import static quarry.meta.consensus.catchup.CatchUpLimits.PLACE_TIMEOUT_NANOS;
import static quarry.meta.consensus.catchup.CatchUpLimits.STALL_NANOS;
import static quarry.meta.consensus.catchup.CatchUpLimits.TIGHT_COPY_NANOS;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.DiskNeed;
import quarry.meta.consensus.Host;
import quarry.meta.consensus.LocalProgress;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaSettings;
import quarry.meta.consensus.ServiceTimes;
import quarry.meta.consensus.latency.BackgroundSendRate;
import quarry.meta.consensus.voters.KnownVoters;
import quarry.meta.consensus.wire.CatchUpMessage;
import quarry.meta.consensus.wire.CheckpointDelay;
import quarry.meta.consensus.wire.CheckpointFinished;
import quarry.meta.consensus.wire.CheckpointManifest;
import quarry.meta.consensus.wire.CheckpointRequest;
import quarry.meta.consensus.wire.Chunk;
import quarry.meta.consensus.wire.ChunkRequest;
import quarry.meta.consensus.wire.CopyInfo;
import quarry.meta.consensus.wire.NodeInfo;

/**
 * Sends checkpoints to a few receivers at a time, at one {@link SendPace}. Each receiver passes on
 * what it has so far, so a crowd fills in little more than the time that one node takes. Used on
 * the core thread.
 */
public final class CheckpointSource {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointSource.class);

  private final Host host;
  private final LocalProgress progress;
  private final KnownVoters voters;
  private final BackgroundSendRate backgroundRate;
  private final SendPace pace;
  private final BulkLane lane;
  private final OfferedCheckpoints checkpoints;
  private final RunsOnDemand runs;
  private final long hesitationNanos;

  /** The one served longest ago comes first. */
  private final LinkedHashMap<String, Place> places = new LinkedHashMap<>();

  /** For listeners that ran out of time. Each stops growing once a copy fits in it. */
  private final Map<String, Long> longerCopyNanos = new HashMap<>();

  private long bytesSent;
  private boolean isSpared;
  private boolean holdsBack;
  private Chains.Turn turn;

  public CheckpointSource(
      ReplicaSettings settings,
      Host host,
      LocalProgress progress,
      KnownVoters voters,
      BackgroundSendRate backgroundRate) {
    CatchUpLimits.check(settings.batchBytes());
    this.backgroundRate = backgroundRate;
    this.host = host;
    this.hesitationNanos = settings.pace().isPositive() ? Sparing.CROWD_SHOWS_NANOS : 0;
    this.progress = progress;
    this.voters = voters;
    this.lane = new BulkLane(host.transport());
    this.checkpoints = new OfferedCheckpoints(host);
    this.runs = new RunsOnDemand(host, checkpoints::offer);
    this.turn = new Chains.Turn(0, settings.self().id());
    this.pace = new SendPace(settings.snapshotBytesPerSecond(), host.clock().nanos());
  }

  /** Whether a listener that asked now would get a place. */
  public boolean isOffering() {
    long index = Math.max(1, host.log().base().getIndex());
    return hasRoom(false)
        && isWilling(false)
        && (canCreate(index) || checkpoints.covers(index, host.clock().nanos()));
  }

  /** Describes a checkpoint that others may be copying, and could go on copying from here. */
  public Optional<CopyInfo> describeKept() {
    return checkpoints.describe();
  }

  /** Takes this node's ticket in its chain, or 0. */
  void setTicket(long ticket) {
    turn = new Chains.Turn(ticket, turn.id());
  }

  boolean hasFollower() {
    return places.values().stream().anyMatch(this::isFollower);
  }

  /** Whether a receiver has a place here, behind this node in a chain. */
  public boolean isFollower(Peer receiver) {
    Place place = places.get(receiver.id());
    return place != null && isFollower(place);
  }

  private boolean isFollower(Place place) {
    return turn.isAheadOf(place.turn());
  }

  void dismissFollowers() {
    places.values().stream().filter(this::isFollower).toList().forEach(this::refuse);
  }

  OfferedCheckpoints checkpoints() {
    return checkpoints;
  }

  /** The receivers that could resume here. */
  public List<String> unfinishedReceivers() {
    return checkpoints.unfinishedReceivers();
  }

  /** Frees the files that no receiver needs. */
  public void dropIdleCheckpoints() {
    checkpoints.dropIdle(host.clock().nanos());
  }

  /** See {@link quarry.meta.consensus.replica.Replica#takeBackCheckpoints}. */
  public void takeBack(Set<String> storeFiles, long leastBytes, DiskNeed need) {
    long now = host.clock().nanos();
    checkpoints.dropIdle(now);
    runs.stop();
    OfferedCheckpoints.Excuse isCopying =
        (id, offeredNanos, usedNanos) -> {
          Place place = places.get(id);
          // A place lapses sooner than a copy stalls, and its receiver may be about to ask again.
          return place == null
              ? now - usedNanos <= STALL_NANOS
              : !place.isStalled(now) && now - offeredNanos < copyNanos(place, need);
        };
    for (String id : checkpoints.dropCostly(storeFiles, leastBytes, isCopying)) {
      LOG.warn("Took back the checkpoint that {} was copying, for want of disk space", id);
      Place place = places.get(id);
      if (place != null) {
        place.isParked = place.isStalled(now);
        if (!place.isParked && need == DiskNeed.AT_RESERVE) {
          longerCopyNanos.put(id, 2 * copyNanos(place, need));
        }
      }
    }
  }

  /** How long a receiver that is getting on may keep one checkpoint. */
  private long copyNanos(Place place, DiskNeed need) {
    if (place.voter) {
      return Long.MAX_VALUE;
    }
    return switch (need) {
      case NEAR_RESERVE -> Long.MAX_VALUE;
      case AT_RESERVE -> longerCopyNanos.getOrDefault(place.receiver.id(), TIGHT_COPY_NANOS);
      case FILLING -> TIGHT_COPY_NANOS;
    };
  }

  /** A node that is spared makes no new checkpoint, and still sends those that it has. */
  public void setSpared(boolean spared) {
    isSpared = spared;
  }

  /** While it holds back, its receivers keep their places and get no chunks. */
  public void holdBack(boolean holds) {
    holdsBack = holds;
  }

  public void onServiceTimes(ServiceTimes times) {
    pace.look(times, progress.isVoter(), host.clock().nanos());
  }

  public long bytesSent() {
    return bytesSent;
  }

  public void onRequest(Peer from, boolean fromVoter, CheckpointRequest request) {
    long now = host.clock().nanos();
    Place place = places.getOrDefault(from.id(), new Place(from, fromVoter, now));
    place.onRequest(request, now);
    if (!places.containsKey(from.id()) && !admit(place, now)) {
      refuse(place);
      return;
    }
    answer(place, now);
    Download own = checkpoints.download();
    boolean isWaiting = isFollower(from) && (own == null || own.isStalled(now));
    if (!place.isAnswered || isWaiting) {
      CheckpointDelay.Builder delay =
          CheckpointDelay.newBuilder()
              .setPreparing(true)
              .setWaiting(isWaiting)
              .setConvertedBytes(host.checkpoints().convertedBytes());
      lane.send(from, CatchUpMessage.newBuilder().setDelay(delay));
    }
  }

  private boolean admit(Place place, long now) {
    if (!(progress.isVoter() || place.request.getTakesRuns())
        || !isWilling(place.request.getLastResort())
        || !canServe(place, now)) {
      return false;
    }
    if (!hasRoom(place.voter) && isFollower(place)) {
      places.values().stream().filter(place::goesBefore).findAny().ifPresent(this::refuse);
    }
    return hasRoom(place.voter) && places.put(place.receiver.id(), place) == null;
  }

  /**
   * A second receiver would halve the rate of the rest of a chain. An idle receiver takes no room.
   * If it were sent away instead, it would compete for each place that came free.
   */
  private boolean hasRoom(boolean forVoter) {
    int forListeners = turn.ticket() > 0 ? 1 : LISTENER_PLACES;
    long now = host.clock().nanos();
    long taken = places.values().stream().filter(place -> !place.isIdle(now)).count();
    return taken < (forVoter ? MAX_PLACES : forListeners);
  }

  public void onChunkRequest(Peer from, ChunkRequest range) {
    Place place = places.get(from.id());
    if (place != null) {
      place.advancedNanos = host.clock().nanos();
      place.isParked = false;
    }
    if (place != null
        && range.getLength() > 0
        && range.getLength() <= MAX_CHUNK_BYTES
        && place.wanted.size() + place.reading < 2 * MAX_WINDOW_CHUNKS
        && !place.wanted.contains(range)) {
      place.heardNanos = host.clock().nanos();
      place.wanted.addLast(range);
    }
  }

  public void onFinished(Peer from, CheckpointFinished finished) {
    places.remove(from.id());
    checkpoints.finished(from.id());
    if (finished.getDamagedCheckpointId() != 0) {
      checkpoints.recheck(finished.getDamagedCheckpointId());
    }
  }

  /** Returns when the pace next lets a waiting chunk go. */
  public long poll(long now) {
    checkpoints.expire(now);
    runs.stopIfUnwanted(!isWilling(false), now);
    if (places.isEmpty()) {
      return Long.MAX_VALUE;
    }
    places.values().removeIf(place -> now - place.heardNanos > PLACE_TIMEOUT_NANOS);
    List.copyOf(places.values()).forEach(place -> answer(place, now));
    if (holdsBack) {
      return Long.MAX_VALUE;
    }
    for (Place place = nextToServe(now); place != null; place = nextToServe(now)) {
      if (now < pace.freeAtNanos()) {
        return pace.freeAtNanos();
      }
      if (!backgroundRate.allows(now)) {
        return backgroundRate.freeAtNanos();
      }
      sendChunk(place, now);
    }
    return Long.MAX_VALUE;
  }

  private boolean isWilling(boolean lastResort) {
    boolean spared = progress.role() == NodeInfo.Role.LEADER && voters.peers().size() > 1;
    return lastResort || !spared;
  }

  private boolean canCreate(long atLeastIndex) {
    return !isSpared && !progress.needsCheckpoint() && atLeastIndex <= progress.commitIndex();
  }

  private boolean canServe(Place place, long now) {
    return canCreate(place.request.getAtLeast().getIndex())
        || checkpoints.hasOneFor(place, isFollower(place), now)
        || (isFollower(place) && checkpoints.download() == null);
  }

  private void answer(Place place, long now) {
    // News of another checkpoint runs down a chain at once.
    boolean isOutdated = isFollower(place) && !checkpoints.has(place.checkpointId);
    if ((place.isAnswered && !isOutdated) || place.isParked) {
      return;
    }
    boolean converts =
        progress.isVoter() && isWilling(false) && runs.isWorthwhileFor(place.request, now);
    CheckpointManifest manifest = checkpoints.assign(place, isFollower(place), converts, now);
    if (manifest != null) {
      place.isAnswered = true;
      if (manifest.getId() != place.checkpointId) {
        place.checkpointId = manifest.getId();
        place.advancedNanos = now;
      }
      place.wanted.removeIf(range -> range.getCheckpointId() != manifest.getId());
      lane.send(place.receiver, CatchUpMessage.newBuilder().setManifest(manifest));
    } else if (!canServe(place, now) || !isWilling(place.request.getLastResort())) {
      refuse(place);
    } else if (!progress.needsCheckpoint()
        && !isSpared
        && now - place.firstNanos >= hesitationNanos
        && place.request.getAtLeast().getIndex() <= progress.appliedIndex()) {
      if (converts) {
        runs.demand(now);
      } else {
        checkpoints.create();
      }
    }
  }

  /** A receiver that has no ticket cannot find the others in the directory, so is told of some. */
  private void refuse(Place refused) {
    refused.isAnswered = true;
    places.remove(refused.receiver.id());
    CheckpointDelay.Builder delay =
        CheckpointDelay.newBuilder()
            .setFull(!hasRoom(refused.voter) && canCreate(refused.request.getAtLeast().getIndex()));
    if (refused.turn().ticket() == 0) {
      for (Place place : places.values()) {
        delay.addReceiversBuilder().setId(place.receiver.id()).setAddress(place.receiver.address());
      }
    }
    lane.send(refused.receiver, CatchUpMessage.newBuilder().setDelay(delay));
  }

  private @Nullable Place nextToServe(long now) {
    return places.values().stream()
        .filter(
            place ->
                !place.wanted.isEmpty()
                    && checkpoints.availability(place.wanted.getFirst(), now)
                        != OfferedCheckpoints.Availability.NOT_YET)
        .min(Comparator.comparing(place -> !place.voter))
        .orElse(null);
  }

  private void sendChunk(Place place, long now) {
    ChunkRequest range = place.wanted.removeFirst();
    places.putLast(place.receiver.id(), place);
    if (checkpoints.availability(range, now) == OfferedCheckpoints.Availability.NEVER) {
      return;
    }
    pace.spend(range.getLength(), now);
    backgroundRate.spend(range.getLength(), now);
    place.reading++;
    place.heldBytes += range.getLength();
    host.checkpoints()
        .read(
            range,
            data -> {
              place.reading--;
              bytesSent += data.size();
              Chunk.Builder chunk =
                  Chunk.newBuilder()
                      .setRange(range)
                      .setData(data)
                      .setHeldBytes(checkpoints.heldBytes(range.getCheckpointId()))
                      .setWindowBytes(host.checkpoints().bufferBytes());
              lane.send(place.receiver, CatchUpMessage.newBuilder().setChunk(chunk));
            });
  }
}

package quarry.meta.consensus.catchup;

import static java.util.concurrent.TimeUnit.SECONDS;
import static quarry.meta.consensus.catchup.CatchUpLimits.LEASE_NANOS;
import static quarry.meta.consensus.catchup.CatchUpLimits.MAX_KEPT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Host;
import quarry.meta.consensus.wire.CheckpointFile;
import quarry.meta.consensus.wire.CheckpointManifest;
import quarry.meta.consensus.wire.CheckpointRequest;
import quarry.meta.consensus.wire.ChunkRequest;
import quarry.meta.consensus.wire.CopyInfo;

/**
 * The checkpoints that a source can send: those it keeps, which pin files on disk and so are few
 * and expire, and the one that it is still receiving, which it passes on as the bytes arrive.
 */
final class OfferedCheckpoints {
  /** For files that only wait for the receivers that are just behind this node. */
  private static final long RETIRED_LINGER_NANOS = SECONDS.toNanos(5);

  /** Long enough for a new checkpoint to be given to the receiver that asked for it. */
  private static final long SHORT_LINGER_NANOS = SECONDS.toNanos(1) / 5;

  /** Whether a range can be read. */
  enum Availability {
    READY,
    NOT_YET,
    NEVER
  }

  /**
   * Whether a receiver may keep a checkpoint that was offered, and last asked for, at those times.
   */
  interface Excuse {
    boolean holds(String receiverId, long offeredNanos, long usedNanos);
  }

  private static final class Offer {
    final CheckpointManifest manifest;
    final long addedNanos;
    final Set<String> unfinished = new LinkedHashSet<>();

    /** Until the checkpoint is installed here. */
    @Nullable Download download;

    /** Being converted here, and so only for those that have begun to copy it. */
    boolean retired;

    long usedNanos;

    /** For the directory, once the checkpoint is whole. */
    CopyInfo whole;

    Offer(CheckpointManifest manifest, long now) {
      this.manifest = manifest;
      this.addedNanos = now;
      this.whole =
          ManifestRules.describe(manifest).setHeldBytes(ManifestRules.bytesOf(manifest)).build();
      this.usedNanos = now;
    }

    long bytesBeside(Set<String> storeFiles) {
      return manifest.getFilesList().stream()
          .filter(file -> !storeFiles.contains(file.getName()))
          .mapToLong(CheckpointFile::getSize)
          .sum();
    }

    boolean reaches(long index) {
      return manifest.getStateMetadata().getPosition().getIndex() >= index;
    }

    boolean isRuns() {
      return manifest.getEngine() == CheckpointManifest.Engine.RUNS;
    }

    boolean wasBegunBy(Place place) {
      return unfinished.contains(place.receiver.id())
          || place.request.getCopy().getCheckpointId() == manifest.getId();
    }

    boolean suits(Place place, boolean isFollower, long now) {
      CheckpointRequest request = place.request;
      return reaches(request.getAtLeast().getIndex())
          && (!isRuns() || request.getTakesRuns())
          && (!retired || wasBegunBy(place))
          && (isFollower || !mayCloseLoop(place, now));
    }

    /**
     * Whether this download may be waiting for the very receiver that asks for it. A loop that
     * forms all the same stalls, and so dissolves.
     */
    private boolean mayCloseLoop(Place place, long now) {
      return download != null
          && (download.standsStill(now)
              || (wasBegunBy(place)
                  && !unfinished.contains(place.receiver.id())
                  && place.heldBytes >= download.copiedBytes()));
    }
  }

  private final Host host;

  /** Oldest first. */
  private final List<Offer> offers = new ArrayList<>();

  private boolean creating;

  OfferedCheckpoints(Host host) {
    this.host = host;
  }

  /** Whether a listener that is new here, and in no chain, could be given a checkpoint. */
  boolean covers(long index, long now) {
    return offers.stream()
        .filter(offer -> offer.download == null || !offer.download.standsStill(now))
        .anyMatch(offer -> !offer.retired && offer.reaches(index));
  }

  boolean hasOneFor(Place place, boolean isFollower, long now) {
    return offers.stream().anyMatch(offer -> offer.suits(place, isFollower, now));
  }

  boolean has(long checkpointId) {
    return offers.stream().anyMatch(offer -> offer.manifest.getId() == checkpointId);
  }

  /** This node's own download, if it has one. */
  @Nullable Download download() {
    return offers.stream().map(o -> o.download).filter(Objects::nonNull).findAny().orElse(null);
  }

  long heldBytes(long checkpointId) {
    return offers.stream()
        .filter(offer -> offer.manifest.getId() == checkpointId)
        .mapToLong(o -> o.download == null ? o.whole.getHeldBytes() : o.download.copiedBytes())
        .sum();
  }

  /** Describes the whole checkpoint that was last asked for. */
  Optional<CopyInfo> describe() {
    return offers.stream()
        .filter(offer -> offer.download == null)
        .max(Comparator.comparingLong(offer -> offer.usedNanos))
        .map(offer -> offer.whole);
  }

  /**
   * Returns the checkpoint that a receiver has begun to copy, or else the newest, that will do.
   *
   * @param isFollower whether the receiver is behind this node in a chain
   * @param onlyRuns whether it should not begin to copy tables
   */
  @Nullable CheckpointManifest assign(Place place, boolean isFollower, boolean onlyRuns, long now) {
    String receiverId = place.receiver.id();
    Offer chosen = null;
    for (Offer offer : offers) {
      boolean settled = chosen != null && chosen.wasBegunBy(place);
      boolean open = !onlyRuns || offer.isRuns() || offer.wasBegunBy(place);
      if (!settled && open && offer.suits(place, isFollower, now)) {
        chosen = offer;
      }
    }
    if (chosen == null) {
      return null;
    }
    finished(receiverId);
    chosen.unfinished.add(receiverId);
    chosen.usedNanos = now;
    return chosen.manifest;
  }

  /** Asking keeps the checkpoint for a while. */
  Availability availability(ChunkRequest range, long now) {
    for (Offer offer : offers) {
      if (offer.manifest.getId() == range.getCheckpointId() && liesIn(offer.manifest, range)) {
        offer.usedNanos = now;
        boolean held = offer.download == null || offer.download.holds(range);
        return held ? Availability.READY : Availability.NOT_YET;
      }
    }
    return Availability.NEVER;
  }

  void finished(String receiverId) {
    offers.forEach(offer -> offer.unfinished.remove(receiverId));
  }

  /** The receivers that could resume here. */
  List<String> unfinishedReceivers() {
    return offers.stream().flatMap(offer -> offer.unfinished.stream()).toList();
  }

  /** Starts making a checkpoint, unless one is being made. */
  void create() {
    if (!creating) {
      creating = true;
      host.checkpoints()
          .create(
              manifest -> {
                creating = false;
                add(manifest);
              });
    }
  }

  /** Names this node's own download, in place of any before it. */
  void passOn(@Nullable Download download) {
    removeIf(offer -> offer.download != null);
    if (download != null) {
      add(download.manifest()).download = download;
    }
  }

  /** This node's own download is complete, and is kept from now on. */
  void keep(CheckpointManifest manifest, boolean retired) {
    Offer offer =
        offers.stream().filter(o -> o.download != null).findAny().orElseGet(() -> add(manifest));
    if (offer.download != null) {
      offer.whole = offer.download.describe().build();
    }
    offer.download = null;
    offer.retired = retired;
    offer.usedNanos = host.clock().nanos();
  }

  /** A receiver has found its copy damaged, which may have happened here. */
  void recheck(long checkpointId) {
    if (offers.stream().anyMatch(o -> o.manifest.getId() == checkpointId && o.download == null)) {
      host.checkpoints().recheck(checkpointId);
    }
    discard(checkpointId);
  }

  void discard(long checkpointId) {
    removeIf(offer -> offer.manifest.getId() == checkpointId);
  }

  /** For a disk that is short of space: keeps no files for receivers that have yet to ask. */
  void dropIdle(long now) {
    removeIf(
        offer ->
            offer.download == null
                && offer.unfinished.isEmpty()
                && (offer.retired || now - offer.usedNanos > SHORT_LINGER_NANOS));
  }

  /** Drops those that take so much room of their own, and returns their receivers. */
  List<String> dropCostly(Set<String> storeFiles, long leastBytes, Excuse excuse) {
    List<Offer> costly =
        offers.stream()
            .filter(offer -> offer.download == null && offer.bytesBeside(storeFiles) >= leastBytes)
            .filter(offer -> !offer.unfinished.isEmpty())
            .filter(
                offer ->
                    offer.unfinished.stream()
                        .noneMatch(id -> excuse.holds(id, offer.addedNanos, offer.usedNanos)))
            .toList();
    removeIf(costly::contains);
    return costly.stream().flatMap(offer -> offer.unfinished.stream()).toList();
  }

  void expire(long now) {
    if (!offers.isEmpty()) {
      removeIf(
          offer ->
              offer.download == null
                  && now - offer.usedNanos > (offer.retired ? RETIRED_LINGER_NANOS : LEASE_NANOS));
    }
  }

  private static boolean liesIn(CheckpointManifest manifest, ChunkRequest range) {
    return range.getFile() >= 0
        && range.getFile() < manifest.getFilesCount()
        && range.getOffset() >= 0
        && range.getOffset() <= manifest.getFiles(range.getFile()).getSize() - range.getLength();
  }

  void offer(CheckpointManifest manifest) {
    add(manifest);
  }

  private Offer add(CheckpointManifest manifest) {
    if (offers.size() == MAX_KEPT) {
      discard(Collections.min(offers, Comparator.comparingLong(o -> o.usedNanos)).manifest.getId());
    }
    offers.add(new Offer(manifest, host.clock().nanos()));
    return offers.getLast();
  }

  private void removeIf(Predicate<Offer> condition) {
    for (Iterator<Offer> all = offers.iterator(); all.hasNext(); ) {
      Offer offer = all.next();
      if (condition.test(offer)) {
        all.remove();
        if (offer.download == null) {
          host.checkpoints().release(offer.manifest.getId());
        }
      }
    }
  }
}

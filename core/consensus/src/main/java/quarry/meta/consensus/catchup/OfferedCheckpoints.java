package quarry.meta.consensus.catchup;

import static java.util.concurrent.TimeUnit.SECONDS;
import static quarry.meta.consensus.catchup.CatchUpLimits.LINGER_NANOS;
import static quarry.meta.consensus.catchup.CatchUpLimits.MAX_KEPT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Host;
import quarry.meta.consensus.wire.CheckpointFile;
import quarry.meta.consensus.wire.CheckpointManifest;
import quarry.meta.consensus.wire.ChunkRequest;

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

    Offer(CheckpointManifest manifest, long now) {
      this.manifest = manifest;
      this.addedNanos = now;
      this.usedNanos = now;
    }

    long bytesBeside(Set<String> storeFiles) {
      return manifest.getFilesList().stream()
          .filter(file -> !storeFiles.contains(file.getName()))
          .mapToLong(CheckpointFile::getSize)
          .sum();
    }

    /** A stalled download is not offered, which also dissolves any loop of receivers. */
    boolean covers(long index, long now) {
      return manifest.getStateMetadata().getPosition().getIndex() >= index
          && (download == null || !download.isStalled(now));
    }
  }

  private final Host host;

  /** Oldest first. */
  private final List<Offer> offers = new ArrayList<>();

  private boolean creating;

  OfferedCheckpoints(Host host) {
    this.host = host;
  }

  boolean covers(long index, long now) {
    return offers.stream().anyMatch(offer -> !offer.retired && offer.covers(index, now));
  }

  /** Returns the checkpoint that a receiver was given before, or else the newest, that will do. */
  @Nullable CheckpointManifest assign(String receiverId, long atLeastIndex, long now) {
    Offer chosen = null;
    for (Offer offer : offers) {
      boolean settled = chosen != null && chosen.unfinished.contains(receiverId);
      boolean open = !offer.retired || offer.unfinished.contains(receiverId);
      if (!settled && open && offer.covers(atLeastIndex, now)) {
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
                  && now - offer.usedNanos > (offer.retired ? RETIRED_LINGER_NANOS : LINGER_NANOS));
    }
  }

  private static boolean liesIn(CheckpointManifest manifest, ChunkRequest range) {
    return range.getFile() >= 0
        && range.getFile() < manifest.getFilesCount()
        && range.getOffset() >= 0
        && range.getOffset() <= manifest.getFiles(range.getFile()).getSize() - range.getLength();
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

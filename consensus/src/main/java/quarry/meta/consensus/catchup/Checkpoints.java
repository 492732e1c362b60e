package quarry.meta.consensus.catchup;

import static java.util.concurrent.TimeUnit.SECONDS;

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
import quarry.meta.consensus.wire.ChunkRequest;
import quarry.meta.consensus.wire.SnapshotManifest;

/** The checkpoints that a source keeps. Each pins files on disk, so they are few and expire. */
final class Checkpoints {
  /** Long enough for a receiver to restart and resume. */
  private static final long LINGER_NANOS = SECONDS.toNanos(60);

  /** More than the receivers served at once, so that the one to go is never in use. */
  private static final int MAX_KEPT = SnapshotSource.MAX_PLACES + 1;

  private static final class Kept {
    final SnapshotManifest manifest;
    final Set<String> unfinished = new LinkedHashSet<>();
    long usedNanos;

    Kept(SnapshotManifest manifest, long now) {
      this.manifest = manifest;
      this.usedNanos = now;
    }
  }

  private final Host host;

  /** Oldest first. */
  private final List<Kept> kept = new ArrayList<>();

  private boolean creating;

  Checkpoints(Host host) {
    this.host = host;
  }

  /**
   * Returns the checkpoint that a receiver was given before, or else the newest, if it includes the
   * index. Otherwise starts making one and returns null.
   */
  @Nullable SnapshotManifest assign(String receiverId, long atLeastIndex, long now) {
    Kept chosen = null;
    for (Kept candidate : kept) {
      boolean settled = chosen != null && chosen.unfinished.contains(receiverId);
      if (!settled && candidate.manifest.getBasis().getPosition().getIndex() >= atLeastIndex) {
        chosen = candidate;
      }
    }
    if (chosen == null) {
      create();
      return null;
    }
    finished(receiverId);
    chosen.unfinished.add(receiverId);
    chosen.usedNanos = now;
    return chosen.manifest;
  }

  /** Whether the range lies in a file that is kept; if so, the file stays for a while. */
  boolean use(ChunkRequest range, long now) {
    for (Kept candidate : kept) {
      SnapshotManifest manifest = candidate.manifest;
      if (manifest.getId() == range.getSnapshotId()
          && range.getFile() >= 0
          && range.getFile() < manifest.getFilesCount()) {
        candidate.usedNanos = now;
        long size = manifest.getFiles(range.getFile()).getSize();
        return range.getOffset() >= 0 && range.getOffset() <= size - range.getLength();
      }
    }
    return false;
  }

  void finished(String receiverId) {
    kept.forEach(candidate -> candidate.unfinished.remove(receiverId));
  }

  /** The receivers that could resume here. */
  List<String> unfinishedReceivers() {
    return kept.stream().flatMap(candidate -> candidate.unfinished.stream()).toList();
  }

  void discard(long snapshotId) {
    releaseIf(candidate -> candidate.manifest.getId() == snapshotId);
  }

  void expire(long now) {
    releaseIf(candidate -> now - candidate.usedNanos > LINGER_NANOS);
  }

  private void create() {
    if (!creating) {
      creating = true;
      host.snapshots().create(this::onCreated);
    }
  }

  private void onCreated(SnapshotManifest manifest) {
    creating = false;
    if (kept.size() == MAX_KEPT) {
      discard(Collections.min(kept, Comparator.comparingLong(k -> k.usedNanos)).manifest.getId());
    }
    kept.add(new Kept(manifest, host.clock().nanos()));
  }

  private void releaseIf(Predicate<Kept> condition) {
    for (Iterator<Kept> all = kept.iterator(); all.hasNext(); ) {
      Kept candidate = all.next();
      if (condition.test(candidate)) {
        all.remove();
        host.snapshots().release(candidate.manifest.getId());
      }
    }
  }
}

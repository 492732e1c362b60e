package quarry.meta.archive;

import java.util.List;
import quarry.meta.archive.wire.BaseFile;

/**
 * Decides what an archive may delete. One bad time source moves the log's time and the archiver's
 * wall clock together, so age is also counted on the archive's <i>steady clock</i>. That begins at
 * the log's time, is kept in the manifest, and advances only with the monotonic clock of a running
 * archiver. So it never counts more time than has passed.
 */
final class Retention {
  private Retention() {}

  /** The steady clock when the manifest was written. */
  static long steadyMs(Archive archive) {
    long stored = archive.manifest.getSteadyMs();
    return stored == 0 ? archive.end().timeMs() : stored;
  }

  /** The place of the newest base that is past the retention by all three clocks, or -1. */
  static int oldestBaseNeeded(Archive archive, long wallMs) {
    long retentionMs = archive.retention().toMillis();
    long horizonMs = Math.min(wallMs, archive.end().timeMs()) - retentionMs;
    long steadyHorizonMs = steadyMs(archive) - retentionMs;
    List<BaseFile> bases = archive.manifest.getBasesList();
    int oldest = bases.size() - 1;
    while (oldest >= 0
        && (bases.get(oldest).getAt().getTimeMs() > horizonMs
            || addedAtSteadyMs(bases.get(oldest)) > steadyHorizonMs)) {
      oldest--;
    }
    return oldest;
  }

  private static long addedAtSteadyMs(BaseFile base) {
    return base.getAddedAtSteadyMs() == 0 ? base.getAt().getTimeMs() : base.getAddedAtSteadyMs();
  }
}

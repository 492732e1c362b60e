package quarry.meta.archive;

import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import quarry.meta.archive.wire.ChangeFile;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.TimeStep;
import quarry.meta.protocol.UnwatchedTime;
import quarry.meta.protocol.wire.ChangeEntry;

/** Finds the index of a time in an archive, or says why wrong clocks leave it unknown. */
final class ArchiveTimes {
  private final Archive archive;
  private final ArchivedClocks clocks;

  ArchiveTimes(Archive archive) {
    this.archive = archive;
    this.clocks = new ArchivedClocks(archive);
  }

  /** See {@link Archive#indexAt}. */
  long indexAt(long timeMs) throws IOException {
    return firstEntryAfter(timeMs).getIndex() - 1;
  }

  /** See {@link Archive#indexAtMoment}. */
  long indexAtMoment(long timeMs) throws IOException {
    ChangeEntry next = firstEntryAfter(timeMs);
    long index = next.getIndex() - 1;
    // If the next entry was dated too late, it and others may have come before the moment.
    for (ChangeFile file : archive.files()) {
      Point start = Point.of(file.getStart());
      if (start.index() > index && start.timeMs() < next.getTimeMs()) {
        throw undated(timeMs, next, start, "the log's time was reset at " + start);
      }
    }
    for (ClockDoubt doubt : clocks.doubts()) {
      if (doubt.covers(timeMs)) {
        throw inDoubt(
            timeMs,
            index,
            doubt.isOpen()
                ? doubt.steps() + ", and `reset-time` has not confirmed their time"
                : "most voters' clocks may have been wrong from %s to %s"
                    .formatted(
                        Instant.ofEpochMilli(doubt.fromMs()), Instant.ofEpochMilli(doubt.toMs())));
      }
    }
    for (TimeStep reset : clocks.unjudgedResetsAfter(index)) {
      long sinceMs = reset.toMs() - TimeStep.DOUBT_MS;
      if (timeMs < sinceMs) {
        continue;
      }
      var jumps = new ArchivedSteps(archive).jumpsBefore(reset, sinceMs);
      if (next.getIndex() >= reset.firstInDoubt(jumps) || reset.mayUndoDrift(jumps)) {
        throw inDoubt(
            timeMs,
            index,
            "the log's time was reset by index %d, and may have been ahead already"
                .formatted(reset.position()));
      }
    }
    for (Gap hole : clocks.mayHideUnrecordedResets(index)) {
      if (followsJump(next, hole)) {
        String unknown =
            archive.manifest.hasOldReset()
                ? ""
                : " (a running archiver learns at its next base whether there was any)";
        throw inDoubt(
            timeMs,
            index,
            "the log's time had jumped, and the gap %s may hide a `reset-time` of release 0.2.0%s"
                .formatted(hole, unknown));
      }
    }
    refuseAfterUnjudgedJump(timeMs, next);
    if (!archive.witnessed().confirms(timeMs, timeMs + 1)) {
      throw inDoubt(timeMs, index, "the archiver's clock has not confirmed the log's time then");
    }
    return index;
  }

  /** Release 0.3.0 records no step of the clocks as a leader, and passes on none as a node. */
  private void refuseAfterUnjudgedJump(long timeMs, ChangeEntry next) throws IOException {
    long index = next.getIndex() - 1;
    long jumpMs = archive.manifest.getUnexplainedJumps().getFirstFromMs();
    if (archive.manifest.getUnexplainedJumps().getTotalMs() > TimeStep.RESTART_MS
        && timeMs >= jumpMs) {
      throw inDoubt(
          timeMs,
          index,
          "the log's time jumped at %s, and no node of 0.4.0 or later has told the archiver why"
              .formatted(Instant.ofEpochMilli(jumpMs)));
    }
    UnwatchedTime unwatched = UnwatchedTime.decode(archive.manifest.getUnwatchedTime());
    if (unwatched.isEmpty()) {
      return;
    }
    TimeStep moment = new TimeStep(next.getIndex(), next.getTimeMs(), next.getTimeMs());
    for (TimeStep jump : new ArchivedSteps(archive).jumpsBefore(moment, unwatched.fromMs())) {
      if (jump.isLong() && unwatched.overlaps(jump.fromMs(), jump.toMs())) {
        throw inDoubt(
            timeMs,
            index,
            ("the log's time jumped from %s to %s under an earlier release, and `reset-time` has"
                    + " not confirmed that as an outage")
                .formatted(Instant.ofEpochMilli(jump.fromMs()), Instant.ofEpochMilli(jump.toMs())));
      }
    }
  }

  /** Whether the entry comes with or after a jump that a reset in the hole can have undone. */
  private boolean followsJump(ChangeEntry entry, Gap hole) throws IOException {
    long lastResetMs = clocks.lastOldResetMs();
    long sinceMs = Math.min(hole.from().timeMs(), lastResetMs) - TimeStep.DOUBT_MS;
    if (entry.getTimeMs() < sinceMs) {
      return false;
    }
    TimeStep hidden = new TimeStep(hole.to().index(), hole.from().timeMs(), hole.to().timeMs());
    return new ArchivedSteps(archive)
        .jumpsBefore(hidden, sinceMs).stream()
            .filter(jump -> jump.toMs() >= sinceMs && jump.fromMs() <= lastResetMs)
            .anyMatch(jump -> jump.position() <= entry.getIndex());
  }

  private static IllegalArgumentException inDoubt(long timeMs, long index, String why) {
    return new IllegalArgumentException(
        "the archive cannot date %s: %s. Name the moment with --index: by the log's time it is %d"
            .formatted(Instant.ofEpochMilli(timeMs), why, index));
  }

  private ChangeEntry firstEntryAfter(long timeMs) throws IOException {
    ChangeEntry next = firstHeldEntryAfter(timeMs);
    long index = next.getIndex() - 1;
    Optional<Gap> hole = clocks.undoing(index, next.getTimeMs()).findFirst();
    if (hole.isPresent()) {
      String why = "it has a gap " + hole.get() + ", in which the log's time may have been reset";
      throw undated(timeMs, next, hole.get().to(), why);
    }
    return next;
  }

  /** The first reset may have left the clocks ahead, so the moment may lie up to the last. */
  private IllegalArgumentException undated(
      long timeMs, ChangeEntry next, Point firstReset, String why) {
    long lastIndex = next.getIndex() - 1;
    long lastReset =
        clocks
            .undoing(firstReset.index(), next.getTimeMs())
            .mapToLong(hole -> hole.to().index())
            .max()
            .orElse(firstReset.index());
    for (ChangeFile file : archive.files().reversed()) {
      Point end = Point.of(file.getEnd());
      if (end.index() > lastReset && end.timeMs() < next.getTimeMs() && mayEndWithReset(file)) {
        lastReset = end.index();
      }
    }
    return new IllegalArgumentException(
        "the archive cannot date %s: the clocks may have been ahead after index %d, and %s. Name the moment with --index: it lies from %d to %d"
            .formatted(Instant.ofEpochMilli(timeMs), lastIndex, why, lastIndex, lastReset));
  }

  private boolean mayEndWithReset(ChangeFile file) {
    try {
      return new ArchivedSteps(archive).resetEnding(file).isPresent();
    } catch (IOException damaged) {
      // A range that is too wide still holds the moment.
      return true;
    }
  }

  private ChangeEntry firstHeldEntryAfter(long timeMs) throws IOException {
    String asked = Instant.ofEpochMilli(timeMs).toString();
    ChangeFile file =
        archive.files().reversed().stream()
            .filter(candidate -> candidate.getStart().getTimeMs() <= timeMs)
            .findFirst()
            .orElseThrow(() -> archive.notHeld(asked, "it starts at " + archive.firstMoment()));
    // A log has no time until its first write. If it holds anything by then, it was restored.
    boolean isKnown = file.getStart().getTimeMs() != 0 || isEmptyAt(file.getStart().getIndex());
    try (BlockReader blocks = new BlockReader(archive.store, file)) {
      for (Block block; (block = blocks.next()) != null; ) {
        if (block.timeMs() <= timeMs) {
          isKnown |= block.timeMs() != 0;
          continue;
        }
        for (ChangeEntry entry : blocks.read(block).get().getEntriesList()) {
          if (entry.getTimeMs() <= timeMs) {
            isKnown |= entry.getTimeMs() != 0;
          } else if (isKnown) {
            // Every entry with a time is archived, so none before the first later one is later.
            return entry;
          } else {
            throw archive.notHeld(
                asked, "its first time is " + Instant.ofEpochMilli(entry.getTimeMs()));
          }
        }
      }
    }
    // Only a later entry shows that no more of this time are to come.
    throw archive.notHeld(asked, archive.whyEndsAt(file.getEnd().getIndex()));
  }

  /** A restored log begins after its backup's index, so one that has a first entry began empty. */
  private boolean isEmptyAt(long index) {
    return index == 0
        || archive.manifest.getBasesList().stream()
            .anyMatch(base -> base.getAt().getIndex() <= index && base.getDigest() == 0);
  }
}

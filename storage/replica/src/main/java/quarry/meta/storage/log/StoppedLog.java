package quarry.meta.storage.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Position;
import quarry.meta.files.Presence;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;
import quarry.meta.storage.format.SegmentStart;

/**
 * Reads what can be trusted of a log that no node has open, and changes no file. Unlike a starting
 * node it passes over damage: the hash chain shows which entries lead on from a position.
 */
public final class StoppedLog {
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  /** A segment whose start could be read, and the index after which its entries follow. */
  private record Part(SegmentFile file, long baseIndex) {}

  private final List<Part> parts = new ArrayList<>();
  private final List<String> problems = new ArrayList<>();
  private Position reached;
  private long lastIndexSeen;
  private boolean holdsStart;

  /** Hands on, in order, every entry that leads on from a position without a gap. */
  public static StoppedLog replay(Path folder, Position from, Consumer<Entry> each)
      throws IOException {
    StoppedLog log = new StoppedLog(from);
    log.findParts(folder);
    for (int part = 0; part < log.parts.size(); part++) {
      log.replay(part, each);
    }
    if (log.lastIndexSeen > log.reached.getIndex()) {
      log.problems.add(
          "the log goes on to index %d, but not from index %d"
              .formatted(log.lastIndexSeen, log.reached.getIndex()));
    }
    return log;
  }

  private StoppedLog(Position from) {
    this.reached = from;
  }

  /** The last entry that was handed on, or the starting position if there was none. */
  public Position reached() {
    return reached;
  }

  /** Whether a hash shows that the starting position is one of this log's. */
  public boolean holdsStart() {
    return holdsStart;
  }

  /** The highest index that its files speak of, whether or not that could be reached. */
  public long lastIndexSeen() {
    return lastIndexSeen;
  }

  /** What was found that could hide later entries. */
  public List<String> problems() {
    return List.copyOf(problems);
  }

  private void findParts(Path folder) throws IOException {
    List<SegmentFile> files = Presence.isDirectory(folder) ? SegmentFile.list(folder) : List.of();
    if (files.isEmpty()) {
      problems.add(folder + " holds no log");
    }
    for (SegmentFile file : files) {
      try {
        SegmentStart start = new SegmentScan(file, read(file).bytes()).start();
        if (start != null) {
          parts.add(new Part(file, start.getIndex()));
          holdsStart |= isReached(start.getIndex(), start.getHash());
        }
      } catch (DamagedDataException e) {
        problems.add(String.valueOf(e.getMessage()));
      }
    }
  }

  private void replay(int number, Consumer<Entry> each) throws IOException {
    Part part = parts.get(number);
    // A later segment voids the entries after its own base.
    long lastLive =
        parts.stream().skip(number + 1L).mapToLong(Part::baseIndex).min().orElse(Long.MAX_VALUE);
    lastIndexSeen = Math.max(lastIndexSeen, Math.min(part.baseIndex(), lastLive));
    if (lastLive <= reached.getIndex()) {
      return;
    }
    try {
      PatientRead read = read(part.file());
      if (!read.unreadable().isEmpty()) {
        problems.add(
            part.file().path() + " cannot be read at byte " + read.unreadable().getFirst());
      }
      SegmentScan scan = new SegmentScan(part.file(), read.bytes());
      scan.start();
      scan.entries(
          part.baseIndex() + 1,
          (entry, bytes) -> {
            if (entry.getIndex() <= lastLive) {
              offer(entry, each);
            }
          });
    } catch (DamagedDataException e) {
      problems.add(String.valueOf(e.getMessage()));
    }
  }

  private void offer(Entry entry, Consumer<Entry> each) {
    lastIndexSeen = Math.max(lastIndexSeen, entry.getIndex());
    if (HashChain.follows(reached, entry)) {
      each.accept(entry);
      reached = HashChain.positionOf(entry);
    }
    holdsStart |= isReached(entry.getIndex(), entry.getHash());
  }

  private boolean isReached(long index, long hash) {
    return index == reached.getIndex() && hash == reached.getHash();
  }

  private static PatientRead read(SegmentFile file) throws IOException {
    long size = Files.size(file.path());
    if (size > LogRecovery.MAX_FILE_BYTES) {
      throw file.damagedAt(LogRecovery.MAX_FILE_BYTES);
    }
    return PatientRead.of(
        (at, length) -> Disk.read(file.path(), at, length), (int) size, RETRY_PAUSE);
  }
}

package quarry.meta.faults.workload;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import quarry.meta.archive.Archive;
import quarry.meta.archive.Gap;
import quarry.meta.archive.Point;

/**
 * Gives an archive's gaps as its archiver made them, without the parts that it has since fetched
 * from within. Each ends at the pin from which the archiver went on. Thread-safe.
 */
final class WholeGaps {
  /** Where the archiver has been seen to go on after a gap. */
  private final NavigableSet<Long> ends = new TreeSet<>();

  /**
   * By the start of a part. Fixed at first sight, so that no later pin is taken for a gap's own.
   */
  private final Map<Long, Long> endsOfParts = new HashMap<>();

  /** The first entries that each gap still lacks, by the index at which the whole gap ends. */
  synchronized Map<Long, Gap> in(Archive archive) {
    List<Gap> missing = archive.missingEntries();
    // The start of a part has no hash.
    missing.stream().map(Gap::to).filter(to -> to.hash() != 0).forEach(to -> ends.add(to.index()));
    Map<Long, Gap> whole = new TreeMap<>();
    for (Gap gap : missing) {
      long to = gap.to().index();
      long end =
          ends.contains(to) ? to : endsOfParts.computeIfAbsent(to, _ -> pinFrom(to, archive));
      ends.add(end);
      whole.putIfAbsent(end, gap);
    }
    return whole;
  }

  /** A part may reach its gap's end before any look has shown that gap whole. */
  private long pinFrom(long index, Archive archive) {
    NavigableSet<Long> pins = new TreeSet<>(ends);
    Stream.concat(
            archive.awaitedPins().keySet().stream(), archive.bases().stream().map(Point::index))
        .forEach(pins::add);
    return Objects.requireNonNullElse(pins.ceiling(index), index);
  }
}

package quarry.meta.storage.log;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;
import quarry.meta.storage.format.SegmentStart;

/**
 * Which entry lies where, for the whole log. Recovery and the running log build it by the same
 * calls. Each segment's base is the last position of the one before. Not thread-safe.
 */
final class LogIndex {
  /** Consecutive records in one segment. */
  record Range(long sequence, int from, int to) {}

  private final List<Segment> segments = new ArrayList<>();
  private final List<Entry> membershipEntries = new ArrayList<>();
  private final MembershipsInForce inForce = new MembershipsInForce();
  private long resetSequence;

  /** The newest segment whose start does not name a membership. */
  private long namelessSequence;

  /** Whether the base was set by a reset, rather than by dropping segments. */
  boolean startsAtReset() {
    return oldestSequence() == resetSequence;
  }

  /** Whether it has no segment, and so no base. */
  boolean isEmpty() {
    return segments.isEmpty();
  }

  Position base() {
    return segments.getFirst().base();
  }

  Position last() {
    return newest().last();
  }

  Segment newest() {
    return segments.getLast();
  }

  long oldestSequence() {
    return segments.getFirst().sequence();
  }

  List<Entry> membershipEntries() {
    return List.copyOf(membershipEntries);
  }

  @Nullable ByteString membershipAt(long index) {
    return inForce.at(index);
  }

  void noteMembership(long index, Membership membership) {
    // It has been in force since its own entry, which may have been trimmed.
    inForce.set(Math.min(index, membership.getIndex()), membership.toByteString());
    membershipEntries.forEach(entry -> inForce.set(entry.getIndex(), entry.getPayload()));
    inForce.set(index, membership.toByteString());
  }

  /** The positions whose eras a segment needs, and cannot tell since it names no membership. */
  List<Position> namelessTermStarts() {
    return segments.stream()
        .filter(each -> each.sequence() <= namelessSequence)
        .filter(each -> each.count() > 0 && each.base().getIndex() > 0)
        .flatMap(each -> each.termStarts().stream())
        .toList();
  }

  boolean newestNamesMembership() {
    return newest().sequence() > namelessSequence;
  }

  /** Describes the segments for the cold log, as far as they have entries up to an index. */
  List<ColdSegment> detachedThrough(long end) {
    List<Segment> kept = new ArrayList<>(segments);
    kept.removeIf(segment -> segment.count() == 0 || segment.base().getIndex() >= end);
    if (!kept.isEmpty()
        && kept.getLast().sequence() <= namelessSequence
        && newestNamesMembership()
        && last().getIndex() <= end) {
      // It has no entries, but tells the eras of those before it.
      kept.add(newest());
    }
    return kept.stream()
        .map(each -> ColdSegment.detached(each, positionAt(Math.min(end, each.last().getIndex()))))
        .toList();
  }

  /** Whether the entry at an index is held. */
  boolean holds(long index) {
    return index > base().getIndex() && index <= last().getIndex();
  }

  Position positionAt(long index) {
    if (index == base().getIndex()) {
      return base();
    }
    return index == last().getIndex() ? last() : segmentOf(index).positionAt(index);
  }

  long bytesUpTo(long index) {
    return segments.stream().mapToLong(segment -> segment.bytesUpTo(index)).sum();
  }

  /** Adds a segment. It voids the entries after its base or, on a reset, every earlier segment. */
  void begin(Segment segment, SegmentStart start) {
    boolean reset = start.getReset();
    long baseIndex = segment.base().getIndex();
    if (reset) {
      resetSequence = segment.sequence();
    }
    if (reset || (!segments.isEmpty() && baseIndex < base().getIndex())) {
      segments.clear();
      inForce.clear();
    }
    inForce.forgetAfter(baseIndex);
    if (start.hasMembership()) {
      inForce.set(baseIndex, start.getMembership());
    } else {
      namelessSequence = segment.sequence();
    }
    for (Segment earlier : segments.reversed()) {
      if (earlier.last().getIndex() <= baseIndex) {
        break;
      }
      earlier.voidAfter(segment.base());
    }
    segments.add(segment);
    membershipEntries.removeIf(entry -> !holds(entry.getIndex()));
  }

  void add(Entry entry, int recordBytes) {
    newest().add(entry, recordBytes);
    if (entry.getKind() == Entry.Kind.MEMBERSHIP) {
      membershipEntries.add(entry);
      inForce.add(entry);
    }
  }

  /** Forgets whole segments, as {@code Log.compact} allows. Returns them, oldest first. */
  List<Segment> compact(long upToIndex, long keepBytes) {
    long kept = segments.stream().mapToLong(Segment::retainedBytes).sum();
    List<Segment> dropped = new ArrayList<>();
    while (segments.size() > 1
        && segments.getFirst().last().getIndex() <= upToIndex
        && kept - segments.getFirst().retainedBytes() >= keepBytes) {
      dropped.add(segments.removeFirst());
      kept -= dropped.getLast().retainedBytes();
    }
    membershipEntries.removeIf(entry -> !holds(entry.getIndex()));
    inForce.forgetBefore(base().getIndex());
    return dropped;
  }

  /** Finds at least the entry {@code from}, and as many more as fit, within one segment. */
  Range locate(long from, long to, int maxBytes) {
    Segment segment = segmentOf(from);
    long limit = Math.min(to, segment.last().getIndex());
    int start = segment.offsetOf(from);
    long last = from;
    while (last < limit && segment.offsetOf(last + 2) - start <= maxBytes) {
      last++;
    }
    return new Range(segment.sequence(), start, segment.offsetOf(last + 1));
  }

  private Segment segmentOf(long index) {
    if (!holds(index)) {
      throw new IllegalArgumentException(
          "entry %d is not in (%d, %d]".formatted(index, base().getIndex(), last().getIndex()));
    }
    // Nearly every look-up is close to the end.
    int i = segments.size() - 1;
    while (segments.get(i).base().getIndex() >= index) {
      i--;
    }
    return segments.get(i);
  }
}

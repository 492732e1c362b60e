package quarry.meta.storage.log;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Position;

/** The positions and offsets of one segment's live entries, at 12 bytes of memory each. */
final class Segment {
  /**
   * Toward retention an entry counts as at least this much. Otherwise a log of tiny entries would
   * need more heap for this index than a small node has.
   */
  private static final int MIN_RETAINED_BYTES_PER_ENTRY = 256;

  private final long sequence;
  private final TreeMap<Long, Long> termsByFirstIndex = new TreeMap<>();
  private Position base;
  private Position last;
  private long[] hashes = new long[16];

  /** Entry {@code i} lies between {@code offsets[i]} and {@code offsets[i + 1]}. */
  private int[] offsets = new int[hashes.length + 1];

  private int end;

  Segment(long sequence, Position base, int firstOffset) {
    this.sequence = sequence;
    this.base = base;
    this.last = base;
    this.end = firstOffset;
    offsets[0] = firstOffset;
  }

  long sequence() {
    return sequence;
  }

  Position base() {
    return base;
  }

  Position last() {
    return last;
  }

  /** Where the file's records end, void ones included. */
  int end() {
    return end;
  }

  int count() {
    return (int) (last.getIndex() - base.getIndex());
  }

  long bytesUpTo(long index) {
    int bytes = offsets[Math.clamp(index - base.getIndex(), 0, count())] - offsets[0];
    return bytes;
  }

  long retainedBytes() {
    return Math.max(offsets[count()] - offsets[0], (long) count() * MIN_RETAINED_BYTES_PER_ENTRY);
  }

  void add(Entry entry, int recordBytes) {
    int slot = count();
    if (slot == hashes.length) {
      hashes = Arrays.copyOf(hashes, slot + slot / 2);
      offsets = Arrays.copyOf(offsets, hashes.length + 1);
    }
    if (slot == 0 || entry.getTerm() != last.getTerm()) {
      termsByFirstIndex.put(entry.getIndex(), entry.getTerm());
    }
    end += recordBytes;
    hashes[slot] = entry.getHash();
    offsets[slot + 1] = end;
    last = position(entry.getIndex(), entry.getTerm(), entry.getHash());
  }

  /** Voids the entries after a position, which may lie before this segment. */
  void voidAfter(Position position) {
    last = position;
    if (position.getIndex() < base.getIndex()) {
      base = position;
    }
  }

  Position positionAt(long index) {
    long term = Objects.requireNonNull(termsByFirstIndex.floorEntry(index)).getValue();
    return position(index, term, hashes[slot(index)]);
  }

  /** Its base, and the first entry of each later term. */
  List<Position> termStarts() {
    Stream<Position> later =
        termsByFirstIndex.headMap(last.getIndex(), true).keySet().stream()
            .map(this::positionAt)
            .filter(start -> start.getTerm() != base.getTerm());
    return Stream.concat(Stream.of(base), later).toList();
  }

  /** The offset of an entry's record; one past the last entry gives the end of that one. */
  int offsetOf(long index) {
    return offsets[slot(index)];
  }

  private int slot(long index) {
    return (int) (index - base.getIndex() - 1);
  }

  static Position position(long index, long term, long hash) {
    return Position.newBuilder().setIndex(index).setTerm(term).setHash(hash).build();
  }
}

package quarry.meta.storage.log;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Position;
import quarry.meta.protocol.LogPosition;

/**
 * A segment of the {@link ColdLog}. Its file's name says all of this, so a start opens no file.
 *
 * @param lastIndex the file may go on with entries that were voided, or are of a later term
 * @param bytes where its records end
 * @param knownIndex the last entry that was known to be committed, here or in an earlier segment.
 *     Those after it have its term
 */
record ColdSegment(
    long baseIndex, long lastIndex, long lastHash, long sequence, int bytes, long knownIndex) {
  private static final Pattern NAME =
      Pattern.compile(
          "0(\\d{18})-(\\d{1,18})-([0-9a-f]{16})-(\\d{1,18})-(\\d{1,9})(?:-(\\d{1,18}))?\\.log");

  private static final int BUFFER_BYTES = 64 << 10;

  static final Comparator<ColdSegment> BY_END =
      Comparator.comparingLong(ColdSegment::lastIndex)
          .thenComparingLong(ColdSegment::baseIndex)
          .thenComparingLong(ColdSegment::lastHash)
          .thenComparingLong(ColdSegment::sequence)
          .thenComparingInt(ColdSegment::bytes)
          .thenComparingLong(ColdSegment::knownIndex);

  /** A search key, which {@link #BY_END} puts before every segment that ends at the index. */
  static ColdSegment firstEndingAt(long index) {
    return new ColdSegment(-1, index, 0, 0, 0, index);
  }

  static ColdSegment of(Segment dropped, Position last, long knownIndex) {
    return new ColdSegment(
        dropped.base().getIndex(),
        last.getIndex(),
        last.getHash(),
        dropped.sequence(),
        dropped.end(),
        Math.min(knownIndex, last.getIndex()));
  }

  static @Nullable ColdSegment named(Path file) {
    Matcher name = NAME.matcher(file.getFileName().toString());
    return name.matches()
        ? new ColdSegment(
            Long.parseLong(name.group(1)),
            Long.parseLong(name.group(2)),
            HexFormat.fromHexDigitsToLong(name.group(3)),
            Long.parseLong(name.group(4)),
            Integer.parseInt(name.group(5)),
            Long.parseLong(Objects.requireNonNullElse(name.group(6), name.group(2))))
        : null;
  }

  /** Names sort in log order. */
  Path in(Path folder) {
    return folder.resolve(
        String.format(
            Locale.ROOT,
            "%019d-%d-%016x-%d-%d%s.log",
            baseIndex,
            lastIndex,
            lastHash,
            sequence,
            bytes,
            isAllKnown() ? "" : "-" + knownIndex));
  }

  boolean isAllKnown() {
    return knownIndex == lastIndex;
  }

  /**
   * How far a committed log's eras prove its entries. An era lies within one term, and two entries
   * with the same index and term are the same.
   */
  long provenBy(LongUnaryOperator eraAt) {
    long era = eraAt.applyAsLong(knownIndex);
    long proven = knownIndex;
    while (era != LogPosition.UNKNOWN
        && proven < lastIndex
        && eraAt.applyAsLong(proven + 1) == era) {
      proven++;
    }
    return proven;
  }

  /**
   * Reads the entry {@code from}, and as many more as fit. With no index of offsets it walks the
   * records' lengths, which takes a small part of the time that decoding a page does.
   */
  List<Entry> read(Path path, long from, int maxBytes) throws IOException {
    SegmentFile file = new SegmentFile(path, sequence);
    int start = 0;
    int end = SegmentFormat.HEADER_BYTES;
    try (var in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(path), BUFFER_BYTES))) {
      in.skipNBytes(end);
      // The first record is the segment's start, and stands for its base.
      for (long index = baseIndex; index <= lastIndex; index++) {
        int length = in.readInt();
        if (length < 0 || length > bytes - end - SegmentFormat.FRAME_BYTES) {
          throw file.damagedAt(end);
        }
        int recordBytes = SegmentFormat.FRAME_BYTES + length;
        if (index == from) {
          start = end;
        } else if (index > from && end + recordBytes - start > maxBytes) {
          break;
        }
        in.skipNBytes(recordBytes - Integer.BYTES);
        end += recordBytes;
      }
    }
    // The lengths were unchecked, but a record's checksum covers its offset.
    List<Entry> entries = file.read(start, end);
    if (entries.getFirst().getIndex() != from || entries.getLast().getIndex() > lastIndex) {
      throw file.damagedAt(start);
    }
    return entries;
  }
}

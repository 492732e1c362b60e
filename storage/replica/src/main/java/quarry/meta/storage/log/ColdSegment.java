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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Position;

/**
 * A segment of the {@link ColdLog}. Its file's name says all of this, so a start opens no file.
 *
 * @param lastIndex the file may go on with entries that were voided
 * @param bytes where its records end
 * @param wasTrimmed whether the log dropped it after applying it. Any other may have entries that
 *     never committed, so it never counts as joined, and has a name that release 0.4.0 ignores
 */
record ColdSegment(
    long baseIndex, long lastIndex, long lastHash, long sequence, int bytes, boolean wasTrimmed) {
  private static final Pattern NAME =
      Pattern.compile(
          "0(\\d{18})-(\\d{1,18})-([0-9a-f]{16})-(\\d{1,18})-(\\d{1,9})(-detached)?\\.log");

  private static final int BUFFER_BYTES = 64 << 10;

  static final Comparator<ColdSegment> BY_END =
      Comparator.comparingLong(ColdSegment::lastIndex)
          .thenComparingLong(ColdSegment::baseIndex)
          .thenComparingLong(ColdSegment::lastHash)
          .thenComparingLong(ColdSegment::sequence)
          .thenComparingInt(ColdSegment::bytes)
          .thenComparing(ColdSegment::wasTrimmed);

  /** A search key, which {@link #BY_END} puts before every segment that ends at the index. */
  static ColdSegment firstEndingAt(long index) {
    return new ColdSegment(-1, index, 0, 0, 0, false);
  }

  static ColdSegment trimmed(Segment dropped) {
    return of(dropped, dropped.last(), true);
  }

  static ColdSegment detached(Segment dropped, Position last) {
    return of(dropped, last, false);
  }

  private static ColdSegment of(Segment dropped, Position last, boolean wasTrimmed) {
    return new ColdSegment(
        dropped.base().getIndex(),
        last.getIndex(),
        last.getHash(),
        dropped.sequence(),
        dropped.end(),
        wasTrimmed);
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
            name.group(6) == null)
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
            wasTrimmed ? "" : "-detached"));
  }

  boolean isEmpty() {
    return baseIndex == lastIndex;
  }

  boolean holds(long index) {
    return baseIndex < index && index <= lastIndex;
  }

  /**
   * Reads the entry {@code from}, and as many more up to {@code to} as fit. With no index of
   * offsets it walks the records' lengths, which takes a small part of the time that decoding a
   * page does.
   */
  List<Entry> read(Path path, long from, long to, int maxBytes) throws IOException {
    SegmentFile file = new SegmentFile(path, sequence);
    int start = 0;
    int end = SegmentFormat.HEADER_BYTES;
    try (var in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(path), BUFFER_BYTES))) {
      in.skipNBytes(end);
      // The first record is the segment's start, and stands for its base.
      for (long index = baseIndex; index <= to; index++) {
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
    if (entries.getFirst().getIndex() != from || entries.getLast().getIndex() > to) {
      throw file.damagedAt(start);
    }
    return entries;
  }
}

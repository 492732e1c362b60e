package quarry.meta.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.storage.format.SegmentStart;
import quarry.meta.storage.log.SegmentFormat.Frame;

/** Walks the records of one segment at start, and tells a torn tail from damage. */
final class SegmentScan {
  /** The least that a disk writes whole. */
  private static final int SECTOR_BYTES = 512;

  /** So many zeros at a sector's end are taken for a write that stopped there, and not for data. */
  private static final int CUT_BYTES = 16;

  private final SegmentFile file;
  private final ByteBuffer bytes;
  private final SegmentFormat format;
  private int end = SegmentFormat.HEADER_BYTES;

  SegmentScan(SegmentFile file, ByteBuffer bytes) throws IOException {
    this.file = file;
    this.bytes = bytes;
    this.format = SegmentFormat.fromHeader(bytes, file.sequence(), file.path());
  }

  long salt() {
    return format.salt();
  }

  /** The end of the start record and the entries read so far. */
  int end() {
    return end;
  }

  /** Reads the first record. Null means that the segment was never used, or is torn there. */
  @Nullable SegmentStart start() throws IOException {
    Frame frame = format.get(bytes, end, end);
    if (frame == null) {
      requireTear();
      return null;
    }
    end += frame.bytes();
    return frame.parse(SegmentStart.parser(), file.path());
  }

  /** Passes on each entry, with its record's size, up to the first that is not whole. */
  void entries(long firstIndex, ObjIntConsumer<Entry> each) throws IOException {
    for (long index = firstIndex; ; index++) {
      Frame frame = format.get(bytes, end, end);
      if (frame == null) {
        requireTear();
        return;
      }
      if (!frame.body().hasRemaining()) {
        requireNothingDurableIsLost();
        return;
      }
      Entry entry = frame.parse(Entry.parser(), file.path());
      if (entry.getIndex() != index || index <= 0) {
        throw file.damagedAt(end);
      }
      each.accept(entry, frame.bytes());
      end += frame.bytes();
    }
  }

  /** Whether an unfinished write follows the records read, once they have all been read. */
  boolean isTorn() {
    return format.get(bytes, end, end) == null && zerosBefore(bytes.limit()) > end;
  }

  /**
   * Nothing is ever overwritten, so what a write did not reach is zeros, or past the file's end. A
   * bad record with no such gap was written whole, and has been damaged since.
   */
  private void requireTear() throws IOException {
    int body = format.bodyLength(bytes, end, end);
    int from = body < 0 ? end : end + SegmentFormat.FRAME_BYTES;
    long to = (long) end + SegmentFormat.FRAME_BYTES + Math.max(body, 0);
    if (to <= bytes.limit() && !hasGap(from, (int) to)) {
      throw file.damagedAt(end);
    }
    requireNothingDurableIsLost();
  }

  private boolean hasGap(int from, int to) {
    for (int sector = from - from % SECTOR_BYTES; sector < to; sector += SECTOR_BYTES) {
      int sectorEnd = Math.min(sector + SECTOR_BYTES, bytes.limit());
      int zeros = zerosBefore(sectorEnd);
      if (zeros <= Math.max(sector, end) || Math.min(sectorEnd, to) - zeros >= CUT_BYTES) {
        return true;
      }
    }
    return false;
  }

  /** Where the run of zeros that ends at an offset begins, but not before the last good record. */
  private int zerosBefore(int offset) {
    int at = offset;
    while (at > end && bytes.get(at - 1) == 0) {
      at--;
    }
    return at;
  }

  /** Writes between two syncs reach the disk in any order, so valid records may follow a tear. */
  private void requireNothingDurableIsLost() throws IOException {
    for (int at = end + 1; at < bytes.limit(); at++) {
      Frame frame = format.get(bytes, at, at);
      if (frame != null && frame.durableOffset() > end) {
        throw file.damagedAt(end);
      }
    }
  }
}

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
  private final SegmentFile file;
  private final ByteBuffer bytes;
  private final SegmentFormat format;
  private int end = SegmentFormat.HEADER_BYTES;
  private int durableOffset = SegmentFormat.HEADER_BYTES;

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

  /** How much the records read so far say had been synced. */
  int durableOffset() {
    return durableOffset;
  }

  /** Reads the first record. Null means that the segment was never used, or is torn there. */
  @Nullable SegmentStart start() throws IOException {
    Frame frame = format.get(bytes, end, end);
    if (frame == null) {
      requireNothingDurableIsLost();
      return null;
    }
    end += frame.bytes();
    return frame.parse(SegmentStart.parser(), file.path());
  }

  /** Passes on each entry, with its record's size, up to the first that is not whole. */
  void entries(long firstIndex, ObjIntConsumer<Entry> each) throws IOException {
    for (long index = firstIndex; ; index++) {
      Frame frame = format.get(bytes, end, end);
      if (frame == null || !frame.body().hasRemaining()) {
        requireNothingDurableIsLost();
        return;
      }
      Entry entry = frame.parse(Entry.parser(), file.path());
      if (entry.getIndex() != index || index <= 0) {
        throw file.damagedAt(end);
      }
      each.accept(entry, frame.bytes());
      end += frame.bytes();
      durableOffset = frame.durableOffset();
    }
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

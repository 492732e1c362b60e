package quarry.meta.storage.log;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Position;
import quarry.meta.storage.StoredFile;
import quarry.meta.storage.format.SegmentStart;
import quarry.meta.storage.log.SegmentFormat.Frame;

/** Walks the records of one segment at start, and tells a torn tail from damage. */
final class SegmentScan {
  /** The least that a disk writes whole. */
  private static final int SECTOR_BYTES = 512;

  /** So many zeros at a record's end, with nothing after, are taken for a write that stopped. */
  private static final int CUT_BYTES = 16;

  private final SegmentFile file;
  private final ByteBuffer bytes;
  private final SegmentFormat format;
  private int end = SegmentFormat.HEADER_BYTES;
  private Position last = Position.getDefaultInstance();

  SegmentScan(SegmentFile file, ByteBuffer bytes) throws IOException {
    this(file, bytes, SegmentFormat.fromHeader(bytes, file.sequence(), file.path()));
  }

  private SegmentScan(SegmentFile file, ByteBuffer bytes, SegmentFormat format) {
    this.file = file;
    this.bytes = bytes;
    this.format = format;
  }

  /** Also reads a segment whose header is damaged. */
  static SegmentScan forRescue(SegmentFile file, ByteBuffer bytes) throws IOException {
    return new SegmentScan(
        file, bytes, SegmentFormat.forRescue(bytes, file.sequence(), file.path()));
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
      if (format.frameMask() != 0) {
        // A torn write leaves the header alone.
        throw file.damagedAt(end);
      }
      requireTear();
      return null;
    }
    end += frame.bytes();
    SegmentStart start = frame.parse(SegmentStart.parser(), file.path());
    last = Segment.position(start.getIndex(), start.getTerm(), start.getHash());
    return start;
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
      last = HashChain.positionOf(entry);
      end += frame.bytes();
    }
  }

  /** After damage was thrown, moves to the next whole entry. Returns its index, or 0 if none. */
  long skipDamage() throws IOException {
    for (int at = end + 1; at < bytes.limit(); at++) {
      Frame frame = format.get(bytes, at, at);
      if (frame != null && frame.body().hasRemaining()) {
        end = at;
        return frame.parse(Entry.parser(), file.path()).getIndex();
      }
    }
    return 0;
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
    if (to <= bytes.limit()
        && !isUnwritten()
        && (!hasGap(from, (int) to)
            || (body < 0 && hasOneFlippedFrameBit())
            || (body > 0 && hasOneFlippedBit(from, (int) to)))) {
      throw file.damagedAt(end);
    }
    requireNothingDurableIsLost();
  }

  /** A frame has many bits set. One stray bit in space that was never written costs nothing. */
  private boolean isUnwritten() {
    return Long.bitCount(bytes.getLong(end)) + Long.bitCount(bytes.getLong(end + Long.BYTES)) <= 1;
  }

  private boolean hasGap(int from, int to) {
    return IntStream.rangeClosed(from / SECTOR_BYTES, (to - 1) / SECTOR_BYTES)
        .anyMatch(sector -> isInGap(Math.min((sector + 1) * SECTOR_BYTES, to) - 1, to));
  }

  /** Whether a byte of the bad record, which ends at an offset, may never have reached the disk. */
  private boolean isInGap(int at, int to) {
    int sector = at - at % SECTOR_BYTES;
    if (zerosBefore(Math.min(sector + SECTOR_BYTES, bytes.limit())) <= Math.max(sector, end)) {
      return true;
    }
    return at >= to - SECTOR_BYTES && zerosBefore(bytes.limit()) <= Math.min(at, to - CUT_BYTES);
  }

  /**
   * Callers' data can be zeros too. The record was whole if flipping one bit outside the gaps makes
   * it the next entry of the hash chain.
   */
  private boolean hasOneFlippedBit(int from, int to) {
    ByteBuffer body = bytes.slice(from, to - from);
    int difference = SegmentFormat.bodyChecksum(bytes, end) ^ StoredFile.checksum(body.duplicate());
    long bit = FlippedBit.find(difference, to - from);
    if (bit < 0 || isInGap(from + (int) (bit / 8), to)) {
      return false;
    }
    byte[] mended = new byte[to - from];
    body.get(mended);
    mended[(int) (bit / 8)] ^= (byte) (1 << (bit % 8));
    try {
      return HashChain.follows(last, Entry.parseFrom(mended));
    } catch (InvalidProtocolBufferException e) {
      return false;
    }
  }

  /**
   * A frame begins with zeros, which look like a gap at a sector's end. The record was whole if
   * flipping one bit of the frame outside the gaps satisfies both checksums.
   */
  private boolean hasOneFlippedFrameBit() {
    int bodyAt = end + SegmentFormat.FRAME_BYTES;
    for (int bit = 0; bit < 8 * SegmentFormat.FRAME_BYTES; bit++) {
      byte[] frame = new byte[SegmentFormat.FRAME_BYTES];
      bytes.get(end, frame);
      frame[bit / 8] ^= (byte) (1 << (bit % 8));
      ByteBuffer mended = ByteBuffer.wrap(frame);
      int body = format.bodyLength(mended, 0, end);
      if (body >= 0 && body <= bytes.limit() - bodyAt) {
        return !isInGap(end + bit / 8, bodyAt + body)
            && SegmentFormat.bodyChecksum(mended, 0)
                == StoredFile.checksum(bytes.slice(bodyAt, body));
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

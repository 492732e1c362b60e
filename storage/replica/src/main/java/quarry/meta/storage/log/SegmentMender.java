package quarry.meta.storage.log;

import static java.nio.file.StandardOpenOption.WRITE;
import static quarry.meta.storage.log.SegmentFormat.FRAME_BYTES;
import static quarry.meta.storage.log.SegmentFormat.HEADER_BYTES;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.history.Stretch;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StoredFile;
import quarry.meta.storage.format.SegmentStart;
import quarry.meta.storage.log.SegmentFormat.Frame;

/**
 * Finds the flipped bits of a segment that may be the last copy of its changes: at most one in each
 * header, frame or body. An entry counts as mended only if the hash chain agrees too.
 */
final class SegmentMender {
  private final SegmentFile file;
  private final InputStream in;
  private final long lastIndex;
  private final TreeMap<Integer, Byte> corrections = new TreeMap<>();

  /** The end of what is sound once it is corrected. */
  private int end;

  /** Of the sound entries up to {@link #lastIndex}. */
  private @Nullable Stretch outline;

  private SegmentMender(SegmentFile file, InputStream in, long lastIndex) {
    this.file = file;
    this.in = in;
    this.lastIndex = lastIndex;
  }

  /** The right bytes by their offsets, up to the first damage of another kind. */
  static Map<Integer, Byte> correctionsOf(SegmentFile file) throws IOException {
    SegmentMender mender = walked(file, 0);
    return mender.corrections.headMap(mender.end);
  }

  /** Outlines the entries up to an index, or to damage that cannot be mended. Changes nothing. */
  static @Nullable Stretch outlineOf(SegmentFile file, long lastIndex) throws IOException {
    return walked(file, lastIndex).outline;
  }

  private static SegmentMender walked(SegmentFile file, long lastIndex) throws IOException {
    try (var in = new BufferedInputStream(Files.newInputStream(file.path()))) {
      SegmentMender mender = new SegmentMender(file, in, lastIndex);
      try {
        mender.walk();
      } catch (DamagedDataException _) {
        // The records end here, or the caller will find the damage.
      }
      return mender;
    }
  }

  /** Returns whether it changed anything. It need not be durable, since it can be done again. */
  static boolean mendInPlace(Disk disk, SegmentFile file) throws IOException {
    Map<Integer, Byte> corrections = correctionsOf(file);
    for (Map.Entry<Integer, Byte> each : corrections.entrySet()) {
      try (FileChannel channel = FileChannel.open(disk.held(file.path()), WRITE)) {
        Disk.write(channel, ByteBuffer.wrap(new byte[] {each.getValue()}), each.getKey());
      }
    }
    return !corrections.isEmpty();
  }

  private void walk() throws IOException {
    ByteBuffer header = take(HEADER_BYTES);
    flipUntil(header, () -> isHeader(header));
    SegmentFormat format = SegmentFormat.fromHeader(header, file.sequence(), file.path());
    end = HEADER_BYTES;
    Frame first = takeRecord(format);
    SegmentStart start = first.parse(SegmentStart.parser(), file.path());
    Position last = Segment.position(start.getIndex(), start.getTerm(), start.getHash());
    end += first.bytes();
    Stretch sound =
        Stretch.after(
            last, start.hasMembership() ? Membership.parseFrom(start.getMembership()) : null);
    outline = sound;
    while (true) {
      Frame record = takeRecord(format);
      Entry entry = record.parse(Entry.parser(), file.path());
      if (corrections.ceilingKey(end + FRAME_BYTES) != null && !HashChain.follows(last, entry)) {
        return;
      }
      if (entry.getIndex() == sound.last().getIndex() + 1 && entry.getIndex() <= lastIndex) {
        sound = sound.with(entry);
        outline = sound;
      }
      last = HashChain.positionOf(entry);
      end += record.bytes();
    }
  }

  private Frame takeRecord(SegmentFormat format) throws IOException {
    ByteBuffer frame = take(FRAME_BYTES);
    flipUntil(frame, () -> format.bodyLength(frame, 0, end) >= 0);
    ByteBuffer body = take(format.bodyLength(frame, 0, end));
    int difference = SegmentFormat.bodyChecksum(frame, 0) ^ StoredFile.checksum(body.duplicate());
    if (difference != 0) {
      long bit = FlippedBit.find(difference, body.limit());
      if (bit < 0) {
        throw file.damagedAt(end);
      }
      corrections.put(end + FRAME_BYTES + (int) (bit / 8), flip(body, bit));
    }
    return new Frame(body, 0);
  }

  /** Tries each bit of a header or frame. */
  private void flipUntil(ByteBuffer part, BooleanSupplier isSound) throws DamagedDataException {
    if (isSound.getAsBoolean()) {
      return;
    }
    for (int bit = 0; bit < 8 * part.limit(); bit++) {
      byte flipped = flip(part, bit);
      if (isSound.getAsBoolean()) {
        corrections.put(end + bit / 8, flipped);
        return;
      }
      flip(part, bit);
    }
    throw file.damagedAt(end);
  }

  private boolean isHeader(ByteBuffer header) {
    try {
      SegmentFormat.fromHeader(header, file.sequence(), file.path());
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private ByteBuffer take(int length) throws IOException {
    byte[] bytes = in.readNBytes(length);
    if (bytes.length < length) {
      throw file.damagedAt(end);
    }
    return ByteBuffer.wrap(bytes);
  }

  private static byte flip(ByteBuffer bytes, long bit) {
    int at = (int) (bit / 8);
    bytes.put(at, (byte) (bytes.get(at) ^ (1 << (bit % 8))));
    return bytes.get(at);
  }
}

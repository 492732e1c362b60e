package quarry.meta.storage.log;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.StoredFile;
import quarry.meta.storage.format.SegmentHeader;

/**
 * The bytes of one segment: a fixed-size header, then records, each framed as
 *
 * <pre>body length | durable offset | CRC32C of the body | CRC32C of the frame</pre>
 *
 * <p>The durable offset says how much of the file had been synced when the record was written. A
 * bad record is therefore provably damage, not a torn write, if any later record says that it had
 * been synced. The frame's checksum also covers the record's offset and the segment's random salt,
 * so that neither a misplaced block nor a payload can pass for a record.
 *
 * <p>The first record is a {@code SegmentStart}, and the others are entries. A clean stop adds an
 * empty record, only to vouch for the last sync.
 *
 * @param frameMask 0, unless it stands in for a lost salt
 */
record SegmentFormat(long salt, int frameMask) {
  static final int HEADER_BYTES = 30;
  static final int FRAME_BYTES = 16;
  private static final int LARGE_BYTES = 1 << 20;

  private static final StoredFile<SegmentHeader> HEADER =
      new StoredFile<>("QLOG", SegmentHeader.parser());

  /** A record that passed its checksums. */
  record Frame(ByteBuffer body, int durableOffset) {
    int bytes() {
      return FRAME_BYTES + body.limit();
    }

    <M> M parse(Parser<M> parser, Path file) throws DamagedDataException {
      try {
        // A large record shares the buffer, which is never reused, to spare the heap a copy.
        CodedInputStream in = UnsafeByteOperations.unsafeWrap(body.duplicate()).newCodedInput();
        in.enableAliasing(body.limit() > LARGE_BYTES);
        return parser.parseFrom(in);
      } catch (InvalidProtocolBufferException e) {
        throw new DamagedDataException(file + " holds a record that cannot be parsed", e);
      }
    }
  }

  SegmentFormat(long salt) {
    this(salt, 0);
  }

  static int recordBytes(MessageLite body) {
    return FRAME_BYTES + body.getSerializedSize();
  }

  /** The sequence and the salt must not be zero, which protobuf would leave out. */
  ByteBuffer header(long sequence) {
    return HEADER.encode(SegmentHeader.newBuilder().setSequence(sequence).setSalt(salt).build());
  }

  static SegmentFormat fromHeader(ByteBuffer segment, long sequence, Path file) throws IOException {
    ByteBuffer bytes = segment.slice(0, Math.min(segment.limit(), HEADER_BYTES));
    SegmentHeader header = HEADER.decode(bytes, "the header of " + file);
    if (header.getSequence() != sequence) {
      throw new DamagedDataException(file + " holds segment " + header.getSequence());
    }
    return new SegmentFormat(header.getSalt());
  }

  /** As {@link #fromHeader}, but does without a header that fails its checksum. */
  static SegmentFormat forRescue(ByteBuffer segment, long sequence, Path file) throws IOException {
    try {
      HEADER.decode(
          segment.slice(0, Math.min(segment.limit(), HEADER_BYTES)), "the header of " + file);
    } catch (DamagedDataException damage) {
      return fromRecords(segment).orElseThrow(() -> damage);
    }
    return fromHeader(segment, sequence, file);
  }

  /**
   * A CRC is linear, so a salt changes the same bits of every frame's checksum. The last whole
   * record shows which: an earlier one could be a caller's bytes within a damaged record.
   */
  private static Optional<SegmentFormat> fromRecords(ByteBuffer in) {
    int last = -1;
    for (int at = HEADER_BYTES; at < in.limit() - FRAME_BYTES; at++) {
      int length = in.getInt(at);
      if (length > 0
          && length <= in.limit() - at - FRAME_BYTES
          && hasPossibleDurableOffset(in, at, at)
          && bodyChecksum(in, at) == StoredFile.checksum(in.slice(at + FRAME_BYTES, length))) {
        last = at;
        at += FRAME_BYTES + length - 1;
      }
    }
    return last < 0
        ? Optional.empty()
        : Optional.of(
            new SegmentFormat(
                0, in.getInt(last + 12) ^ new SegmentFormat(0).frameChecksum(in, last, last)));
  }

  /** Adds a record to a buffer that has room for it. */
  void put(ByteBuffer out, MessageLite body, int fileOffset, int durableOffset) throws IOException {
    int at = out.position();
    int length = body.getSerializedSize();
    CodedOutputStream encoder = CodedOutputStream.newInstance(out.slice(at + FRAME_BYTES, length));
    body.writeTo(encoder);
    encoder.flush();
    int bodyChecksum = StoredFile.checksum(out.slice(at + FRAME_BYTES, length));
    out.putInt(length).putInt(durableOffset).putInt(bodyChecksum);
    out.putInt(frameChecksum(out, at, fileOffset)).position(at + FRAME_BYTES + length);
  }

  /** Returns the record at a place in a buffer, or null if there is no whole, valid one. */
  @Nullable Frame get(ByteBuffer in, int at, int fileOffset) {
    int length = bodyLength(in, at, fileOffset);
    if (length < 0 || length > in.limit() - at - FRAME_BYTES) {
      return null;
    }
    ByteBuffer body = in.slice(at + FRAME_BYTES, length);
    return in.getInt(at + 8) == StoredFile.checksum(body.duplicate())
        ? new Frame(body, in.getInt(at + 4))
        : null;
  }

  /**
   * What the frame at a place says of its body, or a negative number if there is no valid frame.
   */
  int bodyLength(ByteBuffer in, int at, int fileOffset) {
    if (in.limit() - at < FRAME_BYTES) {
      return -1;
    }
    boolean valid =
        hasPossibleDurableOffset(in, at, fileOffset)
            && in.getInt(at + 12) == frameChecksum(in, at, fileOffset);
    return valid ? in.getInt(at) : -1;
  }

  /** The body's checksum, from a valid frame. */
  static int bodyChecksum(ByteBuffer in, int at) {
    return in.getInt(at + 8);
  }

  private static boolean hasPossibleDurableOffset(ByteBuffer in, int at, int fileOffset) {
    int durableOffset = in.getInt(at + 4);
    return durableOffset >= HEADER_BYTES && durableOffset <= fileOffset;
  }

  private int frameChecksum(ByteBuffer bytes, int at, int fileOffset) {
    ByteBuffer covered = ByteBuffer.allocate(24);
    covered
        .putLong(salt)
        .putInt(fileOffset)
        .putLong(bytes.getLong(at))
        .putInt(bytes.getInt(at + 8));
    return StoredFile.checksum(covered.flip()) ^ frameMask;
  }
}

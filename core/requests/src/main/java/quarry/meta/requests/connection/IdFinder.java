package quarry.meta.requests.connection;

import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import quarry.meta.protocol.wire.Request;

/**
 * Picks the id out of a request that is passing by in pieces and is not kept. The id may come last,
 * and protobuf's own readers cannot stop and wait for the next piece.
 */
final class IdFinder {
  private static final int NO_TAG = -1;

  /**
   * A request has a few dozen tags and numbers at its top level. Looking at each byte of megabytes
   * of them would hold up every other caller on the loop.
   */
  private static final int MAX_BYTES_READ = 4096;

  private int bytesRead;
  private long id;
  private int tag = NO_TAG;
  private long varint;
  private int shift;
  private long toSkip;

  void scan(ByteBuf piece) {
    while (piece.isReadable() && bytesRead < MAX_BYTES_READ) {
      if (toSkip > 0) {
        int bytes = (int) Math.min(toSkip, piece.readableBytes());
        piece.skipBytes(bytes);
        toSkip -= bytes;
        continue;
      }
      bytesRead++;
      byte next = piece.readByte();
      varint |= (next & 0x7FL) << shift;
      shift += 7;
      if (next >= 0) {
        onVarint(varint);
        varint = 0;
        shift = 0;
      }
    }
  }

  /** Zero if there was none. */
  long found() {
    return id;
  }

  private void onVarint(long value) {
    if (tag == NO_TAG) {
      switch (WireFormat.getTagWireType((int) value)) {
        case WireFormat.WIRETYPE_FIXED64 -> toSkip = Long.BYTES;
        case WireFormat.WIRETYPE_FIXED32 -> toSkip = Integer.BYTES;
        default -> tag = (int) value;
      }
      return;
    }
    if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
      toSkip = value;
    } else if (WireFormat.getTagFieldNumber(tag) == Request.ID_FIELD_NUMBER) {
      id = value;
    }
    tag = NO_TAG;
  }
}

package quarry.meta.storage.rocks;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import quarry.meta.storage.StoredFile;

/**
 * One block of a MANIFEST, framed as RocksDB's {@code db/log_format.h} defines. A record is one or
 * more fragments, and no fragment crosses a block's end.
 */
final class ManifestBlock {
  static final int BYTES = 32 << 10;

  /** A masked CRC32C, two bytes of length, and the type. */
  private static final int HEADER_BYTES = 7;

  private static final int CHECKSUM_MASK = 0xa282ead8;

  // The types of fragment that end a record.
  private static final byte FULL = 1;
  private static final byte LAST = 4;

  private final byte[] bytes;
  private final ByteBuffer view;

  /** Takes over the array, which is short only for the last block. */
  ManifestBlock(byte[] bytes) {
    this.bytes = bytes;
    this.view = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  byte[] bytes() {
    return bytes;
  }

  /** Returns the offset of the first fragment that is not whole, or else the block's length. */
  int walk(IntConsumer onRecordEnd) {
    int at = 0;
    while (isIntact(at)) {
      byte type = bytes[at + HEADER_BYTES - 1];
      at = endOf(at);
      if (type == FULL || type == LAST) {
        onRecordEnd.accept(at);
      }
    }
    return BYTES - at < HEADER_BYTES ? bytes.length : at;
  }

  /** Mends each fragment whose checksum shows one flipped bit. Returns whether there was any. */
  boolean mend() {
    boolean isMended = false;
    while (mendFragment(walk(_ -> {}))) {
      isMended = true;
    }
    return isMended;
  }

  /** Whether the fragment there has a type that RocksDB never writes to a manifest. */
  boolean hasForeignType(int at) {
    int typeAt = at + HEADER_BYTES - 1;
    return typeAt < bytes.length && Byte.toUnsignedInt(bytes[typeAt]) > LAST;
  }

  /**
   * Whether the fragment there has neither a length nor a type, which RocksDB takes for padding.
   */
  boolean isPadding(int at) {
    return at + HEADER_BYTES <= bytes.length && isZero(at + Integer.BYTES, at + HEADER_BYTES);
  }

  boolean isZeroAfterHeader(int at) {
    return isZero(at + HEADER_BYTES, bytes.length);
  }

  boolean isZero() {
    return isZero(0, bytes.length);
  }

  private boolean isZero(int from, int to) {
    return IntStream.range(from, to).allMatch(i -> bytes[i] == 0);
  }

  private boolean mendFragment(int at) {
    int to = at + HEADER_BYTES > bytes.length ? at : Math.min(bytes.length, endOf(at));
    for (int i = at; i < to; i++) {
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        bytes[i] ^= (byte) (1 << bit);
        if (isIntact(at)) {
          return true;
        }
        bytes[i] ^= (byte) (1 << bit);
      }
    }
    return false;
  }

  private boolean isIntact(int at) {
    if (at + HEADER_BYTES > bytes.length || endOf(at) > bytes.length) {
      return false;
    }
    int typeAt = at + HEADER_BYTES - 1;
    int checksum = StoredFile.checksum(view.slice(typeAt, endOf(at) - typeAt));
    return view.getInt(at) == Integer.rotateRight(checksum, 15) + CHECKSUM_MASK;
  }

  private int endOf(int at) {
    return at + HEADER_BYTES + Short.toUnsignedInt(view.getShort(at + Integer.BYTES));
  }
}

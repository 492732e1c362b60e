package quarry.meta.gateway.s3;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.protocol.wire.Write;

/** The bytes of a put or a part on their way to a store's data layer. It measures them. */
final class StoreBody extends InputStream {
  /** As in S3, for one put or part. */
  private static final long MAX_BYTES = 5L << 30;

  private final InputStream bytes;
  private final OptionalLong statedSize;
  private final MessageDigest md5 = BodyChecksum.digest("MD5");
  private long size;
  private @Nullable String etag;
  private @Nullable Refusal fault;

  StoreBody(InputStream bytes, OptionalLong statedSize) {
    requireFit(statedSize.orElse(0));
    this.bytes = bytes;
    this.statedSize = statedSize;
  }

  private static void requireFit(long size) {
    if (size > MAX_BYTES) {
      throw new Refusal(400, "EntityTooLarge", "a put or a part takes up to 5 GiB");
    }
  }

  /** Returns the put or part with the body's size. Until its end, that is the stated one, or 0. */
  Write sized(Write write) {
    long known = etag == null ? statedSize.orElse(0) : size;
    Write.Builder sized = write.toBuilder();
    if (write.hasPut()) {
      sized.getPutBuilder().getRecordBuilder().setSize(known);
    } else {
      sized.getPutPartBuilder().getPartBuilder().setSize(known);
    }
    return sized.build();
  }

  /** Returns the body's MD5, for which it drops whatever has not been read. */
  String etag() throws IOException {
    while (etag == null) {
      transferTo(OutputStream.nullOutputStream());
    }
    return etag;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int most) throws IOException {
    if (fault != null) {
      throw fault;
    }
    try {
      return etag == null ? measure(into, offset, bytes.read(into, offset, most)) : -1;
    } catch (Refusal refusal) {
      fault = refusal;
      throw refusal;
    }
  }

  private int measure(byte[] piece, int offset, int count) {
    if (count >= 0) {
      size += count;
      requireFit(size);
      md5.update(piece, offset, count);
    } else if (size == statedSize.orElse(size)) {
      etag = HexFormat.of().formatHex(md5.digest());
    } else {
      throw new Refusal(400, "IncompleteBody", "the body is not of the stated length");
    }
    return count;
  }
}

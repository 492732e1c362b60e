package quarry.meta.gateway.s3;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import quarry.meta.gateway.http.Refusal;

/** One of the checksums with which SDKs protect a body, while that body is read. */
record BodyChecksum(String header, Consumer<ByteBuffer> update, Supplier<byte[]> result) {
  static final String HEADER_PREFIX = "x-amz-checksum-";

  /** Begins the checksum of a {@code Content-MD5} or {@code x-amz-checksum-*} header. */
  static BodyChecksum of(String header) {
    return switch (header.toLowerCase(Locale.ROOT)) {
      case "content-md5", HEADER_PREFIX + "md5" -> of(header, digest("MD5"));
      case HEADER_PREFIX + "sha1" -> of(header, digest("SHA-1"));
      case HEADER_PREFIX + "sha256" -> of(header, digest("SHA-256"));
      case HEADER_PREFIX + "sha512" -> of(header, digest("SHA-512"));
      case HEADER_PREFIX + "crc32" -> of(header, new CRC32());
      case HEADER_PREFIX + "crc32c" -> of(header, new CRC32C());
      case HEADER_PREFIX + "crc64nvme" -> {
        Crc64Nvme crc = new Crc64Nvme();
        yield new BodyChecksum(header, crc::update, crc::result);
      }
      default -> throw Refusal.notImplemented("the checksum " + header);
    };
  }

  private static BodyChecksum of(String header, MessageDigest digest) {
    return new BodyChecksum(header, digest::update, digest::digest);
  }

  private static BodyChecksum of(String header, Checksum crc) {
    return new BodyChecksum(
        header,
        crc::update,
        () -> ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).array());
  }

  /** Returns the value that the header has for the bytes so far. Call it once. */
  String value() {
    return Base64.getEncoder().encodeToString(result.get());
  }

  /** Refuses unless the bytes so far match the header's value. */
  void check(String claimed) {
    if (!value().equals(claimed)) {
      throw new Refusal(400, "BadDigest", "the body does not match its " + header);
    }
  }

  static MessageDigest digest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has " + algorithm, e);
    }
  }

  /** The JDK has no CRC-64, and the AWS CLI sends this one by default. */
  private static final class Crc64Nvme {
    private static final long REFLECTED_POLYNOMIAL = 0x9a6c9329ac4bc9b5L;
    private static final long[] TABLE = LongStream.range(0, 256).map(Crc64Nvme::ofByte).toArray();

    private long crc = -1;

    private static long ofByte(long value) {
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        value = (value >>> 1) ^ (REFLECTED_POLYNOMIAL & -(value & 1));
      }
      return value;
    }

    void update(ByteBuffer bytes) {
      while (bytes.hasRemaining()) {
        crc = TABLE[(int) (crc ^ bytes.get()) & 0xff] ^ (crc >>> Byte.SIZE);
      }
    }

    byte[] result() {
      return ByteBuffer.allocate(Long.BYTES).putLong(~crc).array();
    }
  }
}

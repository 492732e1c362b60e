package quarry.meta.gateway.s3;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.Locale;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import quarry.meta.gateway.http.Refusal;

/** The checksums with which SDKs protect a body. */
final class BodyChecksum {
  static final String HEADER_PREFIX = "x-amz-checksum-";

  /** Reflected. The JDK has no CRC-64, and the AWS CLI sends this one by default. */
  private static final long CRC64_NVME_POLYNOMIAL = 0x9a6c9329ac4bc9b5L;

  private BodyChecksum() {}

  /** Refuses unless the body matches a {@code Content-MD5} or {@code x-amz-checksum-*} header. */
  static void check(String header, String base64, byte[] body) {
    if (!of(header, body).equals(base64)) {
      throw new Refusal(400, "BadDigest", "the body does not match its " + header);
    }
  }

  /** Returns the value that such a header has for this body. */
  static String of(String header, byte[] body) {
    byte[] checksum =
        switch (header.toLowerCase(Locale.ROOT)) {
          case "content-md5", HEADER_PREFIX + "md5" -> digest("MD5").digest(body);
          case HEADER_PREFIX + "sha1" -> digest("SHA-1").digest(body);
          case HEADER_PREFIX + "sha256" -> digest("SHA-256").digest(body);
          case HEADER_PREFIX + "sha512" -> digest("SHA-512").digest(body);
          case HEADER_PREFIX + "crc32" -> crc32(new CRC32(), body);
          case HEADER_PREFIX + "crc32c" -> crc32(new CRC32C(), body);
          case HEADER_PREFIX + "crc64nvme" -> crc64Nvme(body);
          default -> throw Refusal.notImplemented("the checksum " + header);
        };
    return Base64.getEncoder().encodeToString(checksum);
  }

  static MessageDigest digest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has " + algorithm, e);
    }
  }

  private static byte[] crc32(java.util.zip.Checksum crc, byte[] body) {
    crc.update(body);
    return ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).array();
  }

  private static byte[] crc64Nvme(byte[] body) {
    long crc = -1;
    for (byte b : body) {
      crc ^= b & 0xff;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        crc = (crc >>> 1) ^ (CRC64_NVME_POLYNOMIAL & -(crc & 1));
      }
    }
    return ByteBuffer.allocate(Long.BYTES).putLong(~crc).array();
  }
}

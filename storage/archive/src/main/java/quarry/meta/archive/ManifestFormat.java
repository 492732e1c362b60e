package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import quarry.meta.archive.wire.Manifest;

/** The bytes of a manifest. Its version is that of the whole archive's layout. */
final class ManifestFormat {
  private static final int FOLDER_VERSION = 3;

  /** The same layout, which is only read. */
  private static final int OLDEST_VERSION = 1;

  /** Files may have a {@code name}, and then each of their blocks is an object. */
  private static final int BUCKET_VERSION = 2;

  /** "QMAM". */
  private static final int MAGIC = 0x514d414d;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private ManifestFormat() {}

  static byte[] forFolder(Manifest manifest) {
    return encode(manifest, FOLDER_VERSION);
  }

  static byte[] forBucket(Manifest manifest) {
    return encode(manifest, BUCKET_VERSION);
  }

  private static byte[] encode(Manifest manifest, int version) {
    ByteString body = manifest.toByteString();
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + body.size() + Integer.BYTES);
    body.copyTo(bytes.putInt(MAGIC).putInt(version));
    return bytes.putInt(Block.checksum(bytes.slice(0, bytes.position()))).array();
  }

  static Manifest decode(byte[] stored, String name, boolean isInBucket) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(stored);
    int end = bytes.limit() - Integer.BYTES;
    if (end < HEADER_BYTES
        || bytes.getInt(0) != MAGIC
        || bytes.getInt(end) != Block.checksum(bytes.slice(0, end))) {
      throw new IOException(name + " is damaged: it fails its checksum");
    }
    int version = bytes.getInt(Integer.BYTES);
    if (version != FOLDER_VERSION
        && version != OLDEST_VERSION
        && !(isInBucket && version == BUCKET_VERSION)) {
      throw new IOException(
          "%s has format version %d, but this release reads only versions %d and %d, and in a bucket also version %d"
              .formatted(name, version, OLDEST_VERSION, FOLDER_VERSION, BUCKET_VERSION));
    }
    return Manifest.parseFrom(bytes.slice(HEADER_BYTES, end - HEADER_BYTES));
  }
}

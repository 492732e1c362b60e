package quarry.meta.gateway.s3;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The checksums of a store's newest parts, which their upload's completion names again. No record
 * holds them, so one that is not here is computed from the part's blob. Thread-safe.
 */
public final class PartChecksums {
  /** Five of the longest uploads, in about 15 MB. */
  private static final int MAX_ENTRIES = 50_000;

  private static final int PIECE_BYTES = 64 << 10;

  /** The etag names the bytes, and no other upload can have the id. */
  record Key(long uploadId, String etag, String header) {}

  /** Opens a part's bytes. Returns null if they have gone. */
  interface Blob {
    @Nullable InputStream open() throws IOException;
  }

  private final SequencedMap<Key, String> known = new LinkedHashMap<>();

  synchronized void remember(Key key, String value) {
    known.putLast(key, value);
    if (known.size() > MAX_ENTRIES) {
      known.pollFirstEntry();
    }
  }

  private synchronized @Nullable String recall(Key key) {
    return known.get(key);
  }

  /** Null if the part has gone. What it computes is kept, so a retry goes on from there. */
  @Nullable String of(Key key, Blob blob) throws IOException {
    String value = recall(key);
    if (value != null) {
      return value;
    }
    BodyChecksum checksum = BodyChecksum.of(key.header());
    try (InputStream bytes = blob.open()) {
      if (bytes == null) {
        return null;
      }
      byte[] piece = new byte[PIECE_BYTES];
      for (int count = bytes.read(piece); count >= 0; count = bytes.read(piece)) {
        checksum.update().accept(ByteBuffer.wrap(piece, 0, count));
      }
    }
    value = checksum.value();
    remember(key, value);
    return value;
  }
}

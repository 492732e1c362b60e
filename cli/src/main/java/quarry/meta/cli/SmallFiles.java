package quarry.meta.cli;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import quarry.meta.protocol.Limits;

/** Reads the files that options name. */
final class SmallFiles {
  private SmallFiles() {}

  static ByteString attributes(Path file) throws IOException {
    return read(file, Limits.ATTRIBUTES_BYTES, "an object's attributes hold no more");
  }

  /** Refuses a longer file, with the advice, and reads no more of it than shows that. */
  static ByteString read(Path file, int maxBytes, String advice) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(maxBytes + 1);
      if (bytes.length > maxBytes) {
        throw new IllegalArgumentException(
            "%s is over %d KiB; %s".formatted(file, maxBytes >> 10, advice));
      }
      return ByteString.copyFrom(bytes);
    }
  }
}

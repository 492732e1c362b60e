package quarry.meta.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;

/**
 * Reads one {@code aws-chunked} body: chunks, an empty chunk, then perhaps a checksum trailer. In
 * the signed forms, each part's signature covers the one before. A chunk's bytes are passed on
 * before its signature is checked.
 */
final class ChunkedPayload {
  private static final Pattern CHUNK_HEAD =
      Pattern.compile("([0-9a-fA-F]{1,7})(?:;chunk-signature=([0-9a-f]{64}))?\r\n");
  private static final String TRAILER_SIGNATURE = "x-amz-trailer-signature:";
  private static final int MAX_LINE_BYTES = 128;
  private static final int MAX_TRAILER_BYTES = 1024;

  private final InputStream sent;
  private final Signature signature;
  private final MessageDigest sha256 = BodyChecksum.digest("SHA-256");

  /** Null when the chunks are unsigned. */
  private final @Nullable SigningKey key;

  private String lastSignature;
  private String chunkSignature = "";
  private int chunkBytesLeft;

  ChunkedPayload(InputStream sent, Signature signature, @Nullable SigningKey key) {
    this.sent = sent;
    this.signature = signature;
    this.key = key;
    this.lastSignature = signature.value();
  }

  /** As {@link InputStream#read(byte[], int, int)}. After -1, call only {@link #readTrailer}. */
  int read(byte[] into, int offset, int most) throws IOException {
    if (chunkBytesLeft == 0) {
      Matcher head = CHUNK_HEAD.matcher(readLine());
      if (!head.matches()) {
        throw incomplete("a chunk has no valid size line");
      }
      chunkBytesLeft = Integer.parseInt(head.group(1), 16);
      chunkSignature = String.valueOf(head.group(2));
      if (chunkBytesLeft == 0) {
        checkChunk();
        return -1;
      }
    }
    int count = sent.read(into, offset, Math.min(most, chunkBytesLeft));
    if (count < 0 || (count == chunkBytesLeft && !readLine().equals("\r\n"))) {
      throw incomplete("a chunk is not as long as it says");
    }
    chunkBytesLeft -= count;
    if (key != null) {
      sha256.update(into, offset, count);
    }
    if (chunkBytesLeft == 0) {
      checkChunk();
    }
    return count;
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    int next = 0;
    while (next != '\n' && line.length() < MAX_LINE_BYTES) {
      next = sent.read();
      if (next < 0) {
        break;
      }
      line.append((char) next);
    }
    return line.toString();
  }

  private void checkChunk() {
    if (key != null) {
      String hashes = SignatureChecker.EMPTY_SHA256 + '\n' + hashSoFar();
      key.check(signature, "-PAYLOAD", lastSignature + '\n' + hashes, chunkSignature);
      lastSignature = chunkSignature;
    }
  }

  private String hashSoFar() {
    return HexFormat.of().formatHex(sha256.digest());
  }

  /** Returns the value of the checksum that was announced, or the empty string if none was. */
  String readTrailer(@Nullable String checksumName) throws IOException {
    String rest = new String(sent.readNBytes(MAX_TRAILER_BYTES), ISO_8859_1);
    List<String> lines = rest.lines().filter(line -> !line.isEmpty()).toList();
    if (sent.read() >= 0 || (checksumName == null && !lines.isEmpty())) {
      throw incomplete("there are bytes after its last chunk");
    } else if (checksumName == null) {
      return "";
    }
    String label = checksumName + ':';
    if (lines.size() != (key == null ? 1 : 2)
        || !lines.getFirst().regionMatches(true, 0, label, 0, label.length())) {
      throw incomplete("its trailer is not the " + checksumName + " that was announced");
    }
    if (key != null) {
      sha256.update((lines.getFirst() + '\n').getBytes(ISO_8859_1));
      String claimed = lines.getLast().replace(TRAILER_SIGNATURE, "").trim();
      key.check(signature, "-TRAILER", lastSignature + '\n' + hashSoFar(), claimed);
    }
    return lines.getFirst().substring(label.length()).trim();
  }

  static Refusal incomplete(String why) {
    return new Refusal(400, "IncompleteBody", "the aws-chunked body is malformed: " + why);
  }
}

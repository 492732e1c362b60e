package quarry.meta.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;

/** Decides which of a command's files have the encoding that the user has named. */
final class Encodings {
  /** Holds the format's name in an export's first line. */
  private static final int HEAD_CHARS = 200;

  private Encodings() {}

  /**
   * Returns a file's encoding. UTF-8 decodes without error in most others, as other keys.
   *
   * @param isAlone whether the user can have meant no other file
   */
  static Charset of(Path file, Charset named, boolean isAlone) throws IOException {
    if (named.equals(UTF_8)) {
      return named;
    }
    try (TextFile text = TextFile.open(file, UTF_8)) {
      BufferedReader chars = new BufferedReader(text);
      char[] head = new char[HEAD_CHARS];
      chars.mark(HEAD_CHARS);
      String start = new String(head, 0, Math.max(0, chars.read(head)));
      chars.reset();
      if (text.hasMark || start.contains('"' + ExportFormat.NAME + '"')) {
        return UTF_8;
      } else if (!isAlone && isUtf8BeyondAscii(text, chars)) {
        throw new IllegalArgumentException(
            "%s is valid UTF-8, which reads differently as %s; give each encoding its own command"
                .formatted(file, named));
      }
    }
    return named;
  }

  private static boolean isUtf8BeyondAscii(TextFile text, BufferedReader chars) throws IOException {
    boolean isBeyond = false;
    for (String line = chars.readLine(); line != null; line = chars.readLine()) {
      text.endRow();
      if (!TextFile.isWellFormed(line)) {
        return false;
      }
      isBeyond = isBeyond || line.chars().anyMatch(each -> each > Byte.MAX_VALUE);
    }
    return isBeyond;
  }
}

package quarry.meta.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Strict decoding: a replacement character in place of bad bytes would name another key. */
public final class Utf8 {
  private Utf8() {}

  /** Decodes the first {@code length} bytes, or refuses, naming {@code what} they were. */
  public static String decode(byte[] bytes, int length, String what) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, 0, length)).toString();
    } catch (CharacterCodingException e) {
      throw Refusal.invalidArgument(what + " is not valid UTF-8");
    }
  }
}

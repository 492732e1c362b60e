package quarry.meta.gateway.s3;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.codec.DecoderException;
import org.apache.commons.codec.net.QuotedPrintableCodec;
import quarry.meta.gateway.http.Refusal;

/** RFC 2047's words, in which S3 carries text that does not fit in a header. */
final class EncodedWords {
  /** A word stands apart from other text, and the spaces between two words are not text. */
  private static final Pattern WORD =
      Pattern.compile(
          "(?<!\\S)=\\?([\\w.:-]+)\\?([BbQq])\\?([!->@-~]*)\\?=(?!\\S)"
              + "(?:[ \t]+(?==\\?[\\w.:-]+\\?[BbQq]\\?[!->@-~]*\\?=(?!\\S)))?");

  private EncodedWords() {}

  /** Returns the text itself if a header carries it unchanged, or else one word. */
  static String encodeIfNeeded(String text) {
    return isPrintableAscii(text) && !text.startsWith(" ") && !text.endsWith(" ")
        ? text
        : "=?UTF-8?B?" + Base64.getEncoder().encodeToString(text.getBytes(UTF_8)) + "?=";
  }

  static boolean isPrintableAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) < ' ' || text.charAt(i) > '~') {
        return false;
      }
    }
    return true;
  }

  /** Replaces each word with its text, or refuses, naming {@code what} the value is. */
  static String decode(String value, String what) {
    return WORD.matcher(value)
        .replaceAll(
            word ->
                Matcher.quoteReplacement(text(word.group(1), word.group(2), word.group(3), what)));
  }

  private static String text(String charset, String coding, String coded, String what) {
    try {
      byte[] bytes =
          coding.equalsIgnoreCase("B")
              ? Base64.getDecoder().decode(coded)
              : QuotedPrintableCodec.decodeQuotedPrintable(
                  coded.replace('_', ' ').getBytes(US_ASCII));
      return Charset.forName(charset).newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (IllegalArgumentException | DecoderException | CharacterCodingException e) {
      throw Refusal.invalidArgument(what + " has an RFC 2047 word that is not valid " + charset);
    }
  }
}

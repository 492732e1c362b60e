package quarry.meta.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;

/** Encodes callers' text exactly or not at all. Java would turn half a surrogate pair into "?". */
final class Utf8 {
  private Utf8() {}

  static ByteString encode(String text) {
    return UnsafeByteOperations.unsafeWrap(checked(text).getBytes(UTF_8));
  }

  static String checked(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        if (!Character.isSupplementaryCodePoint(text.codePointAt(i))) {
          throw new IllegalArgumentException("Not Unicode: half a surrogate pair at index " + i);
        }
        i++;
      }
    }
    return text;
  }
}

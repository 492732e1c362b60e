package quarry.meta.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.util.AsciiString;
import java.util.List;
import org.junit.jupiter.api.Test;

/** HTTP/2 gives values as bytes, which are checked where they lie. */
class HeaderBytesTest {
  @Test
  void everyByteIsJudgedAsNettyJudgesItAtEachPlace() {
    for (char c = 0; c < 256; c++) {
      for (int length : List.of(7, 8, 9, 16, 21)) {
        for (int place = 0; place < length; place++) {
          String text = "a".repeat(place) + c + "~".repeat(length - place - 1);
          boolean isValid = HttpHeaderValidationUtil.validateValidHeaderValue(text) < 0;
          AsciiString slice = new AsciiString("abc" + text).subSequence(3, 3 + length, false);
          for (CharSequence value : List.of(text, slice)) {
            assertThat(catchThrowable(() -> HeaderValues.check(value)) == null)
                .as("byte %d at %d of %d", (int) c, place, length)
                .isEqualTo(isValid);
          }
        }
      }
    }
  }
}

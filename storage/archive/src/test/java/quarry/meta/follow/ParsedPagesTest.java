package quarry.meta.follow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.wire.ChangePage;

class ParsedPagesTest {
  private final ParsedPages pages = new ParsedPages();

  @Test
  void everyReaderGetsItsOwnBodysPageHoweverFarBehind() throws InvalidProtocolBufferException {
    List<ByteString> bodies = LongStream.range(0, 600).mapToObj(ParsedPagesTest::body).toList();
    for (int index : new Random(1).ints(5000, 0, bodies.size()).toArray()) {
      assertThat(pages.parse(bodies.get(index)).getLastIndex()).isEqualTo(index);
    }
  }

  /** A collection may come between two parses, but not between every two. */
  @Test
  void aBodyIsParsedOnceForReadersThatKeepUp() throws InvalidProtocolBufferException {
    int shared = 0;
    for (int index = 1; index <= 100; index++) {
      ByteString body = body(index);
      ChangePage first = pages.parse(body);
      shared +=
          System.identityHashCode(first) == System.identityHashCode(pages.parse(body)) ? 1 : 0;
    }
    assertThat(shared).isGreaterThan(50);
  }

  private static ByteString body(long lastIndex) {
    return ChangePage.newBuilder().setLastIndex(lastIndex).build().toByteString();
  }
}

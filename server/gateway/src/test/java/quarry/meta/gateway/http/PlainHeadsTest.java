package quarry.meta.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The model is Netty's own decoder. Any difference from it could let a request be smuggled. */
class PlainHeadsTest {
  private static final String HEAD = "HEAD /a?b=c HTTP/1.1\r\nHost: h:1\r\nX-a: b, c\r\n\r\n";
  private static final String GET = "GET / HTTP/1.1\r\n\r\n";
  private static final List<String> PIECES =
      List.of(
          HEAD,
          HEAD,
          HEAD,
          GET,
          "PUT /a HTTP/1.1\r\nContent-Length: " + GET.length() + "\r\n\r\n",
          "PUT /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n12\r\n",
          "\r\n0\r\n\r\n",
          "PUT /a HTTP/1.1\r\n",
          "\r\n");
  private static final List<String> DAMAGE =
      List.of(
          "",
          " ",
          ":",
          "\t",
          "\r",
          "\n",
          "\r\n",
          "\0",
          "\u007f",
          "\u00ff",
          "a",
          "(",
          "\r\ncontent-length: 18",
          "\r\nTransfer-Encoding: chunked",
          "\r\nx-a: again");

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aConnectionsRequestsAreThoseThatNettyReads(long seed) {
    Random random = new Random(seed);
    int plain = 0;
    for (int round = 0; round < 5000; round++) {
      List<String> reads = random.ints(4).mapToObj(_ -> damagedPiece(random)).toList();

      assertThat(decode(new RequestDecoder(new EmbeddedChannel(), () -> {}), reads))
          .as("%s", reads)
          .isEqualTo(decode(new HttpRequestDecoder(), reads));
      plain += PlainHeads.read(bytes(reads.getFirst())) == null ? 0 : 1;
    }
    assertThat(plain).isGreaterThan(1000);
  }

  private static String damagedPiece(Random random) {
    StringBuilder piece = new StringBuilder(PIECES.get(random.nextInt(PIECES.size())));
    while (random.nextInt(3) == 0 && !piece.isEmpty()) {
      int at = random.nextInt(piece.length());
      piece.replace(at, at + random.nextInt(2), DAMAGE.get(random.nextInt(DAMAGE.size())));
    }
    return piece.toString();
  }

  private static ByteBuf bytes(String text) {
    return Unpooled.copiedBuffer(text, ISO_8859_1);
  }

  private static List<String> decode(ChannelHandler decoder, List<String> reads) {
    EmbeddedChannel channel = new EmbeddedChannel(decoder);
    reads.forEach(read -> channel.writeInbound(bytes(read)));
    channel.finish();
    List<String> seen = new ArrayList<>();
    for (HttpObject message; (message = channel.readInbound()) != null; ) {
      seen.add(message.decoderResult().isSuccess() + " " + (message instanceof LastHttpContent));
      if (message instanceof HttpRequest head) {
        seen.add(head.method() + " " + head.uri() + " " + head.protocolVersion());
        head.headers().forEach(header -> seen.add(header.getKey() + "=" + header.getValue()));
      }
      if (message instanceof HttpContent piece) {
        seen.add(piece.content().toString(ISO_8859_1));
        piece.release();
      }
    }
    return seen;
  }
}

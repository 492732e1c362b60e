package quarry.meta.gateway;

import static io.netty.handler.codec.http2.Http2Flags.END_HEADERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import quarry.meta.gateway.S3Signer.Framing;
import quarry.meta.protocol.ChannelBudgets;
import quarry.meta.protocol.budget.Budget;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.protocol.call.Call;
import software.amazon.awssdk.http.SdkHttpMethod;

class S3Http2Test {
  @Test
  void signedPutsToVirtualHostsMayBeInterleaved() throws IOException {
    List<Call> calls = new ArrayList<>();
    EmbeddedChannel channel = new EmbeddedChannel();
    Budget budget = new Budget(BudgetLimits.of(256 << 20, 64));
    new S3Api(
            new S3Api.Node("n", "cluster", List::of),
            calls::add,
            new TestCredentials(),
            InstantSource.system())
        .install(channel.pipeline(), ChannelBudgets.open(budget, channel));
    String[] first = put("one.localhost/%C3%A9", "first");
    String[] second = put("two.localhost/b", "second");

    Http2Frames frames = new Http2Frames();
    frames.head(1, headOf(first[0]), END_HEADERS).head(3, headOf(second[0]), END_HEADERS);
    frames.data(3, second[1], true).data(1, first[1], true);
    frames.request(5, headOf(first[0]), first[1].replace("first", "other"));
    channel.writeInbound(Unpooled.wrappedBuffer(frames.take()));

    assertThat(calls)
        .map(call -> call.request().getWrite())
        .map(write -> write.getBucket() + "/" + write.getPut().getRecord().getKey().toStringUtf8())
        .containsExactly("two/b", "one/é");
    channel.finishAndReleaseAll();
  }

  /** Returns the head and the body, as HTTP/1.1. */
  private static String[] put(String address, String body) throws IOException {
    return S3Signer.sign(SdkHttpMethod.PUT, address, body, Framing.SIGNED_CHUNKS)
        .split("\r\n\r\n", 2);
  }

  private static Http2Headers headOf(String http1) {
    Http2Headers head =
        new DefaultHttp2Headers().method("PUT").scheme("http").path(http1.split(" ", 3)[1]);
    for (String line : http1.lines().skip(2).toList()) {
      String[] header = line.split(": ", 2);
      head.add(
          header[0].equals("Host") ? ":authority" : header[0].toLowerCase(Locale.ROOT), header[1]);
    }
    return head;
  }
}

package quarry.meta.gateway;

import static io.netty.handler.codec.http2.Http2Flags.END_HEADERS;
import static io.netty.handler.codec.http2.Http2Flags.END_STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.Http2Headers;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever becomes of other streams, a sound request on the same connection is answered. */
class Http2BystanderTest extends Http2Fixture {
  private final List<Integer> others = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("http2.seeds", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void streamsFailAloneAndGiveEverythingBack(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    frames.closeWindows().openWindow(0);
    begin(random);
    for (int step = 0; step < 400; step++) {
      int other = others.get(random.nextInt(Math.max(0, others.size() - 8), others.size()));
      switch (random.nextInt(12)) {
        case 0 -> frames.reset(other);
        case 1, 2 -> frames.data(other, random.nextBoolean() ? KEY : "{", random.nextBoolean());
        case 3 -> frames.head(other, head(random), END_HEADERS | END_STREAM);
        case 4 -> frames.openWindow(other);
        case 5 -> exchange();
        case 6 -> answerAll();
        case 7 -> pass(random.nextInt(20));
        case 8 -> assertAReadIsAnswered();
        default -> begin(random);
      }
    }
    exchange();
    answerAll();
    pass(61);
    exchange();
    assertThat(budget.usedBytes()).isZero();
    assertEveryStreamIsFree();
  }

  /** HAProxy sends one for a request whose head it has not sent. */
  @Test
  void aResetOfAStreamThatWasNeverOpenedEndsNoOther() {
    ask("stat", "writer");
    int waiting = lastStream;
    lastStream += 2;
    frames.reset(lastStream);
    exchange();
    answerAll();

    assertThat(exchange()).contains(waiting + ": body");
    assertAReadIsAnswered();
  }

  private void begin(SplittableRandom random) {
    lastStream += 2;
    others.add(lastStream);
    frames.head(lastStream, head(random), END_HEADERS | (random.nextInt(3) == 0 ? END_STREAM : 0));
  }

  private static Http2Headers head(SplittableRandom random) {
    String token = List.of("writer", "reader", "wrong").get(random.nextInt(3));
    Http2Headers head = Http2Frames.post(random.nextBoolean() ? "stat" : "delete", token);
    while (random.nextBoolean()) {
      switch (random.nextInt(8)) {
        case 0 -> head.set("expect", "100-continue");
        case 1 -> head.setInt("content-length", 1 << random.nextInt(18));
        case 2 -> head.set("content-length", random.nextBoolean() ? "99999999999" : "-x");
        case 3 -> head.set("Upper", "case");
        case 4 -> head.set("host", "elsewhere");
        case 5 -> head.set("note", "a".repeat(random.nextInt(20_000)));
        case 6 -> head.remove(":method");
        default -> head.method("GET").path("/healthz");
      }
    }
    return head;
  }
}

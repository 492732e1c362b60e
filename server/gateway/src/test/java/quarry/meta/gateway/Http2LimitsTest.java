package quarry.meta.gateway;

import static io.netty.handler.codec.http2.Http2Flags.END_HEADERS;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.gateway.Http2Frames.post;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.gateway.http.Drain;
import quarry.meta.protocol.ChannelBudgets;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.budget.Account;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.protocol.call.Call;

/** What the streams of one connection can make a small node hold. */
class Http2LimitsTest extends Http2Fixture {
  private static final int LARGE = 16_000_000;

  @Test
  void streamsAreAnsweredInAnyOrder() {
    ask("stat", "writer");
    ask("stat", "wrong");
    ask("stat", "reader");
    assertThat(exchange()).containsExactly("3: 401", "3: body");

    unanswered.removeLast().finish(Replies.ok(1));
    assertThat(exchange()).containsExactly("5: 200", "5: body");
    answerAll();
    assertThat(exchange()).containsExactly("1: 200", "1: body");
  }

  @Test
  void eachStreamHasTheRightsOfItsOwnCredential() {
    frames.head(1, post("delete", "reader"), END_HEADERS);
    frames.head(3, post("delete", "writer"), END_HEADERS);
    frames.data(1, KEY, true).data(3, KEY, true);

    assertThat(exchange()).containsExactly("1: 403", "1: body");
    assertThat(unanswered).hasSize(1);
  }

  @Test
  void readsTakeTurnsByTheCredentialOfTheirOwnStream() {
    ask("stat", "reader");
    ask("stat", "writer");
    exchange();

    assertThat(unanswered).extracting(Call::credential).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void aStreamPastTheLimitIsRefused() {
    for (int i = 0; i < 101; i++) {
      ask("stat", "writer");
    }
    assertThat(exchange()).containsExactly("201: REFUSED_STREAM");
    assertThat(channel.isOpen()).isTrue();
    assertThat(unanswered).hasSize(100);
  }

  @Test
  void resetStreamsCountUntilTheNodeHasFinishedWithThem() {
    for (int i = 0; i < 220; i++) {
      ask("stat", "writer");
      exchange();
      frames.reset(lastStream);
    }
    assertThat(unanswered).hasSize(200);

    answerAll();
    ask("stat", "writer");
    assertThat(exchange()).isEmpty();
    assertThat(unanswered).hasSize(1);
  }

  @Test
  void aWriteWhoseResetCameWithItIsNotBegun() {
    ask("delete", "writer");
    frames.reset(1);

    assertThat(exchange()).isEmpty();
    assertThat(unanswered).isEmpty();
  }

  @Test
  void theCallerOfAWriteHasGoneOnceItsStreamIsReset() {
    ask("delete", "writer");
    ask("delete", "writer");
    exchange();
    frames.reset(1);
    exchange();

    assertThat(unanswered).extracting(Call::hasCallerGone).containsExactly(true, false);
  }

  @Test
  void uploadsShareTheNodesMemoryAndAResetGivesItBack() {
    frames.head(1, post("batch", "writer").setInt("content-length", LARGE), END_HEADERS);
    frames.head(3, post("batch", "writer").setInt("content-length", LARGE), END_HEADERS);
    assertThat(exchange()).containsExactly("3: 503", "3: body");
    pass(1);
    assertThat(exchange()).containsExactly("3: NO_ERROR");

    frames.reset(1);
    exchange();
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void anUploadHasAMinuteHoweverBusyOtherStreamsAre() {
    lastStream = 1;
    frames.head(1, post("batch", "writer"), END_HEADERS).data(1, "{", false);

    assertThat(secondsOfOtherReads()).isBetween(60, 61);
    assertEveryStreamIsFree();
  }

  @Test
  void anUnreadResponseHasAMinuteHoweverBusyOtherStreamsAre() {
    frames.closeWindows();
    ask("stat", "writer");

    assertThat(secondsOfOtherReads()).isBetween(60, 61);
    assertEveryStreamIsFree();
  }

  @Test
  void aConnectionWhoseStreamsAllEndStaysOpen() {
    frames.closeWindows();
    ask("stat", "writer");
    exchange();
    answerAll();
    frames.reset(1);

    assertThat(secondsOfOtherReads()).isEqualTo(100);
  }

  @Test
  void anUnfinishedHeadIsPaidForAndHasAMinute() {
    frames.head(1, post("stat", "writer").add("note", "~".repeat(9000)), 0);
    exchange();
    byte[] partOfAFrame = new byte[9000];
    partOfAFrame[1] = 0x40;
    channel.writeInbound(Unpooled.wrappedBuffer(partOfAFrame));
    assertThat(budget.usedBytes()).isPositive();

    pass(60);
    assertThat(channel.isOpen()).isTrue();
    pass(1);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aMalformedHeadEndsOnlyItsOwnStream() {
    frames.head(1, post("stat", "writer").add("host", "elsewhere"), END_HEADERS);
    frames.head(3, post("stat", "writer").add("note", "a\r\nb: c"), END_HEADERS);
    frames.head(5, post("stat", "writer").add("Note", "a"), END_HEADERS);
    frames.head(7, post("stat", "writer").add("transfer-encoding", "chunked"), END_HEADERS);
    frames.request(9, post("stat", "writer").setInt("content-length", 1), KEY);
    frames.request(11, post("stat", "writer"), KEY);

    assertThat(exchange()).hasSize(5).allMatch(frame -> frame.endsWith("PROTOCOL_ERROR"));
    assertThat(unanswered).hasSize(1);
  }

  @Test
  void theBodyOfAMalformedHeadIsDropped() {
    frames.request(1, post("stat", "writer").add("Note", "a"), KEY);
    frames.request(3, post("stat", "writer"), KEY);

    assertThat(exchange()).containsExactly("1: PROTOCOL_ERROR");
    assertThat(unanswered).hasSize(1);
  }

  @Test
  void aHeadMayBeNoLongerThanInHttp1() {
    frames.request(1, post("stat", "writer").method("GET").path("/?" + "a".repeat(16_400)), "");
    frames.request(3, post("stat", "writer").add("note", "a".repeat(16_400)), KEY);
    frames.request(5, post("stat", "writer").add("note", "a".repeat(16_000)), KEY);

    assertThat(exchange()).containsExactlyInAnyOrder("1: 400", "1: body", "3: 400", "3: body");
    assertThat(unanswered).hasSize(1);
  }

  @Test
  void aRequestThatIsRefusedBeforeItsBodyGivesUpItsStream() {
    for (int id = 1; id < 1000; id += 2) {
      frames.head(id, post("put", "wrong").add("expect", "100-continue"), END_HEADERS);
      // The eight newest are spared for a moment, since curl 7.88 drops an answer that is reset.
      List<String> expected = new ArrayList<>(List.of(id + ": 401", id + ": body"));
      if (id > 16) {
        expected.add((id - 16) + ": NO_ERROR");
      }
      assertThat(exchange()).isEqualTo(expected);
    }
    pass(1);
    assertThat(exchange()).hasSize(8).allMatch(frame -> frame.endsWith("NO_ERROR"));
    frames.data(999, KEY, true).request(1001, post("stat", "writer"), KEY);

    assertThat(exchange()).isEmpty();
    assertThat(unanswered).hasSize(1);
  }

  @Test
  void anyNumberOfResponsesMayBeCancelled() {
    frames.closeWindows();
    for (int i = 0; i < 500; i++) {
      ask("stat", "writer");
      exchange();
      answerAll();
      assertThat(exchange()).containsExactly(lastStream + ": 200");
      frames.reset(lastStream);
    }
  }

  @Test
  void unreadContinuesArePaidForAndHaveAMinute() {
    exchange();
    socket.stall();
    for (int id = 1; id < 300; id += 2) {
      frames.head(id, post("put", "writer").add("expect", "100-continue"), END_HEADERS).reset(id);
    }
    exchange();
    assertThat(budget.usedBytes()).isPositive();

    pass(61);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void unreadWindowUpdatesDoNotPileUp() {
    frames.head(1, post("batch", "writer"), END_HEADERS);
    exchange();
    socket.stall();
    for (int i = 0; i < 900; i++) {
      frames.data(1, " ".repeat(16_000), false);
      exchange();
    }
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aRefusalThatFindsNoRoomEndsOnlyItsStream() {
    Account strangers = ChannelBudgets.open(budget, new EmbeddedChannel()).anonymous;
    long all = budget.limits().anonymousBytes() + BudgetLimits.ALLOWANCE_BYTES;
    assertThat(strangers.takeEssential(all)).isTrue();
    for (int i = 0; i < 10; i++) {
      ask("stat", "wrong");
    }
    assertThat(exchange()).contains("1: 401", "19: CANCEL");

    for (int i = 0; i < 10; i++) {
      lastStream += 2;
      frames.request(lastStream, post("stat", "writer").set("content-type", "text/plain"), KEY);
    }
    assertThat(exchange()).filteredOn(frame -> frame.endsWith(": 415")).hasSize(10);
    strangers.give(all);
  }

  @Test
  void aFrameThatIsTooLongEndsTheConnection() {
    frames.request(1, post("stat", "writer"), " ".repeat(20_000));

    assertThat(exchange()).containsExactly("go away: FRAME_SIZE_ERROR");
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aStoppingNodeAnswersTheStreamsThatWereOnTheirWay() {
    exchange();
    channel.pipeline().fireUserEventTriggered(new Drain());
    ask("stat", "writer");
    assertThat(exchange()).containsExactly("go away: NO_ERROR");
    pass(1);
    assertThat(channel.isOpen()).isTrue();

    answerAll();
    assertThat(exchange()).containsExactly("go away: NO_ERROR", "1: 200", "1: body");
    assertThat(channel.isOpen()).isFalse();
  }

  /** Makes a read every second, until the first stream is reset or 100 seconds have passed. */
  private int secondsOfOtherReads() {
    int seconds = 0;
    for (; seconds < 100 && !exchange().contains("1: CANCEL"); seconds++) {
      assertAReadIsAnswered();
      pass(1);
    }
    return seconds;
  }
}

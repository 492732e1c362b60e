package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;

/** A page of changes of 31 MB as JSON, which is more than the node has for one reply. */
class Http2LongPageTest extends Http2Fixture {
  private static final int CHANGES = 5000;

  @BeforeEach
  void askAndAnswer() {
    lastStream = 1;
    frames.request(1, Http2Frames.post("changes", "writer"), "{\"afterIndex\":0}");
    exchange();
    ByteString key = ByteString.copyFromUtf8("\1".repeat(1024));
    Change change = Change.newBuilder().setBucket("logs").setKey(key).build();
    ChangeEntry.Builder entry =
        ChangeEntry.newBuilder().setIndex(2).addAllChanges(Collections.nCopies(CHANGES, change));
    unanswered.remove().finish(Replies.ok(2, ChangePage.newBuilder().addEntries(entry).build()));
    assertThat(exchange()).startsWith("1: 200");
  }

  @Test
  void itIsMadeAsItsReaderTakesIt() {
    int dataFrames = 0;
    for (int mib = 0; mib < 31; mib++) {
      assertThat(budget.usedBytes()).isLessThan(7 << 20);
      frames.openWindow(0).openWindow(1);
      dataFrames += Collections.frequency(exchange(), "1: body");
    }

    assertThat(dataFrames).isGreaterThan(CHANGES * 6 * 1024 / (16 << 10));
    assertThat(budget.usedBytes()).isZero();
    assertEveryStreamIsFree();
  }

  @Test
  void aResetEndsItAndNothingElse() {
    assertThat(budget.usedBytes()).isPositive();
    frames.reset(1).openWindow(0);
    exchange();

    assertThat(budget.usedBytes()).isZero();
    assertAReadIsAnswered();
  }

  @Test
  void aReaderThatStopsHasAMinute() {
    pass(62);

    assertThat(exchange()).contains("1: CANCEL");
    assertThat(budget.usedBytes()).isZero();
  }
}

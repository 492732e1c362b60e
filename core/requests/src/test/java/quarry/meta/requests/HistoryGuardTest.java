package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.check.HandGate;
import quarry.meta.consensus.wire.Eras;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

/**
 * The node has era 7 from index 10 and era 8 from 20. It has applied 25, and its log ends at 30.
 */
class HistoryGuardTest {
  private final HandGate replica = new HandGate();

  @BeforeEach
  void apply() {
    Eras.Builder eras = Eras.newBuilder().addAllFirstIndexes(List.of(10L, 20L));
    replica.know(eras.addAllFingerprints(List.of(7L, 8L)).build(), 30);
    replica.check(25);
  }

  @Test
  void onlyAnotherEraAtAnAppliedIndexIsRefused() {
    assertThat(List.of(seen(0, 0), seen(9, 6), seen(19, 7), seen(20, 8), seen(26, 9), seen(-1, 9)))
        .noneMatch(request -> HistoryGuard.differ(request, replica.gate));
    assertThat(List.of(seen(19, 8), seen(20, 7), seen(25, 9)))
        .allSatisfy(
            write ->
                assertThat(HistoryGuard.objectionToWrite(write, replica.gate))
                    .isEqualTo(HistoryGuard.OTHER));
  }

  @Test
  void aReplyNamesTheEraOfItsOwnIndexIfThatIsAskedForAndKnown() {
    assertThat(List.of(9, 19, 30, 31))
        .map(index -> told(seen(0, 0), index).getEra())
        .containsExactly(0L, 7L, 8L, 0L);
    assertThat(told(Request.getDefaultInstance(), 25).getEra()).isZero();
  }

  @Test
  void aLogThatPassesTheCallerDuringItsRequestDoesNotTakeItAlong() {
    Request read = seen(26, 9);
    Request write = read.toBuilder().setWrite(Write.getDefaultInstance()).build();

    assertThat(told(read, 27)).isEqualTo(HistoryGuard.OTHER);
    assertThat(told(write, 27)).isEqualTo(Replies.ok(27));
  }

  private static Request seen(long index, long era) {
    return Request.newBuilder().setSeenIndex(index).setSeenEra(era).build();
  }

  private Reply told(Request request, long index) {
    return HistoryGuard.toldIfAsked(request, replica.gate, Replies.ok(index));
  }
}

package quarry.meta.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.Lineage.Verdict;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.StateMetadata;

class LineageTest {
  private final StateMetadata fork =
      write(name(elect(StateMetadata.getDefaultInstance()), "first"), 5);

  @Test
  void aLogLeadsThroughEachOfItsOwnStates() {
    StateMetadata elected = elect(fork);
    StateMetadata named = name(elected, "second");
    StateMetadata later = write(named, 3);
    StateMetadata end = write(elect(later), 100);

    assertThat(List.of(fork, elected, named, later, end))
        .allMatch(earlier -> Lineage.judge(earlier, end) == Verdict.SAME_LOG);
    assertThat(Lineage.judge(end, later)).isEqualTo(Verdict.NOT_REACHED);
  }

  @Test
  void votersThatWentBackHaveAnotherLogWhetherOrNotTheTermsAgree() {
    StateMetadata wentBack = write(name(elect(fork), "after going back"), 100);

    assertThat(
            List.of(
                write(fork, 1),
                write(elect(fork), 20),
                write(name(elect(fork), "after a power cut"), 20),
                name(write(elect(fork), 20), "later"),
                write(elect(elect(fork)), 20)))
        .allMatch(left -> Lineage.judge(left, wentBack) == Verdict.OTHER_LOG);
    assertThat(Lineage.judge(fork, wentBack)).isEqualTo(Verdict.SAME_LOG);
  }

  @Test
  void erasThatAnEarlierReleaseDidNotKeepUpProveNothing() {
    StateMetadata missed = write(elect(fork), 5);
    StateMetadata stale = write(elect(missed), 5).toBuilder().setEras(fork.getEras()).build();

    assertThat(Lineage.judge(missed, stale)).isEqualTo(Verdict.FORGOTTEN);
    assertThat(Lineage.judge(missed, elect(stale))).isEqualTo(Verdict.FORGOTTEN);
    assertThat(Lineage.judge(stale, elect(write(stale, 5)))).isEqualTo(Verdict.SAME_LOG);
  }

  @Test
  void onlyTheNewestErasAreKept() {
    StateMetadata state = fork;
    for (int era = 1; era < Lineage.MAX_ERAS; era++) {
      state = elect(state);
    }
    assertThat(Lineage.judge(fork, state)).isEqualTo(Verdict.SAME_LOG);
    assertThat(Lineage.judge(fork, elect(state))).isEqualTo(Verdict.FORGOTTEN);
  }

  private static StateMetadata elect(StateMetadata state) {
    return apply(state, state.getPosition().getTerm() + 1, Entry.Kind.BARRIER, ByteString.EMPTY);
  }

  private static StateMetadata name(StateMetadata state, String startId) {
    Membership named =
        Membership.newBuilder()
            .setIndex(state.getPosition().getIndex() + 1)
            .addMembers(Member.newBuilder().setStartId(ByteString.copyFromUtf8(startId)))
            .build();
    return apply(state, state.getPosition().getTerm(), Entry.Kind.MEMBERSHIP, named.toByteString());
  }

  private static StateMetadata write(StateMetadata state, int entries) {
    StateMetadata after = state;
    for (int entry = 0; entry < entries; entry++) {
      after = apply(after, after.getPosition().getTerm(), Entry.Kind.DATA, ByteString.EMPTY);
    }
    return after;
  }

  private static StateMetadata apply(
      StateMetadata state, long term, Entry.Kind kind, ByteString payload) {
    return StateMachine.stateAfter(
        state, List.of(HashChain.next(state.getPosition(), term, kind, payload)));
  }
}

package quarry.meta.consensus.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.history.Lineage.Verdict;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.protocol.FormatLevel;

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

    assertThat(Lineage.judge(missed, stale)).isEqualTo(Verdict.UNPROVEN);
    assertThat(Lineage.judge(missed, elect(stale))).isEqualTo(Verdict.UNPROVEN);
    assertThat(Lineage.judge(stale, elect(write(stale, 5)))).isEqualTo(Verdict.SAME_LOG);
  }

  @Test
  void belowLevelThreeOnlyTheNewestErasAreKept() {
    StateMetadata state = fork;
    for (int era = 1; era < EraRecorder.LIST_LENGTH; era++) {
      state = elect(state);
    }
    assertThat(Lineage.judge(fork, state)).isEqualTo(Verdict.SAME_LOG);
    assertThat(Lineage.judge(fork, elect(state))).isEqualTo(Verdict.UNPROVEN);
  }

  @Test
  void atLevelThreeEveryStateIsToldFromAForkAfterAnyNumberOfRestarts() {
    StateMetadata.Builder raised = fork.toBuilder();
    raised.getMembershipBuilder().setFormatLevel(FormatLevel.THIRD);
    List<StateMetadata> states = new ArrayList<>(List.of(raised.build()));
    for (int restart = 0; restart < 5 * EraRecorder.LIST_LENGTH; restart++) {
      states.add(write(name(elect(states.getLast()), "start " + restart), 2));
    }
    StateMetadata end = states.removeLast();

    assertThat(states)
        .allMatch(earlier -> Lineage.judge(earlier, end) == Verdict.SAME_LOG)
        .allMatch(earlier -> Lineage.judge(write(earlier, 1), end) == Verdict.OTHER_LOG);
    assertThat(end.getClosedErasCount()).isEqualTo(10);
  }

  @Test
  void aRestartOutlastsAnyNumberOfElectionsAndOfSingleReboots() {
    StateMetadata wentBack = age(write(name(elect(fork), "after going back"), 1000));

    assertThat(
            List.of(
                write(fork, 2),
                write(name(elect(fork), "after a power cut"), 20),
                age(fork),
                write(fork, 20).toBuilder().clearEras().build()))
        .allMatch(left -> Lineage.judge(left, wentBack) == Verdict.OTHER_LOG);
    assertThat(Lineage.judge(fork, wentBack)).isEqualTo(Verdict.UNPROVEN);
  }

  /** Each of two nodes now and then runs a release that keeps no eras, or begins without any. */
  @Test
  void noStateOfALogIsEverTakenForAnother() {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      int stepsBetweenReleases = seed % 2 == 0 ? 2000 : 20 * seed;
      StateMetadata[] nodes = {fork, fork};
      List<StateMetadata> earlier = new ArrayList<>();
      for (int step = 0; step < 1200; step++) {
        int kind = random.nextInt(3);
        for (int node = 0; node < nodes.length; node++) {
          StateMetadata was = nodes[node];
          StateMetadata now =
              kind == 0 ? elect(was) : kind == 1 ? name(was, "start " + step) : write(was, 1);
          nodes[node] =
              switch (random.nextInt(stepsBetweenReleases)) {
                case 0 -> now.toBuilder().setEras(was.getEras()).build();
                case 1 -> now.toBuilder().clearEras().build();
                default -> now;
              };
        }
        earlier.add(nodes[0]);
        for (int pick = 0; pick < 10; pick++) {
          assertThat(Lineage.judge(earlier.get(random.nextInt(earlier.size())), nodes[1]))
              .as("seed %d, step %d", seed, step)
              .isIn(Verdict.SAME_LOG, Verdict.UNPROVEN);
        }
      }
    }
  }

  /** Elections and reboots of single voters, until all earlier eras are forgotten. */
  private static StateMetadata age(StateMetadata state) {
    StateMetadata after = state;
    for (int round = 0; round < 2 * EraRecorder.LIST_LENGTH; round++) {
      after = name(write(elect(after), 1), "reboot " + round);
    }
    return after;
  }

  private static StateMetadata elect(StateMetadata state) {
    return apply(state, state.getPosition().getTerm() + 1, Entry.Kind.BARRIER, ByteString.EMPTY);
  }

  private static StateMetadata name(StateMetadata state, String startId) {
    Membership named =
        Membership.newBuilder()
            .setIndex(state.getPosition().getIndex() + 1)
            .setFormatLevel(state.getMembership().getFormatLevel())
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
    return EraRecorder.stateAfter(
        state, List.of(HashChain.next(state.getPosition(), term, kind, payload)));
  }
}

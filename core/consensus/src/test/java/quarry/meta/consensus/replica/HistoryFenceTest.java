package quarry.meta.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.FeedRefusal;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.consensus.wire.StateMetadata;

/** What a replica takes from a node that has applied nothing, and so names no history. */
class HistoryFenceTest {
  /** An id of 0 is none. Each history begins at index 50. */
  @ParameterizedTest
  @CsvSource({
    "7, 60, 7, true",
    "7, 60, 9, false",
    "7, 60, 0, false",
    "0, 60, 9, false",
    "0, 40, 9, true",
    "0, 60, 0, true",
    "0, 0, 9, true"
  })
  void aCheckpointThatIsPassedOnSpeaksForItself(
      long ownId, long ownIndex, long offeredId, boolean admitted) {
    HistoryFence fence =
        new HistoryFence(
            (to, lane, sent) -> {}, 0, () -> stateMetadata(ownId, ownIndex), () -> null, _ -> true);
    PeerMessage.Builder offer = PeerMessage.newBuilder();
    offer.getCatchUpBuilder().getManifestBuilder().setStateMetadata(stateMetadata(offeredId, 100));

    assertThat(fence.admits(new Peer("l2", "l2:1"), false, offer.build())).isEqualTo(admitted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLostStoreTakesACheckpointFromBeforeItsHistoryOnlyIfItsLogHasThatEntry(boolean inLog) {
    HistoryFence fence =
        new HistoryFence(
            (to, lane, sent) -> {},
            0,
            () -> stateMetadata(0, 0),
            () -> stateMetadata(7, 60).getMembership().getHistory(),
            position -> inLog && position.getIndex() == 40);
    PeerMessage.Builder offer = PeerMessage.newBuilder();
    offer.getCatchUpBuilder().getManifestBuilder().setStateMetadata(stateMetadata(0, 40));

    assertThat(fence.admits(new Peer("v2", "v2:1"), true, offer.build())).isEqualTo(inLog);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "7, false"})
  void aListenerThatNamesAHistoryRestartsItsLogOnlyAtTheWordOfThatHistory(
      long namedId, boolean admitted) {
    HistoryFence fence =
        new HistoryFence(
            (to, lane, sent) -> {}, namedId, () -> stateMetadata(0, 0), () -> null, _ -> true);
    PeerMessage.Builder refusal = PeerMessage.newBuilder();
    refusal.getRelayBuilder().getRefusalBuilder().setReason(FeedRefusal.Reason.BEHIND);

    assertThat(fence.admits(new Peer("l2", "l2:1"), false, refusal.build())).isEqualTo(admitted);
  }

  private static StateMetadata stateMetadata(long historyId, long index) {
    StateMetadata.Builder stateMetadata = StateMetadata.newBuilder();
    stateMetadata.getPositionBuilder().setIndex(index);
    stateMetadata.getMembershipBuilder().setIndex(Math.min(index, 1));
    if (historyId != 0) {
      stateMetadata.getMembershipBuilder().getHistoryBuilder().setId(historyId).setSinceIndex(50);
    }
    return stateMetadata.build();
  }
}

package quarry.meta.server;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.VoterStore;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.VoterState;

class CopyGuardTest {
  /** One letter for each voter, this one first: M is configured at a new address. */
  @ParameterizedTest
  @CsvSource({
    "M, 2, true",
    "-, 2, false",
    "M, 1, false",
    "M-, 2, true",
    "M--, 2, true",
    "MM-, 2, true",
    "-MM, 2, false",
    "MM---, 2, true",
    "M-M-M, 2, true"
  })
  void aFolderAtANewAddressIsRefusedWhateverItKnowsOfTheOthers(
      String letters, int level, boolean refused) {
    Membership.Builder logged = Membership.newBuilder().setFormatLevel(level);
    List<Peer> configured = new ArrayList<>();
    for (int i = 0; i < letters.length(); i++) {
      logged.addMembers(Member.newBuilder().setId("v" + i).setAddress("old-" + i + ":7100"));
      configured.add(new Peer("v" + i, (letters.charAt(i) == 'M' ? "new-" : "old-") + i + ":7100"));
    }
    String own = configured.getFirst().address();
    // Its own entry need not be corrected.
    configured.set(0, new Peer("v0", "old-0:7100"));
    NodeConfig config =
        new NodeConfig(
            NodeConfig.VERSION,
            "v0",
            NodeConfig.Role.VOTER,
            "c",
            own,
            own,
            "data",
            configured,
            0,
            null,
            List.of(),
            "",
            NodeConfig.Tuning.DEFAULTS,
            null);

    CopyGuard guard = new CopyGuard(config, logged.build(), List.of());
    VoterState sound = VoterState.getDefaultInstance();
    VoterState lostEarlier = VoterState.newBuilder().setLost(true).build();
    assertThatCode(() -> guard.refuseMove(VoterStore.Disk.LOST, sound, true))
        .doesNotThrowAnyException();
    assertThatCode(() -> guard.refuseMove(VoterStore.Disk.UNPROVEN, lostEarlier, true))
        .doesNotThrowAnyException();
    assertThatCode(() -> guard.refuseMove(VoterStore.Disk.UNPROVEN, sound, true))
        .hasMessageContaining("--moved");
    var outcome = assertThatCode(() -> guard.refuseMove(VoterStore.Disk.UNPROVEN, sound, false));

    if (refused) {
      outcome.hasMessageContainingAll("v0 last ran at old-0:7100", "--moved");
    } else {
      outcome.doesNotThrowAnyException();
    }
  }
}

package quarry.meta.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Standing;

class QuorumTest {
  /** One letter for each of five voters and a joining member, which comes last. */
  @ParameterizedTest(name = "{0}: {1}")
  @CsvSource({
    // V verified, u unverified, L known to have lost data, - silent.
    "VVV---, true",
    "VV----, false",
    "VV---V, false",
    "VVuu--, false",
    "VVuu-V, false",
    "uuuuu-, true",
    "VuuLL-, true",
    "VVLLL-, false",
    // S verified under a start id that the membership does not name.
    "VVS---, false",
    "VVSuu-, true",
    // T vouched for under its earlier, named id.
    "VVT---, true",
    // C unverified, and configured with the joining member; X with a stranger; R with the voter
    // that was removed last.
    "uuuuC-, false",
    "uuuuCu, true",
    "uuuuXu, false",
    "VVVuX-, true",
    "uuuuR-, true"
  })
  void aQuorumIsAVerifiedMajorityOrEveryVoter(String answers, boolean expected) {
    Membership.Builder membership = Membership.newBuilder().setLastRemoved("removed");
    Map<String, Standing> agreeing = new HashMap<>();
    for (int i = 0; i < answers.length(); i++) {
      String id = "v" + i;
      membership.addMembers(
          Member.newBuilder().setId(id).setStartId(ByteString.copyFromUtf8(id)).setJoining(i == 5));
      if (answers.charAt(i) != '-') {
        agreeing.put(id, standing(ByteString.copyFromUtf8(id), answers.charAt(i)).build());
      }
    }

    assertThat(Quorum.isMet(membership.build(), agreeing::get)).isEqualTo(expected);
  }

  @Test
  void nobodyIsNoQuorumOfAnEmptyMembership() {
    assertThat(Quorum.isMet(Membership.getDefaultInstance(), _ -> null)).isFalse();
  }

  private static Standing.Builder standing(ByteString namedId, char letter) {
    Standing.Builder standing = Standing.newBuilder().setStartId(namedId);
    ByteString otherId = ByteString.copyFromUtf8("other");
    return switch (letter) {
      case 'V' -> standing.setVerified(true);
      case 'L' -> standing.setLost(true);
      case 'S' -> standing.setVerified(true).setStartId(otherId);
      case 'T' -> standing.setVerified(true).setStartId(otherId).addVouchedStartIds(namedId);
      case 'C' -> standing.addConfiguredVoters("v5");
      case 'X' -> standing.addConfiguredVoters("stranger");
      case 'R' -> standing.addConfiguredVoters("removed");
      default -> standing;
    };
  }
}

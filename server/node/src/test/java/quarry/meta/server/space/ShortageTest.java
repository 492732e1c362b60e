package quarry.meta.server.space;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.consensus.wire.NodeInfo;

class ShortageTest {
  private static final List<String> VOTERS = List.of("v0", "v1", "v2", "v3", "v4");

  /** A letter for each voter, spare voter or listener heard of, in capitals if it is short. */
  @ParameterizedTest
  @CsvSource({
    "vvvvv,false",
    "VVvvv,false",
    "VVVvv,true",
    "Vvv,true",
    "VVVvvs,true",
    "vvS,false",
    "vv,false",
    "vvvvvL,false",
    "vvvvvLLl,false",
    "VVvvvLLL,false",
    "VVVvvlll,true"
  })
  void aClusterOfFiveIsShortWhenItCannotDoWithoutItsShortVoters(String letters, boolean isShort) {
    assertThat(new Shortage(nodes(letters), VOTERS, "v0", false, false).problem().isEmpty())
        .isEqualTo(!isShort);
  }

  @ParameterizedTest
  @CsvSource({"Vvvvv,true", "VVVvv,false", "VVVvvs,false"})
  void aLeaderThatLacksMemorySaysSoAndHandsOverIfOthersHaveRoom(String letters, boolean handsOver) {
    Shortage shortage = new Shortage(nodes(letters), VOTERS, "v0", false, true);

    assertThat(shortage.problem()).contains("short of memory");
    assertThat(shortage.isLeadersAlone()).isEqualTo(handsOver);
  }

  private static List<NodeInfo> nodes(String letters) {
    List<NodeInfo> nodes = new ArrayList<>();
    for (int i = 0; i < letters.length(); i++) {
      char kind = Character.toLowerCase(letters.charAt(i));
      nodes.add(
          NodeInfo.newBuilder()
              .setId(kind + Integer.toString(i))
              .setRole(kind == 'l' ? NodeInfo.Role.LISTENER : NodeInfo.Role.FOLLOWER)
              .setShortOfSpace(Character.isUpperCase(letters.charAt(i)))
              .build());
    }
    return nodes;
  }
}

package quarry.meta.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.wire.VoterStatus;

class SpareVotersTest {
  @Test
  void whicheverSpareVotersFailAConnectedMajorityIsLeft() {
    for (int seed = 0; seed < 2000; seed++) {
      List<VoterStatus> voters = voters(new Random(seed));
      int spare = SpareVoters.among(voters);
      int sets = 1 << voters.size();
      int[] quorums = IntStream.range(0, sets).filter(set -> isQuorum(set, voters)).toArray();

      assertThat(
              spare == 0
                  || IntStream.range(0, sets)
                      .filter(failed -> Integer.bitCount(failed) == spare)
                      .allMatch(
                          failed -> IntStream.of(quorums).anyMatch(set -> (set & failed) == 0)))
          .as("seed %d", seed)
          .isTrue();
    }
  }

  @Test
  void aCutCostsOneVoterAndADeadVoterCountsOnce() {
    VoterStatus a = sound(0).build();
    VoterStatus b = sound(1).build();
    VoterStatus c = sound(2).addUnheard("4").build();
    VoterStatus d = sound(3).addUnheard("4").build();

    assertThat(
            SpareVoters.among(List.of(a, b, sound(2).build(), sound(3).build(), sound(4).build())))
        .isEqualTo(2);
    assertThat(SpareVoters.among(List.of(a, b, c, d, sound(4).build()))).isOne();
    assertThat(SpareVoters.among(List.of(a, b, c, d, sound(4).setReachable(false).build())))
        .isOne();
  }

  private static List<VoterStatus> voters(Random random) {
    int count = 1 + random.nextInt(7);
    return IntStream.range(0, count)
        .mapToObj(
            id -> {
              VoterStatus.Builder voter = sound(id).setReachable(random.nextInt(10) > 0);
              IntStream.range(0, count)
                  .filter(other -> other != id && random.nextInt(12) == 0)
                  .forEach(other -> voter.addUnheard(String.valueOf(other)));
              return voter.build();
            })
        .toList();
  }

  private static boolean isQuorum(int set, List<VoterStatus> voters) {
    List<VoterStatus> chosen =
        IntStream.range(0, voters.size())
            .filter(id -> (set >> id & 1) == 1)
            .mapToObj(voters::get)
            .toList();
    return 2 * chosen.size() > voters.size()
        && chosen.stream()
            .allMatch(
                voter ->
                    voter.getReachable()
                        && chosen.stream()
                            .noneMatch(other -> other.getUnheardList().contains(voter.getId())));
  }

  private static VoterStatus.Builder sound(int id) {
    return VoterStatus.newBuilder().setId(String.valueOf(id)).setReachable(true).setVerified(true);
  }
}

package quarry.meta.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.cluster.Setup;
import quarry.meta.simulation.world.World;

class AssumptionsTest {
  @ParameterizedTest
  @CsvSource({"1, true, true", "1, false, false", "2, true, false"})
  void aPromotionLeavesThemOnlyIfHalfOfTheVotersAreThenHarmed(
      int voters, boolean harmed, boolean left) {
    World world = new World(1, null);
    Cluster cluster = new Cluster(world, Setup.plain(voters, 0), FormatLevel.NEWEST);
    Assumptions assumptions = new Assumptions(cluster);
    Machine newcomer = cluster.machine("v" + (voters + 1));
    newcomer.start();
    world.runFor(3 * SECONDS);
    Node leader = cluster.leaders().getFirst();
    leader.process().run(() -> leader.voter().addVoter(newcomer.peer()));
    while (Objects.requireNonNull(leader.raftStatus()).membership().getVotersAdded() == 0) {
      assertThat(world.now()).isLessThan(30 * SECONDS);
      world.runFor(10_000);
    }
    if (harmed) {
      assumptions.onHarm(newcomer, true, true);
    }
    world.runFor(SECONDS);

    assertThat(cluster.voters()).contains(newcomer);
    assertThat(assumptions.wereLeft()).isEqualTo(left);
  }
}

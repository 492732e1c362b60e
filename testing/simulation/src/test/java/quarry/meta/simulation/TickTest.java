package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MICROS;
import static quarry.meta.simulation.world.World.MILLIS;

import java.util.ArrayList;
import java.util.List;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.cluster.Setup;
import quarry.meta.simulation.load.Requests;

/** A listener that is short of processor time, on a quick network. All times are simulated. */
class TickTest {
  @OnManySeeds
  void manyCallersShareATickOnlyWhileTheProcessorIsShort(long seed) {
    Reader reader = new Reader(seed);
    assertThat(reader.checksForACrowd(0)).isGreaterThan(70);
    assertThat(reader.checksForACrowd(1)).isBetween(45L, 60L);
    assertThat(reader.checksForACrowd(0)).isGreaterThan(70);
  }

  @OnManySeeds
  void theTickIsShortUntilTheProcessorIsFull(long seed) {
    Reader reader = new Reader(seed);

    assertThat(reader.checksForACrowd(0.5)).isBetween(90L, 105L);
    assertThat(reader.checksForACrowd(1)).isBetween(45L, 60L);
    assertThat(reader.checksForACrowd(0.5)).isBetween(90L, 105L);
  }

  @OnManySeeds
  void aLoneCallerSoonStopsWaitingForTheTickThatACrowdBegan(long seed) {
    Reader reader = new Reader(seed);
    reader.checksForACrowd(1);
    List<Long> waits = new ArrayList<>();
    while (waits.size() < 140) {
      int before = waits.size();
      reader.read(1, waits);
      while (waits.size() == before) {
        reader.story.world.runFor(10 * MICROS);
      }
    }
    assertThat(median(waits.subList(40, 140))).isLessThan(MILLIS);
  }

  @OnManySeeds
  void entriesStillArriveWhenTheReadsStop(long seed) {
    Reader reader = new Reader(seed);
    reader.checksForACrowd(1);
    reader.story.write();
    long committed = reader.story.committed();
    reader.story.world.runFor(20 * MILLIS);
    assertThat(reader.listener.replica().gate().appliedIndex()).isGreaterThanOrEqualTo(committed);
  }

  private static long median(List<Long> waits) {
    return waits.stream().sorted().toList().get(waits.size() / 2);
  }

  private static final class Reader {
    final Story story;
    final Node listener;

    Reader(long seed) {
      story = new Story(seed, Setup.plain(3, 1, 50 * MICROS));
      listener = node(story.cluster.machine("l1"));
    }

    /** Reads for 100 ms, and returns how many checks that took. */
    long checksForACrowd(double load) {
      long before = listener.replica().gate().ticket();
      List<Long> waits = new ArrayList<>();
      for (int i = 0; i < 2_000; i++) {
        read(load, waits);
        story.world.runFor(50 * MICROS);
      }
      long checks = listener.replica().gate().ticket() - before;
      story.world.runFor(20 * MILLIS);
      assertThat(waits).hasSize(2_000);
      return checks;
    }

    void read(double load, List<Long> waits) {
      listener.replica().onLoad(load);
      long start = story.world.now();
      listener.handle(
          Requests.list(),
          reply -> {
            assertThat(reply.getError()).isEqualTo(ErrorCode.OK);
            waits.add(story.world.now() - start);
          });
    }
  }
}

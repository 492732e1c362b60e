package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.requests.Forwarder;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.cluster.Setup;
import quarry.meta.simulation.load.HttpWrites;
import quarry.meta.simulation.load.Requests;
import quarry.meta.simulation.load.SimClient;
import quarry.meta.simulation.world.Probe;

/**
 * Clients and a forwarder flood a leader that has room for a few writes. The checkers hold each
 * outcome against the log: a refused write never happened, an acknowledged one happened once, and
 * one that got 504 does not follow a later one.
 */
class WriteOverloadTest {
  private static final WriteLimits SMALL =
      new WriteLimits(8, 1 << 20, 4000, 1, 16, 4096, 65_536, Duration.ofMinutes(10), 2000);

  private static final int BATCHES = 100;

  private final List<Reply> outcomes = new ArrayList<>();
  private int sent;
  private boolean isFlooding = true;

  @OnManySeeds
  void everyOutcomeIsTrueThoughConnectionsBreakAndLeadersDie(long seed) {
    Story story = flooded(seed, 0.01);
    for (int kills = 0; kills < 2; kills++) {
      story.world.runFor(1500 * MILLIS);
      Machine leader = story.leader();
      leader.kill();
      story.world.runFor(500 * MILLIS);
      leader.start();
    }
    story.world.runFor(3 * SECONDS);
    isFlooding = false;
    story.await(() -> outcomes.size() == sent);
    story.write();

    assertThat(outcomes)
        .extracting(Reply::getError)
        .contains(ErrorCode.OK, ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN);
    assertThat(story.world.probes())
        .contains(Probe.WRITE_REFUSED_UNPARSED, Probe.RETRY_ANSWERED_FROM_EARLIER_ATTEMPT);
  }

  @OnManySeeds
  void theLeaderStaysTheLogsTimeMovesAndAnOperatorAlwaysGetsIn(long seed) {
    Story story = flooded(seed, 0);
    long term = story.term();
    for (int call = 0; call < 20; call++) {
      long before = story.cluster.checkers().history().timeMs();
      List<Reply> replies = new ArrayList<>();
      node(story.leader()).writePath().changeSettings("", same -> same, replies::add);
      story.world.runFor(250 * MILLIS);

      assertThat(replies).extracting(Reply::getError).containsExactly(ErrorCode.OK);
      assertThat(story.cluster.checkers().history().timeMs()).isGreaterThan(before);
    }

    assertThat(story.world.probes()).contains(Probe.WRITE_REFUSED_UNPARSED);
    assertThat(story.term()).isEqualTo(term);
  }

  @Test
  void aSlowListenerSlowsBulkWritesAndNoOthers() {
    Story story = new Story(1, 3, 1);
    long usual = timeOfBatches(story);
    Node listener = node(story.cluster.machine("l1"));
    story.every(2100 * MILLIS, () -> listener.stallApply(2 * SECONDS));
    for (long end = story.world.now() + 5 * SECONDS; story.world.now() < end; ) {
      timeOfBatches(story);
      assertThat(story.write()).isLessThan(50 * MILLIS);
    }
    assertThat(timeOfBatches(story)).isGreaterThan(2 * usual);

    listener.machine().kill();
    story.world.runFor(6 * SECONDS);
    timeOfBatches(story);
    assertThat(timeOfBatches(story)).isLessThan(3 * usual / 2);
  }

  private static long timeOfBatches(Story story) {
    long start = story.world.now();
    List<Reply> replies = new ArrayList<>();
    for (int i = 0; i < BATCHES; i++) {
      story.workload.writeAt(node(story.leader()), Requests.bulk(), replies::add);
    }
    story.await(() -> replies.size() == BATCHES);
    assertThat(replies).allMatch(reply -> reply.getError() == ErrorCode.OK);
    return story.world.now() - start;
  }

  private Story flooded(long seed, double faultChance) {
    Story story = new Story(seed, Setup.plain(3, 1, 10 * MILLIS).withWriteLimits(SMALL));
    SimClient client = new SimClient(story.cluster);
    client.setBreakChance(faultChance);
    HttpWrites http = new HttpWrites(story.cluster, Forwarder.TIMEOUT.toNanos(), faultChance);
    Machine listener = story.cluster.machine("l1");
    story.every(
        4 * MILLIS,
        () -> {
          if (isFlooding) {
            sent += 2;
            var workload = story.workload;
            workload.writeThrough(
                http, node(listener), workload.putOrCreateBucket(), outcomes::add);
            workload.writeThrough(
                client,
                story.world.dice().chance(0.02) ? Requests.bulk() : workload.putOrCreateBucket(),
                outcomes::add);
          }
        });
    return story;
  }
}

package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.ArrayList;
import java.util.List;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.Forwarder;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.load.HttpWrites;
import quarry.meta.simulation.world.Probe;

/** P7: a JSON or S3 write that got 504 never takes effect after a later write. */
class LateWritesTest {
  @OnManySeeds
  void aWriteThatTheNetworkHeldPastIts504IsRefused(long seed) {
    Story story = new Story(seed, 3, 1);
    Machine listener = story.cluster.machine("l1");
    HttpWrites http = new HttpWrites(story.cluster, Forwarder.TIMEOUT.toNanos(), 0);
    assertThat(write(story, http, listener, story.workload.putOrCreateBucket()))
        .isEqualTo(ErrorCode.OK);

    story.cluster.network().setExtraDelay(listener.host(), 6 * SECONDS);
    Request held = story.workload.putOrCreateBucket();
    assertThat(write(story, http, listener, held)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    story.write();
    story.world.runFor(2 * SECONDS);

    assertThat(story.world.probes()).contains(Probe.LATE_WRITE_REFUSED);
    assertThat(story.cluster.checkers().history().contentsAt(story.committed()).objects().values())
        .noneMatch(
            object -> object.getEtag().equals(held.getWrite().getPut().getRecord().getEtag()));
  }

  /** No other voter takes over, and the leader's monotonic clock does not see the pause. */
  @OnManySeeds
  void aWriteThatWaitedAtASuspendedLeaderIsRefused(long seed) {
    Story story = new Story(seed, 1, 1);
    Machine listener = story.cluster.machine("l1");
    HttpWrites http = new HttpWrites(story.cluster, Forwarder.TIMEOUT.toNanos(), 0);
    write(story, http, listener, story.workload.putOrCreateBucket());

    node(story.leader()).process().pause(6 * SECONDS, true);
    assertThat(write(story, http, listener, story.workload.putOrCreateBucket()))
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    story.write();
    story.world.runFor(500 * MILLIS);

    assertThat(story.world.probes()).contains(Probe.LATE_WRITE_REFUSED);
  }

  private static ErrorCode write(Story story, HttpWrites http, Machine at, Request request) {
    List<Reply> replies = new ArrayList<>();
    story.workload.writeThrough(http, node(at), request, replies::add);
    story.await(() -> !replies.isEmpty());
    return replies.getFirst().getError();
  }
}

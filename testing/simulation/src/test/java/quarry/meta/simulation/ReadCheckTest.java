package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MICROS;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.consensus.wire.CheckMessage;
import quarry.meta.consensus.wire.Incarnation;
import quarry.meta.consensus.wire.LeaderReport;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.consensus.wire.ProbeReply;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.load.Requests;
import quarry.meta.simulation.world.World;

/** What reads wait for, and when they are refused. All times are simulated. */
class ReadCheckTest {
  @Test
  void aReplyToAnEarlierRunOfTheListenerReleasesNoRead() {
    Story story = new Story(1, 1, 1);
    Machine voter = story.leader();
    Machine machine = story.cluster.machine("l1");
    Node listener = Story.node(machine);
    story.isolate(List.of(machine));
    story.write();
    List<Reply> replies = new ArrayList<>();
    listener.handle(Requests.list(), replies::add);
    story.world.runFor(50 * World.MILLIS);

    Membership membership = Story.status(voter).membership();
    Incarnation.Builder incarnation =
        Incarnation.newBuilder()
            .setStartId(membership.getMembers(0).getStartId())
            .setVerified(true);
    ProbeReply.Builder reply =
        ProbeReply.newBuilder()
            .setTerm(Story.status(voter).term())
            .setIncarnation(incarnation)
            .setLeader(LeaderReport.newBuilder().setMembership(membership));
    CheckMessage.Builder late =
        CheckMessage.newBuilder()
            .setAskerRun(1)
            .setCheckId(listener.replica().gate().ticket() - 1)
            .setProbeReply(reply);
    PeerMessage message = PeerMessage.newBuilder().setCheck(late).build();
    listener.process().run(() -> listener.replica().onMessage(voter.peer(), true, message));
    story.world.runFor(50 * World.MILLIS);

    assertThat(replies).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/frozen-machine-answers-past-its-bound.md",
      withExceptions = AssertionError.class)
  void aListenerWhoseClocksHideAPauseGivesNoAnswerPastItsBound() {
    Story story = new Story(1, 3, 1);
    Machine frozen = story.cluster.machine("l1");
    node(frozen).process().pause(10 * SECONDS, true);
    story.isolate(List.of(frozen));
    story.write();
    long acknowledged = story.committed();
    story.world.runFor(9 * SECONDS);
    frozen.clock().stepWall(-10 * SECONDS);
    List<Reply> replies = new ArrayList<>();
    node(frozen).handle(Requests.list().toBuilder().setMaxStalenessMs(1000).build(), replies::add);
    story.world.runFor(5 * SECONDS);

    assertThat(replies)
        .noneMatch(reply -> reply.getError() == ErrorCode.OK && reply.getIndex() < acknowledged);
  }

  @OnManySeeds
  void aBusyListenerAnswersManyReadsWithEachCheck(long seed) {
    Story story = new Story(seed, 3, 1);
    Machine listener = story.cluster.machine("l1");
    long checksBefore = Tree.statusOf(listener).counters().checksStarted();
    List<Reply> replies = new ArrayList<>();
    for (int i = 0; i < 2_000; i++) {
      node(listener).handle(Requests.list(), replies::add);
      story.world.runFor(20 * MICROS);
    }
    story.world.runFor(50 * MILLIS);

    assertThat(replies).hasSize(2_000).allMatch(reply -> reply.getError() == ErrorCode.OK);
    assertThat(Tree.statusOf(listener).counters().checksStarted() - checksBefore).isLessThan(100);
  }

  @OnManySeeds
  void aReadParkedByTheLeadersDeathIsAnsweredByItsSuccessor(long seed) {
    Story story = new Story(seed, 3, 12);
    List<Machine> listeners = new Tree(story).listeners();
    story.leader().kill();
    List<Reply> replies = new ArrayList<>();
    listeners.forEach(listener -> node(listener).handle(Requests.list(), replies::add));
    story.write();
    story.world.runFor(20 * MILLIS);

    assertThat(replies)
        .hasSameSizeAs(listeners)
        .allMatch(reply -> reply.getError() == ErrorCode.OK);
  }

  @OnManySeeds
  void anIdleListenerStaysWellWithinItsLagLimit(long seed) {
    Story story = new Story(seed, 3, 12);
    List<Machine> listeners = new Tree(story).listeners();
    for (int i = 0; i < 100; i++) {
      story.world.runFor(33 * MILLIS);
      assertThat(listeners).allMatch(m -> node(m).replica().gate().stalenessNanos() < 500 * MILLIS);
    }
  }

  @OnManySeeds
  void aListenerThatCannotApplyRefusesItsParkedReadsButStillAnswersItsChildren(long seed) {
    Story story = new Story(seed, 3, 12);
    Tree tree = new Tree(story);
    // No node has a reason to move once the tree is as shallow as it can be.
    story.await(
        () ->
            tree.depth() == 2
                && story.followers().stream().allMatch(m -> tree.childrenOf(m).size() == 4));
    Machine relay = tree.relay();
    node(relay).stallApply(20 * SECONDS);
    story.write();
    List<Reply> replies = new ArrayList<>();
    node(relay).handle(Requests.list(), replies::add);
    story.world.runFor(2500 * MILLIS);

    assertThat(replies).extracting(Reply::getError).containsExactly(ErrorCode.UNAVAILABLE);
    assertThat(tree.childrenOf(relay)).isNotEmpty().allMatch(story::servesRead);
  }

  @OnManySeeds
  void aListenerThatIsCutOffRefusesEvenStaleReadsOncePastItsLimit(long seed) {
    Story story = new Story(seed, 3, 1);
    Machine listener = story.cluster.machine("l1");
    Request anyAge = Requests.list().toBuilder().setMaxStalenessMs(3_600_000).build();
    story.isolate(List.of(listener));
    List<Reply> replies = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      story.world.runFor(1200 * MILLIS);
      node(listener).handle(anyAge, replies::add);
      story.world.runFor(10 * MILLIS);
    }

    assertThat(replies)
        .extracting(Reply::getError)
        .containsExactly(ErrorCode.OK, ErrorCode.UNAVAILABLE);
  }
}

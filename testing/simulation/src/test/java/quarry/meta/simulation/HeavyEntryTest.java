package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import quarry.meta.consensus.Log;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.load.Requests;

/**
 * A listener acknowledges no heavy entry that is uncommitted, which closes its parent's window.
 * Here the leader changes meanwhile, and the listener can reach no other parent.
 */
class HeavyEntryTest {
  private static final int HEAVY_BYTES = 2 << 20;

  @OnManySeeds
  void aListenerGoesOnIfTheNextLeaderReplacesTheEntry(long seed) {
    Scene scene = new Scene(seed);
    scene.story.world.runFor(3 * SECONDS);
    scene.story.write();

    scene.reuniteVoters();

    scene.assertListenerFollows();
    assertThat(scene.isHeavyAtParent()).isFalse();
  }

  @OnManySeeds
  void aListenerGoesOnIfTheNextLeaderCommitsTheEntry(long seed) {
    Scene scene = new Scene(seed);
    scene.leader.kill();
    scene.others.getFirst().kill();

    scene.reuniteVoters();

    scene.assertListenerFollows();
    assertThat(scene.isHeavyAtParent()).isTrue();
  }

  /** Of five voters, only the leader and the listener's parent hold a heavy entry. */
  private static final class Scene {
    final Story story;
    final Machine leader;
    final Machine listener;
    final Machine parent;
    final List<Machine> others;
    final long index;

    Scene(long seed) {
      story = new Story(seed, 5, 1);
      leader = story.leader();
      Tree tree = new Tree(story);
      listener = tree.listeners().getFirst();
      story.await(() -> !Tree.parentIdOf(listener).equals(leader.id()));
      parent = tree.parentOf(listener);
      others = story.followers().stream().filter(voter -> !voter.equals(parent)).toList();
      story.cutBothWays(listener, leader);
      story.isolate(others);
      index = node(leader).log().last().getIndex() + 1;
      node(leader).handle(heavyBatch(), _ -> {});
      story.await(this::isHeavyAtParent);
      story.world.runFor(20 * MILLIS);
      assertThat(story.committed()).isLessThan(index);
    }

    boolean isHeavyAtParent() {
      Log log = node(parent).log();
      return log.last().getIndex() >= index
          && log.bytesUpTo(index) - log.bytesUpTo(index - 1) > HEAVY_BYTES;
    }

    void reuniteVoters() {
      story.heal();
      story.cutBothWays(listener, leader);
      others.forEach(voter -> story.cutBothWays(listener, voter));
    }

    void assertListenerFollows() {
      story.write();
      assertThat(new Tree(story).timeUntilAllAnswer(List.of(listener))).isLessThan(2 * SECONDS);
    }
  }

  private static Request heavyBatch() {
    Random random = new Random(1);
    Batch.Builder batch = Batch.newBuilder();
    for (int key = 0; key < 600; key++) {
      byte[] body = new byte[Limits.INLINE_BODY_BYTES];
      random.nextBytes(body);
      batch
          .addOpsBuilder()
          .getPutBuilder()
          .getRecordBuilder()
          .setKey(ByteString.copyFromUtf8("heavy" + key))
          .setEtag("e")
          .setSize(body.length)
          .setBody(ByteString.copyFrom(body));
    }
    return Request.newBuilder()
        .setWrite(Write.newBuilder().setBucket(Requests.BUCKET).setBatch(batch))
        .build();
  }
}

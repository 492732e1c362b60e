package quarry.meta.simulation.load;

import com.google.protobuf.ByteString;
import quarry.meta.protocol.IdempotencyKeys;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Idempotency;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.SdkAttempt;
import quarry.meta.protocol.wire.Write;
import quarry.meta.simulation.check.SharedIds;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.world.Dice;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.World;

/**
 * Workers that have inherited one SDK's state, and so make the same write under the same id. Any of
 * their attempts may be lost, be resent by a proxy, or be overtaken by the next.
 */
final class ForkedWorkers {
  private static final int WORKERS = 3;

  /** All groups of workers write this key, and so undo each other's writes. */
  private static final ByteString KEY = ByteString.copyFromUtf8("forked");

  private final World world;
  private final Dice dice;
  private final HttpWrites http;
  private final String id;
  private final Write write;
  private final SharedIds checker;

  ForkedWorkers(Cluster cluster, HttpWrites http) {
    this.world = cluster.world();
    this.dice = world.dice();
    this.http = http;
    this.id = "forked " + dice.fork().nextLong();
    Write.Builder made = Write.newBuilder().setBucket(Requests.BUCKET);
    if (dice.chance(0.4)) {
      made.getDeleteBuilder().setKey(KEY);
    } else {
      made.getPutBuilder()
          .setIfAbsent(dice.chance(0.5))
          .getRecordBuilder()
          .setKey(KEY)
          .setSize(1)
          .setEtag(id);
    }
    this.write = made.build();
    this.checker = new SharedIds(cluster.checkers().history(), write);
  }

  void start() {
    // Some groups share one date, and in others each call has its own.
    long tick = dice.chance(0.7) ? 1 : World.SECONDS;
    for (int worker = 0; worker < WORKERS; worker++) {
      int call = worker;
      long delay = delay();
      world.after(delay, () -> call(call, 1 + delay / tick));
    }
  }

  private void call(int call, long signedAt) {
    checker.onBegun(call);
    if (dice.chance(0.8)) {
      world.after(
          dice.chance(0.3) ? delay() : 0, () -> attempt(call, SdkAttempt.FIRST_ATTEMPT, signedAt));
    }
    if (dice.chance(0.2)) {
      world.after(delay(), () -> attempt(call, SdkAttempt.FIRST_ATTEMPT, signedAt));
    }
    if (dice.chance(0.4)) {
      world.after(delay(), () -> attempt(call, SdkAttempt.LATER_ATTEMPT, signedAt));
    }
  }

  private void attempt(int call, SdkAttempt number, long signedAt) {
    Node node = http.anyFront();
    if (node != null) {
      // Nodes of 0.5.0 send the date too.
      Idempotency key = IdempotencyKeys.ofInvocation(id, number, write, "");
      Request.Builder request =
          Request.newBuilder()
              .setWrite(write)
              .setIdempotency(key.toBuilder().setSignedAt(signedAt));
      http.forward(node, request.build(), reply -> onReply(call, reply));
    }
  }

  private void onReply(int call, Reply reply) {
    if (reply.getCause() == Cause.REPEATED) {
      world.hit(Probe.SDK_RETRY_AMBIGUOUS, "client");
    }
    checker.onReply(call, reply);
  }

  private long delay() {
    return dice.scale(World.MILLIS, 4 * World.SECONDS);
  }
}

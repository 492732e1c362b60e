package quarry.meta.simulation.load;

import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.simulation.check.History;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.world.Dice;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.World;

/**
 * Writes and reads without pause. Some go through the production client. The rest go straight to a
 * node, even one that is cut off or deposed, which a client would soon learn to avoid.
 */
public final class Workload {
  private final Cluster cluster;
  private final World world;
  private final Dice dice;
  private final Requests requests;
  private final @Nullable SimClient client;
  private @Nullable HttpWrites http;
  private long sessionIndex;
  private boolean stopped;

  public Workload(Cluster cluster, Requests requests, @Nullable SimClient client) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.dice = world.dice();
    this.requests = requests;
    this.client = client;
  }

  public void start() {
    repeat(dice.scale(8 * World.MILLIS, 200 * World.MILLIS), this::write);
    repeat(dice.scale(8 * World.MILLIS, 200 * World.MILLIS), this::read);
  }

  /** Has a client make enough stats that it routes them by key range. */
  public void readSteadily(SimClient through) {
    repeat(
        30 * World.MILLIS,
        () -> through.send(requests.stat(), World.SECONDS, this::advanceSession));
  }

  /** Also adds versions to one key, until it has this many. Returns the most that it has had. */
  public IntSupplier lengthenAHistory(int versions) {
    LongAccumulator longest = new LongAccumulator(Math::max, 0);
    repeat(
        10 * World.MILLIS,
        () -> {
          History history = cluster.checkers().history();
          int length = Requests.lengthOfHistory(history);
          longest.accumulate(length);
          List<Node> leaders = cluster.leaders();
          if (length < versions && history.isAtFourthLevel() && !leaders.isEmpty()) {
            writeAt(dice.pick(leaders), requests.longerHistory(history), this::afterWrite);
          }
        });
    return longest::intValue;
  }

  /** Sends some of the writes this way from now on. */
  public void include(HttpWrites writes) {
    http = writes;
  }

  /** Writes through a node's forwarder, and has the outcome checked. */
  public void writeThrough(HttpWrites through, Node node, Request request, Consumer<Reply> done) {
    through.write(node, request, checked(request, done));
  }

  public void stop() {
    stopped = true;
  }

  /** Makes one attempt at one node, and has its outcome checked. */
  public void writeAt(Node node, Request request, Consumer<Reply> done) {
    node.handle(request, checked(request, done));
  }

  /** Writes through the client, and has the outcome checked. */
  public void writeThrough(SimClient through, Request request, Consumer<Reply> done) {
    long timeout = dice.scale(200 * World.MILLIS, 5 * World.SECONDS);
    through.send(request, timeout, checked(request, done));
  }

  /** A put, or the creation of the bucket while there is none. */
  public Request putOrCreateBucket() {
    return hasBucket() ? requests.plainPut() : Requests.createBucket();
  }

  private void repeat(long meanGapNanos, Runnable action) {
    world.after(
        // Bursts make requests overlap.
        dice.around(dice.chance(0.4) ? World.MILLIS : meanGapNanos),
        () -> {
          if (!stopped) {
            action.run();
            repeat(meanGapNanos, action);
          }
        });
  }

  private void write() {
    History history = cluster.checkers().history();
    Request request = hasBucket() ? requests.anyWrite(history) : Requests.createBucket();
    List<Node> leaders = cluster.leaders();
    Node front = http == null ? null : http.anyFront();
    if (http != null && front != null && dice.chance(0.4)) {
      writeThrough(http, front, request, this::afterWrite);
    } else if (http != null && http.takesRetries() && dice.chance(0.3)) {
      new RetriedWrite(cluster, http, request, checked(request, this::afterWrite)).start();
      if (dice.chance(0.3)) {
        new ForkedWorkers(cluster, http).start();
      }
    } else if (client != null && dice.chance(0.6)) {
      writeThrough(client, request, this::afterWrite);
    } else if (!leaders.isEmpty()) {
      writeAt(dice.pick(leaders), request, this::afterWrite);
    }
  }

  /** The moment after an acknowledgement is when a stale read is likeliest. */
  private void afterWrite(Reply reply) {
    if (dice.chance(0.3)) {
      world.after(0, this::read);
    }
  }

  private void read() {
    Request request = requests.anyRead(sessionIndex);
    Node node = dice.pick(cluster.machines()).node();
    if (client != null && dice.chance(0.2)) {
      client.send(request, World.SECONDS, this::advanceSession);
    } else if (node != null && dice.chance(0.05)) {
      long away = dice.scale(World.MILLIS, 4 * World.SECONDS);
      node.reads().submitAndLookAway(request, away, this::advanceSession);
    } else if (node != null) {
      node.handle(request, this::advanceSession);
    }
  }

  Consumer<Reply> checked(Request request, Consumer<Reply> done) {
    cluster.checkers().writes().onSubmitted(request);
    return reply -> {
      cluster.checkers().writes().onOutcome(request.getWrite(), reply);
      if (reply.getError() == ErrorCode.OUTCOME_UNKNOWN) {
        world.hit(Probe.OUTCOME_UNKNOWN, "client");
      } else if (reply.getError() == ErrorCode.PRECONDITION_FAILED) {
        world.hit(Probe.CONDITION_FAILED, "client");
      } else if (reply.getCause() == Cause.QUOTA_EXCEEDED) {
        world.hit(Probe.QUOTA_EXCEEDED, "client");
      }
      advanceSession(reply);
      done.accept(reply);
    };
  }

  private void advanceSession(Reply reply) {
    sessionIndex = Math.max(sessionIndex, reply.getIndex());
  }

  private boolean hasBucket() {
    History history = cluster.checkers().history();
    return history.contentsAt(history.lastIndex()).buckets().contains(Requests.BUCKET);
  }
}

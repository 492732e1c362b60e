package quarry.meta.simulation.load;

import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.Source;
import quarry.meta.follow.SourceReader;
import quarry.meta.follow.WallClock;
import quarry.meta.ledgerview.billing.MeterEvents;
import quarry.meta.ledgerview.billing.MeterMirror;
import quarry.meta.ledgerview.billing.MeterOptions;
import quarry.meta.ledgerview.mirror.Pacing;
import quarry.meta.ledgerview.mirror.ViewMirror;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.View;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.simulation.check.ExactViews;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.world.Dice;
import quarry.meta.simulation.world.MachineClock;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.SimProcess;
import quarry.meta.simulation.world.Violation;
import quarry.meta.simulation.world.World;

/**
 * One or two production mirrors that keep {@code bucket_usage} and its periods in the same
 * database. Each also takes copies of the objects, as a backup does.
 */
public final class Mirrors {
  /** The changes that a simulated build defers always fit in its memory. */
  private static final Path NO_SCRATCH = Path.of("unused");

  private final World world;
  private final ExactViews checker;
  private final SimClient client;
  private final View view = new BucketUsage();
  private final SimViewStore store;
  private final SimPeriodStore periods;
  private final List<SimProcess> processes = new ArrayList<>();

  public Mirrors(Cluster cluster, SimClient client) {
    this.world = cluster.world();
    this.client = client;
    this.checker = cluster.checkers().views();
    store = new SimViewStore(world, view.table(), checker);
    periods = new SimPeriodStore(world, store, cluster.checkers().periods());
    store.setFailureChance(world.dice().chance(0.3) ? 0.02 : 0);
    for (int count = world.dice().between(1, 2); count > 0; count--) {
      processes.add(start());
    }
  }

  /** Crashes or pauses a mirror, or asks for the view to be built again. */
  public void disturb() {
    Dice dice = world.dice();
    int victim = dice.between(0, processes.size() - 1);
    switch (dice.between(0, 3)) {
      case 0 -> {
        world.hit(Probe.MIRROR_CRASH, "mirror");
        processes.get(victim).kill();
        processes.set(victim, start());
      }
      case 1 -> processes.get(victim).pause(dice.around(World.SECONDS), false);
      case 2 -> store.leaveUnresumableBuild(view.definition());
      default -> store.startBuild(view.definition());
    }
  }

  public void heal() {
    store.setFailureChance(0);
  }

  private SimProcess start() {
    MachineClock clock = new MachineClock(world);
    SimProcess process = new SimProcess(world, clock);
    Dice dice = world.dice();
    SourceReader source = new SourceReader(source(process));
    Pacing pacing = new Pacing(dice.scale(20, 200), dice.scale(1, 100), dice.between(1, 3));
    InstantSource wall = () -> Instant.ofEpochMilli(clock.wallMillis());
    MeterEvents events =
        new MeterEvents() {
          @Override
          public void failed(RuntimeException problem) {
            Violation.unless(
                problem instanceof SimViewStore.Outage || problem instanceof QuarryException,
                "P4 exact views",
                () -> "the mirror failed with " + problem);
          }
        };
    ViewMirror mirror = new ViewMirror(view, source, store, pacing, NO_SCRATCH, wall, events);
    MeterMirror meter =
        new MeterMirror(
            source,
            periods,
            new MeterOptions(null, null, pacing),
            wall,
            new WallClock(wall),
            events);
    SimCopies copies = new SimCopies(world, source, checker);
    process.start(
        () -> {
          long nowMs = Math.floorDiv(clock.nanos(), World.MILLIS);
          long dueMs = Math.min(mirror.poll(nowMs), meter.poll(nowMs));
          return Math.min(dueMs, copies.poll(nowMs)) * World.MILLIS;
        });
    return process;
  }

  private Source source(SimProcess process) {
    // A page of the usual size would hold the whole simulated namespace.
    int pageBytes = world.dice().between(1, 200);
    return new Source() {
      @Override
      public String clusterId() {
        return Cluster.ID;
      }

      @Override
      public CompletableFuture<Reply> send(Request request) {
        CompletableFuture<Reply> future = new CompletableFuture<>();
        Request.Builder sent = request.toBuilder();
        if (request.hasScan()) {
          sent.getScanBuilder().setMaxBytes(pageBytes);
        }
        client.send(
            sent.build(), 2 * World.SECONDS, reply -> process.run(() -> future.complete(reply)));
        return future;
      }
    };
  }
}

package quarry.meta.simulation.world;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Carries deliveries between numbered hosts. Each lane of each link keeps its order, except as the
 * weather decides: deliveries are lost, repeated, overtaken, or repeated seconds later.
 */
public final class Network {
  private static final int LANES = 4;
  private static final long RETRANSMISSION_NANOS = 200 * World.MILLIS;

  /** The chance of each mishap, per delivery. */
  public record Weather(double loss, double duplication, double reordering, double replay) {
    public static final Weather CALM = new Weather(0, 0, 0, 0);
  }

  /**
   * When and how a message may leave.
   *
   * @param readyAt when its sender has finished making it
   * @param openAt when its connection is open
   * @param yields whether other traffic passes it, as small flows do under fair queueing
   */
  public record Departure(long readyAt, long openAt, boolean yields) {
    static final Departure AT_ONCE = new Departure(0, 0, false);
  }

  /** What a host's messages to other nodes pass first. It is a plain queue, but for what yields. */
  private static final class Uplink {
    long bytesPerSecond = Long.MAX_VALUE;
    long freeAt;
    long yieldingFreeAt;
    double retransmissions;

    /** Returns when the last byte has left. */
    long send(long bytes, long readyAt, boolean yields) {
      long wireNanos = bytes * World.SECONDS / bytesPerSecond;
      if (yields) {
        yieldingFreeAt = Math.max(yieldingFreeAt, readyAt) + wireNanos;
        return yieldingFreeAt;
      }
      yieldingFreeAt += wireNanos;
      freeAt = Math.max(freeAt, readyAt) + wireNanos;
      return freeAt;
    }
  }

  private final World world;
  private final LongSupplier oneWayNanos;
  private final int maxHosts;
  private final boolean[] cut;
  private final long[] extraNanos;
  private final Uplink[] uplinks;
  private final long[] lastArrival;
  private final Streams streams;
  private Weather weather = Weather.CALM;
  private int hosts;

  /** Each delivery takes from one to two times the latency. */
  public Network(World world, long latencyNanos, int maxHosts) {
    this(world, () -> latencyNanos + world.dice().around(latencyNanos / 2), maxHosts);
  }

  public Network(World world, LongSupplier oneWayNanos, int maxHosts) {
    this.world = world;
    this.oneWayNanos = oneWayNanos;
    this.maxHosts = maxHosts;
    this.streams = new Streams(world);
    this.cut = new boolean[maxHosts * maxHosts];
    this.extraNanos = new long[maxHosts];
    this.uplinks = new Uplink[maxHosts];
    Arrays.setAll(uplinks, _ -> new Uplink());
    this.lastArrival = new long[maxHosts * maxHosts * LANES];
  }

  /** Returns the new host's number. */
  public int addHost() {
    return Objects.checkIndex(hosts++, maxHosts);
  }

  public int hostCount() {
    return hosts;
  }

  public Streams streams() {
    return streams;
  }

  public void setWeather(Weather weather) {
    this.weather = weather;
  }

  /** Cuts or mends one direction of a link. */
  public void setCut(int from, int to, boolean isCut) {
    cut[from * maxHosts + to] = isCut && from != to;
  }

  /** Delays everything that a host sends or receives. */
  public void setExtraDelay(int host, long nanos) {
    extraNanos[host] = nanos;
  }

  /** Caps what a host sends to other nodes. */
  public void setLinkSpeed(int host, long bytesPerSecond) {
    uplinks[host].bytesPerSecond = bytesPerSecond;
  }

  /** Has a share of a host's messages lose a packet, and so hold up their lane, as TCP does. */
  public void setRetransmissions(int host, double share) {
    uplinks[host].retransmissions = share;
  }

  public void heal() {
    streams.heal();
    Arrays.setAll(uplinks, _ -> new Uplink());
    Arrays.fill(cut, false);
    Arrays.fill(extraNanos, 0);
  }

  /** Carries a message between nodes, which may meet any mishap. */
  public void carry(int from, int to, int lane, int bytes, Runnable delivery) {
    carry(from, to, lane, bytes, Departure.AT_ONCE, delivery);
  }

  public void carry(
      int from, int to, int lane, long bytes, Departure departure, Runnable delivery) {
    Dice dice = world.dice();
    Uplink uplink = uplinks[from];
    long sentAt = uplink.send(bytes, Math.max(world.now(), departure.readyAt), departure.yields);
    boolean resent = uplink.retransmissions > 0 && dice.chance(uplink.retransmissions);
    long heldNanos =
        Math.max(sentAt, departure.openAt) - world.now() + (resent ? RETRANSMISSION_NANOS : 0);
    if (dice.chance(weather.replay())) {
      world.after(dice.scale(50 * World.MILLIS, 30 * World.SECONDS), delivery);
    }
    if (dice.chance(weather.duplication())) {
      world.hit(Probe.MESSAGE_DUPLICATED, "network");
      carryAfter(heldNanos, from, to, lane, delivery);
    }
    carryAfter(heldNanos, from, to, lane, delivery);
  }

  /** Carries something that may be lost or late, but is never repeated. */
  public void carryOnce(int from, int to, int lane, Runnable delivery) {
    carryAfter(0, from, to, lane, delivery);
  }

  private void carryAfter(long heldNanos, int from, int to, int lane, Runnable delivery) {
    Dice dice = world.dice();
    int link = from * maxHosts + to;
    if (cut[link]) {
      return;
    }
    long delay = heldNanos + oneWayNanos.getAsLong() + extraNanos[from] + extraNanos[to];
    if (dice.chance(weather.loss())) {
      world.hit(Probe.MESSAGE_LOST, "network");
    } else if (dice.chance(weather.reordering())) {
      world.hit(Probe.MESSAGE_REORDERED, "network");
      world.after(delay + dice.scale(World.MILLIS, 300 * World.MILLIS), delivery);
    } else {
      int stream = link * LANES + lane;
      lastArrival[stream] = Math.max(lastArrival[stream], world.now() + delay);
      world.after(lastArrival[stream] - world.now(), delivery);
    }
  }
}

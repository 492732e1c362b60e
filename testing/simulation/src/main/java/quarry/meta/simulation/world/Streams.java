package quarry.meta.simulation.world;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/** Faults of the connections that carry entries, while heartbeats and votes pass as before. */
public final class Streams {
  /** After this long, a connection that is held up is closed, and another is opened. */
  private static final long RECONNECT_NANOS = 3 * World.SECONDS;

  private static final long REPORT_NANOS = 20 * World.MILLIS;

  private record Link(int from, int to) {}

  private final World world;
  private final Map<Integer, Integer> largestByHost = new HashMap<>();
  private final Map<Link, Long> heldUntil = new HashMap<>();
  private final Map<Link, Long> speeds = new HashMap<>();
  private final Map<Link, Long> freeAt = new HashMap<>();

  /** Counts the mendings, each of which drops what was still crawling. */
  private int heals;

  Streams(World world) {
    this.world = world;
  }

  /** Any longer message of this host is lost, and holds up its connection, as with a wrong MTU. */
  public void loseLongerThan(int host, int bytes) {
    largestByHost.put(host, bytes);
  }

  public void setSpeed(int from, int to, long bytesPerSecond) {
    speeds.put(new Link(from, to), bytesPerSecond);
  }

  void heal() {
    heals++;
    largestByHost.clear();
    heldUntil.clear();
    speeds.clear();
    freeAt.clear();
  }

  /**
   * Passes a message on once it has crossed, unless it is lost.
   *
   * @param arriving takes how many of its bytes have crossed meanwhile
   */
  public void pass(int from, int to, int bytes, LongConsumer arriving, Runnable crossed) {
    Link link = new Link(from, to);
    Long speed = speeds.get(link);
    if (world.now() < heldUntil.getOrDefault(link, 0L)) {
      return;
    }
    if (bytes > largestByHost.getOrDefault(from, Integer.MAX_VALUE)) {
      heldUntil.put(link, world.now() + RECONNECT_NANOS);
    } else if (speed == null) {
      crossed.run();
    } else {
      long waitNanos = Math.max(0, freeAt.getOrDefault(link, 0L) - world.now());
      long wireNanos = bytes * World.SECONDS / speed;
      freeAt.put(link, world.now() + waitNanos + wireNanos);
      for (long nanos = REPORT_NANOS; nanos < wireNanos; nanos += REPORT_NANOS) {
        long part = nanos * speed / World.SECONDS;
        unlessHealed(waitNanos + nanos, () -> arriving.accept(part));
      }
      unlessHealed(waitNanos + wireNanos, crossed);
    }
  }

  private void unlessHealed(long nanos, Runnable action) {
    int before = heals;
    world.after(
        nanos,
        () -> {
          if (heals == before) {
            action.run();
          }
        });
  }
}

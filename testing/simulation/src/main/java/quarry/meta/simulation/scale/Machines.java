package quarry.meta.simulation.scale;

import static quarry.meta.simulation.world.World.MICROS;
import static quarry.meta.simulation.world.World.MILLIS;

/**
 * What a node's work costs, beyond the costs in {@link Model} that all machines have.
 *
 * @param packetNanos to send or receive the messages of one turn on one connection
 * @param sendByteNanos to send a byte
 * @param oneCore whether reads and applying hold up the messages too
 * @param stallEveryNanos the mean time between stalls of the whole node; zero for none
 * @param stallNanos their mean length
 * @param handshakeNanos for each new connection, at either end
 */
record Machines(
    long packetNanos,
    long sendByteNanos,
    boolean oneCore,
    long stallEveryNanos,
    long stallNanos,
    long handshakeNanos) {
  static final Machines IDEAL = new Machines(0, 0, false, 0, 0, 0);

  /** A virtual machine whose packets go through tunnels, mostly on its other cores. */
  static final Machines FOUR_CORES =
      new Machines(30 * MICROS, 2, false, 300 * MILLIS, 2 * MILLIS, 2 * MILLIS);

  /** The same with one core, which sends 41 MiB/s at most. Its stalls are fitted to real runs. */
  static final Machines ONE_CORE =
      new Machines(90 * MICROS, 21, true, 120 * MILLIS, 4 * MILLIS, 20 * MILLIS);
}

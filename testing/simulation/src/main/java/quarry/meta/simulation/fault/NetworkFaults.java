package quarry.meta.simulation.fault;

import java.util.List;
import java.util.function.BiPredicate;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.world.Dice;
import quarry.meta.simulation.world.Network;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.World;

/** Partitions and bad weather. Every cut lasts until the next mending. */
final class NetworkFaults {
  private final World world;
  private final Dice dice;
  private final Network network;

  NetworkFaults(Cluster cluster) {
    this.world = cluster.world();
    this.dice = world.dice();
    this.network = cluster.network();
  }

  /** Puts the machine, and perhaps other hosts, on one side of a cut. */
  void partition(Machine machine, boolean oneWay) {
    world.hit(oneWay ? Probe.ONE_WAY_PARTITION : Probe.PARTITION, machine.id());
    double company = dice.chance(0.5) ? 0 : 0.4;
    boolean[] inside = new boolean[network.hostCount()];
    for (int host = 0; host < inside.length; host++) {
      inside[host] = host == machine.host() || dice.chance(company);
    }
    boolean deaf = dice.chance(0.5);
    cutWhere((from, to) -> inside[from] != inside[to] && (!oneWay || inside[to] == deaf));
  }

  /** Cuts these machines off from all others. */
  void isolate(List<Machine> side) {
    List<Integer> hosts = side.stream().map(Machine::host).toList();
    cutWhere((from, to) -> hosts.contains(from) != hosts.contains(to));
  }

  /** Cuts links at random, each direction by itself. */
  void cutSomeLinks() {
    world.hit(Probe.PARTIAL_PARTITION, "network");
    cutWhere((_, _) -> dice.chance(0.2));
  }

  void slowDown(Machine machine) {
    switch (dice.between(0, 3)) {
      case 0 -> network.setLinkSpeed(machine.host(), dice.scale(20_000, 2_000_000));
      case 1 -> network.setRetransmissions(machine.host(), 0.05);
      default ->
          network.setExtraDelay(machine.host(), dice.scale(5 * World.MILLIS, 500 * World.MILLIS));
    }
  }

  /** The machine's entries are lost or crawl, while its heartbeats and votes pass. */
  void harmStreams(Machine machine) {
    world.hit(Probe.STREAMS_HARMED, machine.id());
    if (dice.chance(0.6)) {
      network.streams().loseLongerThan(machine.host(), dice.chance(0.5) ? 0 : 200);
      return;
    }
    long bytesPerSecond = dice.scale(500, 50_000);
    for (int to = 0; to < network.hostCount(); to++) {
      network.streams().setSpeed(machine.host(), to, bytesPerSecond);
    }
  }

  void changeWeather() {
    network.setWeather(new Network.Weather(mishap(), mishap(), mishap(), mishap()));
  }

  private double mishap() {
    return dice.chance(0.5) ? 0 : dice.scale(5, 200) / 1000.0;
  }

  private void cutWhere(BiPredicate<Integer, Integer> isCut) {
    for (int from = 0; from < network.hostCount(); from++) {
      for (int to = 0; to < network.hostCount(); to++) {
        network.setCut(from, to, isCut.test(from, to));
      }
    }
  }
}

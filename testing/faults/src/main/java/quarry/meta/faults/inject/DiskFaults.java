package quarry.meta.faults.inject;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Faults of disks. A node comes back on its spoiled disk at once, while other faults may last. */
final class DiskFaults {
  private static final int MAX_FLIPS = 3;
  private static final int CRASHES = 4;
  private static final int SHORTEST_LIFE_MS = 300;
  private static final int LONGEST_LIFE_MS = 3_000;
  private static final Duration REFILL = Duration.ofMillis(20);

  /** Spoils a disk, and says how. */
  interface Damage {
    String apply(Episode episode, String id) throws IOException;
  }

  private DiskFaults() {}

  static Injury spoil(Episode episode, Damage damage) throws IOException {
    List<String> ids = episode.takeDisks(episode.someNodes());
    Injury spoiled = spoil(episode, ids, damage);
    episode.release(ids);
    return spoiled;
  }

  private static Injury spoil(Episode episode, List<String> ids, Damage damage) throws IOException {
    ProcessFaults.killAtOnce(episode.rig, ids);
    List<String> details = damage(episode, ids, damage);
    ProcessFaults.restart(episode.rig, ids);
    return Injury.survivable(details, () -> {});
  }

  /**
   * The hardest case for a voter that has forgotten: it and the leader alone hold the newest
   * writes, and then it comes back with an old or empty disk while the leader stays away. Those
   * that are left must not elect a leader without the writes.
   */
  static Injury amnesia(Episode episode) throws IOException, InterruptedException {
    Rig rig = episode.rig;
    String leader = episode.leader();
    List<String> followers = episode.shuffled(rig.voters);
    followers.remove(leader);
    List<String> forgetful = episode.takeDisks(followers.subList(0, episode.minority()));
    List<String> away = episode.take(List.of(leader));
    List<String> behind = followers.subList(episode.minority(), followers.size());
    Injury cut = LinkFaults.split(episode, behind);
    Thread.sleep(episode.random.nextInt(200, 1000));
    List<String> killed = new ArrayList<>(away);
    killed.addAll(forgetful);
    ProcessFaults.killAtOnce(rig, killed);
    List<String> details = damage(episode, forgetful, DiskFaults::oldOrEmpty);
    ProcessFaults.restart(rig, forgetful);
    cut.cure().apply();
    details.addAll(away);
    return Injury.outage(details, () -> ProcessFaults.restart(rig, away));
  }

  /** Nodes with old or empty disks die again and again while they start and catch up. */
  static Injury crashLoop(Episode episode) throws IOException, InterruptedException {
    List<String> ids = episode.takeDisks(episode.someNodes());
    Injury spoiled = spoil(episode, ids, DiskFaults::oldOrEmpty);
    for (int crash = 0; crash < CRASHES && !ids.isEmpty(); crash++) {
      Thread.sleep(episode.random.nextInt(SHORTEST_LIFE_MS, LONGEST_LIFE_MS));
      ProcessFaults.bounce(episode.rig, ids);
    }
    return spoiled;
  }

  /** Restarts every machine, with old or empty disks in a minority. */
  static Injury powerCutWithBadDisks(Episode episode) throws IOException {
    List<String> bad = episode.takeDisks(episode.someVoters());
    Injury rest = ProcessFaults.reboot(episode, episode.rig.nodes());
    ProcessFaults.killAtOnce(episode.rig, bad);
    for (String id : bad) {
      Disks.forgetMark(episode.rig.clusterId, id);
      episode.rig.disks.losePower(id);
    }
    return Injury.outage(
        damage(episode, bad, DiskFaults::oldOrEmpty),
        () -> {
          ProcessFaults.restart(episode.rig, bad);
          rest.cure().apply();
        });
  }

  /** The cure is a restart, so that the damage is found before other disks are spoiled. */
  static Injury flipWhileRunning(Episode episode) throws IOException {
    List<String> ids = episode.takeDisks(episode.someNodes());
    List<String> details = new ArrayList<>();
    for (String id : ids) {
      episode.rig.process(id).pause();
      details.add(flipped(episode, id));
      episode.rig.process(id).resume();
    }
    return Injury.survivable(details, () -> ProcessFaults.bounce(episode.rig, ids));
  }

  /** Keeps a disk full, taking whatever the node frees. */
  static Injury full(Episode episode) {
    Disks disks = episode.rig.disks;
    String wanted = episode.any(episode.someNodes());
    List<String> ids = episode.take(List.of(wanted));
    ScheduledExecutorService filler = Executors.newSingleThreadScheduledExecutor();
    for (String id : ids) {
      filler.scheduleWithFixedDelay(
          () -> fill(disks, id), 0, REFILL.toMillis(), TimeUnit.MILLISECONDS);
    }
    return Injury.survivable(ids, () -> free(disks, ids, filler));
  }

  /** Holds up every read and write of the nodes' disks, while their processes run on. */
  static Injury stall(Episode episode, List<String> wanted) throws IOException {
    List<String> ids = episode.take(wanted);
    List<Injury.Cure> cures = new ArrayList<>();
    for (String id : ids) {
      cures.add(episode.rig.disks.stall(id));
    }
    return Injury.survivable(
        ids,
        () -> {
          for (Injury.Cure cure : cures) {
            cure.apply();
          }
        });
  }

  static String empty(Episode episode, String id) throws IOException {
    episode.rig.disks.empty(id);
    return "empty";
  }

  static String old(Episode episode, String id) throws IOException {
    return episode.rig.disks.restoreOldDisk(id, episode.random);
  }

  static String flipped(Episode episode, String id) throws IOException {
    List<String> flips = new ArrayList<>();
    for (int left = 1 + episode.random.nextInt(MAX_FLIPS); left > 0; left--) {
      flips.add(episode.rig.disks.flipBit(id, episode.random));
    }
    return "flipped " + flips;
  }

  static String oldOrEmpty(Episode episode, String id) throws IOException {
    return episode.random.nextInt(3) > 0 ? old(episode, id) : empty(episode, id);
  }

  static List<String> damage(Episode episode, List<String> ids, Damage damage) throws IOException {
    List<String> details = new ArrayList<>();
    for (String id : ids) {
      boolean rebooted = episode.random.nextBoolean();
      if (rebooted) {
        Disks.forgetMark(episode.rig.clusterId, id);
      }
      details.add(id + " " + damage.apply(episode, id) + (rebooted ? ", no mark" : ""));
    }
    return details;
  }

  private static void fill(Disks disks, String id) {
    try {
      disks.fill(id);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void free(Disks disks, List<String> ids, ExecutorService filler)
      throws IOException {
    filler.close();
    for (String id : ids) {
      disks.free(id);
    }
  }
}

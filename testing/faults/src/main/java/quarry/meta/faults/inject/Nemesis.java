package quarry.meta.faults.inject;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Recorder;
import quarry.meta.faults.workload.Patience;
import quarry.meta.faults.workload.Workload;

/**
 * Inflicts faults in episodes: one alone or several overlapping, perhaps more during recovery, and
 * then a wait until the cluster is whole. The seed fixes the choices, but not the timing.
 */
public final class Nemesis {
  /** From within an election timeout to well past the lag limit and the log's retention. */
  private static final int SHORTEST_MS = 200;

  private static final int LONGEST_MS = 6_000;
  private static final int LONGEST_STAGGER_MS = 1_500;
  private static final int LONGEST_AFTERSHOCK_DELAY_MS = 3_000;
  private static final int MAX_OVERLAP = 3;
  private static final Duration SERVING_LIMIT = Duration.ofSeconds(20);
  private static final Duration POLL = Duration.ofMillis(20);
  private static final List<FaultKind> AFTERSHOCKS =
      List.of(FaultKind.KILL_SOME, FaultKind.KILL_LEADER, FaultKind.KILL_LEDGERVIEW);

  private record Active(FaultKind kind, Injury injury, long startUs) {}

  private final Rig rig;
  private final Workload workload;
  private final Recorder recorder;
  private final List<FaultKind> kinds;
  private final SplittableRandom random;
  private final PrintWriter out;

  /** Drawn without replacement, so that even a short run meets many kinds. */
  private final List<FaultKind> deck = new ArrayList<>();

  private int count;

  public Nemesis(
      Rig rig,
      Workload workload,
      Recorder recorder,
      List<FaultKind> kinds,
      long seed,
      PrintWriter out) {
    this.rig = rig;
    this.workload = workload;
    this.recorder = recorder;
    this.kinds = kinds;
    this.random = new SplittableRandom(seed);
    this.out = out;
  }

  /** Goes on for at least so long and so many faults. Returns false if the cluster got stuck. */
  public boolean run(Duration duration, int minFaults) throws IOException, InterruptedException {
    long end = System.nanoTime() + duration.toNanos();
    while (System.nanoTime() - end < 0 || count < minFaults) {
      Episode episode = new Episode(rig, workload, recorder, random.split());
      for (String id : rig.nodes()) {
        rig.disks.keepOldDisk(id, random);
      }
      if (peek().isSolitary() || random.nextBoolean()) {
        alone(episode);
      } else {
        overlapping(episode);
        while (random.nextInt(3) == 0 && !peek().isSolitary()) {
          episode.releaseAll();
          overlapping(episode);
        }
      }
      if (random.nextInt(3) == 0) {
        aftershock(episode);
      }
      if (!awaitRecovery()) {
        return false;
      }
    }
    return true;
  }

  private void alone(Episode episode) throws IOException, InterruptedException {
    Active fault = inflict(draw(), episode);
    Thread.sleep(random.nextInt(SHORTEST_MS, LONGEST_MS));
    long servingUs = fault.injury.sparesMajority() ? recorder.nowUs() : 0;
    long end = System.nanoTime() + SERVING_LIMIT.toNanos();
    while (!recorder.servedSince(servingUs) && System.nanoTime() - end < 0) {
      Thread.sleep(POLL);
    }
    if (servingUs > 0 && Event.Fault.areListeners(fault.injury.targets())) {
      awaitPatientWrite(servingUs);
    }
    cure(fault, servingUs);
  }

  /** Keeps a fault in force until a write that it blocks has failed. */
  private void awaitPatientWrite(long sinceUs) throws InterruptedException {
    long end = System.nanoTime() + Call.PATIENT_TIMEOUT.multipliedBy(3).toNanos();
    while (!recorder.patientWriteEndedSince(sinceUs) && System.nanoTime() - end < 0) {
      Thread.sleep(POLL);
    }
  }

  private void overlapping(Episode episode) throws IOException, InterruptedException {
    List<Active> faults = new ArrayList<>();
    for (int left = random.nextInt(2, MAX_OVERLAP + 1); left > 0 && !peek().isSolitary(); left--) {
      faults.add(inflict(draw(), episode));
      Thread.sleep(random.nextInt(LONGEST_STAGGER_MS));
    }
    Thread.sleep(random.nextInt(SHORTEST_MS, LONGEST_MS - LONGEST_STAGGER_MS));
    faults = episode.shuffled(faults);
    // Adding a voter needs a working cluster.
    faults.sort(Comparator.comparing(fault -> fault.kind == FaultKind.REPLACE_VOTER));
    for (Active fault : faults) {
      cure(fault, 0);
      Thread.sleep(random.nextInt(LONGEST_STAGGER_MS / 2));
    }
  }

  /** Kills something while nodes are starting, electing or copying checkpoints. */
  private void aftershock(Episode episode) throws IOException, InterruptedException {
    episode.releaseAll();
    Thread.sleep(random.nextInt(LONGEST_AFTERSHOCK_DELAY_MS));
    cure(inflict(episode.any(AFTERSHOCKS), episode), 0);
  }

  private boolean awaitRecovery() throws IOException, InterruptedException {
    long healedUs = recorder.nowUs();
    long index = recorder.highestIndex();
    boolean whole =
        Patience.await(
            recorder,
            () -> {
              List<String> problems = rig.problems(index);
              if (problems.isEmpty()) {
                problems.addAll(workload.behind(index));
              }
              if (!recorder.servedSince(healedUs)) {
                problems.add("no write and default read have succeeded");
              }
              return problems;
            });
    say((whole ? "whole" : "STUCK") + " after " + (recorder.nowUs() - healedUs) / 1000 + " ms");
    return whole;
  }

  private Active inflict(FaultKind kind, Episode episode) throws IOException, InterruptedException {
    Injury injury = kind.inflict(episode);
    Active fault = new Active(kind, injury, recorder.nowUs());
    if (!injury.targets().isEmpty()) {
      count++;
      say("fault " + count + ": " + kind + " " + injury.targets());
    }
    return fault;
  }

  private void cure(Active fault, long servingUs) throws IOException, InterruptedException {
    Injury injury = fault.injury;
    if (!injury.targets().isEmpty()) {
      String kind = fault.kind.toString();
      long now = recorder.nowUs();
      recorder.record(
          new Event.Fault(kind, injury.targets(), fault.startUs, now, injury.cutOff(), servingUs));
      say("  end of " + kind);
    }
    injury.cure().apply();
  }

  private FaultKind draw() {
    peek();
    return deck.removeLast();
  }

  private FaultKind peek() {
    if (deck.isEmpty()) {
      deck.addAll(kinds);
      Collections.shuffle(deck, random);
    }
    return deck.getLast();
  }

  private void say(String news) {
    LocalTime now = LocalTime.now(ZoneId.systemDefault());
    out.printf("%tT.%<tL %7.1f s  %s%n", now, recorder.nowUs() / 1e6, news);
  }
}

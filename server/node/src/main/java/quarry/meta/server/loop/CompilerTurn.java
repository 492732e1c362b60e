package quarry.meta.server.loop;

import java.time.Duration;
import java.util.Map;

/**
 * Says how long the optimizing compiler keeps the priority of a new node's request loops. No thread
 * can regain its priority, so the turn ends once. See journal/cold-code.md.
 *
 * <p>While a listener's loops cannot keep up, compiling is their quickest way out. Once they can,
 * it only delays reads: a loop gets half of its core for the length of each compilation.
 */
final class CompilerTurn {
  /** How long a thread has run so far, and how long it has waited for a core. */
  record Times(long ranNanos, long waitedNanos) {
    /** Takes the thread's {@code schedstat} file, which is empty if the thread has ended. */
    static Times parse(String schedstat) {
      String[] fields = schedstat.split(" ", -1);
      return fields.length < 2
          ? new Times(0, 0)
          : new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    }
  }

  /** A voter's own work is to follow the log, which it does from its start. */
  private static final Duration OF_A_VOTER = Duration.ofMinutes(1);

  /** Loops that run for less of their time have not yet met their load. */
  private static final double LEAST_RUNNING = 0.25;

  /** A loop that wants its core for more of its time has a backlog. */
  private static final double MOST_WANTING = 0.85;

  /** The first interval of a load may have only a part of it. */
  private static final int CALM_INTERVALS = 2;

  private final boolean isVoter;
  private final long startNanos;
  private boolean isOver;
  private int calmIntervals;
  private long lastNanos;
  private Map<Integer, Times> lastLoops = Map.of();

  /**
   * On a listener's only core there is no turn, since it would take a third from the replay of the
   * log. See journal/restarting-listeners.md.
   */
  CompilerTurn(boolean isVoter, int cores, long now) {
    this.isVoter = isVoter;
    this.startNanos = now;
    this.lastNanos = now;
    this.isOver = !isVoter && cores == 1;
  }

  boolean isOver() {
    return isOver;
  }

  /** Takes the request loops' times, by thread. */
  void observe(Map<Integer, Times> loops, long now) {
    calmIntervals = keepUp(loops, now - lastNanos) ? calmIntervals + 1 : 0;
    isOver |= isVoter ? now - startNanos >= OF_A_VOTER.toNanos() : calmIntervals >= CALM_INTERVALS;
    lastLoops = loops;
    lastNanos = now;
  }

  private boolean keepUp(Map<Integer, Times> loops, long elapsedNanos) {
    if (loops.isEmpty() || !loops.keySet().equals(lastLoops.keySet())) {
      return false;
    }
    long allRan = 0;
    for (Map.Entry<Integer, Times> loop : loops.entrySet()) {
      Times now = loop.getValue();
      Times before = lastLoops.getOrDefault(loop.getKey(), now);
      long ran = now.ranNanos - before.ranNanos;
      if (ran + now.waitedNanos - before.waitedNanos > MOST_WANTING * elapsedNanos) {
        return false;
      }
      allRan += ran;
    }
    return allRan >= LEAST_RUNNING * elapsedNanos * loops.size();
  }
}

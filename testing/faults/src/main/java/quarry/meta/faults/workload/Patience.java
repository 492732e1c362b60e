package quarry.meta.faults.workload;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Recorder;

/** Waits for a cluster to be well, and records whether it was in time. */
public final class Patience {
  /**
   * Many times what recovery takes, so that only a cluster that is stuck fails on a busy machine.
   */
  private static final Duration LIMIT = Duration.ofSeconds(90);

  private static final Duration POLL = Duration.ofMillis(100);

  /** Says what is still wrong. */
  public interface Examination {
    List<String> problems() throws IOException, InterruptedException;
  }

  private Patience() {}

  /** Returns whether the problems went away. */
  public static boolean await(Recorder recorder, Examination examination)
      throws IOException, InterruptedException {
    long startUs = recorder.nowUs();
    List<String> problems = examination.problems();
    while (!problems.isEmpty() && recorder.nowUs() - startUs < LIMIT.toNanos() / 1000) {
      Thread.sleep(POLL);
      problems = examination.problems();
    }
    recorder.record(new Event.Recovery(startUs, recorder.nowUs(), String.join("; ", problems)));
    return problems.isEmpty();
  }
}

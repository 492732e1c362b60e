package quarry.meta.bench;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Reports how many cores this process and the local cluster's used during the timed seconds. */
final class CpuUse implements IntConsumer {
  private final Map<String, Long> pids;
  private final int seconds;
  private final Consumer<String> progress;
  private final Map<String, Duration> atStart = new HashMap<>();

  CpuUse(Map<String, Long> cluster, int seconds, Consumer<String> progress) {
    pids = new LinkedHashMap<>(cluster);
    pids.put("generator", ProcessHandle.current().pid());
    this.seconds = seconds;
    this.progress = progress;
  }

  @Override
  public void accept(int second) {
    if (second == 0) {
      pids.forEach((id, pid) -> atStart.put(id, cpuTime(pid)));
    } else if (second == seconds) {
      StringJoiner line = new StringJoiner(", ", "Cores used: ", "");
      pids.forEach(
          (id, pid) -> {
            Duration used = cpuTime(pid).minus(atStart.getOrDefault(id, Duration.ZERO));
            if (used.isPositive()) {
              line.add("%s %.2f".formatted(id, used.toMillis() / 1e3 / seconds));
            }
          });
      progress.accept(line.toString());
    }
  }

  private static Duration cpuTime(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .orElse(Duration.ZERO);
  }
}

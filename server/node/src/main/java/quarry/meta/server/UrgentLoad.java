package quarry.meta.server;

import com.sun.management.OperatingSystemMXBean;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Takes from the machine's load the work that runs at a lowered priority. A compaction fills a core
 * for seconds, yet gives way to every check. Used on one thread.
 */
final class UrgentLoad {
  private static final Path TIMES = Path.of("/proc/stat");

  /** The columns after these count guests' time a second time. */
  private static final int COLUMNS = 8;

  private static final int NICE_COLUMN = 1;

  private long niceTicks;
  private long allTicks;

  /** Returns the load since the last call, less the work that could have waited. */
  double sample() {
    double load = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad();
    try (BufferedReader times = Files.newBufferedReader(TIMES)) {
      return load - niceShare(times.readLine());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Takes the line that sums all cores. */
  double niceShare(String line) {
    long[] ticks =
        Arrays.stream(line.split(" +")).skip(1).limit(COLUMNS).mapToLong(Long::parseLong).toArray();
    long all = Arrays.stream(ticks).sum();
    double share = (ticks[NICE_COLUMN] - niceTicks) / (double) Math.max(1, all - allTicks);
    niceTicks = ticks[NICE_COLUMN];
    allTicks = all;
    return share;
  }
}

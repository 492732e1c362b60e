package quarry.meta.server;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Linux's counts of how all cores have spent their time, in hundredths of a second. */
record CpuTicks(long all, long nice, long idle) {
  static final CpuTicks NONE = new CpuTicks(0, 0, 0);

  private static final Path FILE = Path.of("/proc/stat");

  /** The columns after these count guests' time a second time. */
  private static final int COLUMNS = 8;

  static CpuTicks read() {
    try (BufferedReader times = Files.newBufferedReader(FILE)) {
      return parse(times.readLine());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Takes the line that sums all cores. Waiting for a disk counts as idle. */
  static CpuTicks parse(String line) {
    long[] ticks =
        Arrays.stream(line.split(" +")).skip(1).limit(COLUMNS).mapToLong(Long::parseLong).toArray();
    return new CpuTicks(Arrays.stream(ticks).sum(), ticks[1], ticks[3] + ticks[4]);
  }

  CpuTicks minus(CpuTicks earlier) {
    return new CpuTicks(all - earlier.all, nice - earlier.nice, idle - earlier.idle);
  }

  double shareOf(double ticks) {
    return ticks / Math.max(1, all);
  }
}

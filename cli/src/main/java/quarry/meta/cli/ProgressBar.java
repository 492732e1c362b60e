package quarry.meta.cli;

import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import quarry.meta.transfer.Observer;

/** Shows a transfer on standard error: a bar on a terminal, and a line now and then elsewhere. */
final class ProgressBar implements Observer, AutoCloseable {
  private static final int WIDTH = 30;

  private final PrintWriter err;
  private final boolean terminal =
      Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  private final Duration gap = terminal ? Duration.ofMillis(200) : Duration.ofSeconds(5);
  private final long startedAt = System.nanoTime();
  private long drawnAt = startedAt;
  private boolean showing;

  ProgressBar(PrintWriter err) {
    this.err = err;
  }

  @Override
  public synchronized void onProgress(double fraction, long rows) {
    long now = System.nanoTime();
    if (now - drawnAt < gap.toNanos()) {
      return;
    }
    drawnAt = now;
    int filled = (int) (WIDTH * Math.min(1, fraction));
    erase();
    err.printf(
        Locale.ROOT,
        "[%s%s] %3.0f%%  %,d rows  %d s%s",
        "#".repeat(filled),
        "-".repeat(WIDTH - filled),
        100 * fraction,
        rows,
        TimeUnit.NANOSECONDS.toSeconds(now - startedAt),
        terminal ? "" : "\n");
    showing = terminal;
  }

  @Override
  public synchronized void onNotice(String message) {
    erase();
    err.println(message);
  }

  @Override
  public synchronized void close() {
    erase();
  }

  private void erase() {
    if (showing) {
      err.append("\r\033[K").flush();
      showing = false;
    }
  }
}

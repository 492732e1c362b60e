package quarry.meta.listenerstore.upgrade;

import java.io.IOException;
import java.util.Objects;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.run.RunSummary;
import quarry.meta.listenerstore.run.StoreFailures;

/** Reads and checks the pages of old runs for one walk, further ahead the longer it goes on. */
final class OldPages {
  private static final int MAX_PAGES = 64;

  private byte[] window = {};
  private long runId;
  private int first;
  private int count;

  void read(OldLevel.OldRun run, int number, byte[] into) {
    RunSummary summary = run.summary();
    Objects.checkIndex(number, summary.pages());
    if (summary.id() != runId || number < first || number >= first + count) {
      int wanted = number == first + count ? Math.clamp(4L * count, 1, MAX_PAGES) : 1;
      int bytes = Math.min(wanted, summary.pages() - number) * PageFormat.SIZE;
      window = window.length < bytes ? new byte[bytes] : window;
      count = 0;
      try {
        run.file().read((long) number * PageFormat.SIZE, window, bytes);
      } catch (IOException e) {
        throw StoreFailures.of("read " + summary.name(), e);
      }
      runId = summary.id();
      first = number;
      count = bytes / PageFormat.SIZE;
    }
    System.arraycopy(window, (number - first) * PageFormat.SIZE, into, 0, PageFormat.SIZE);
    summary.check(number, into, 0);
  }
}

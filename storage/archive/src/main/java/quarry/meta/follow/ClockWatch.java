package quarry.meta.follow;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import quarry.meta.client.ChangePages;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;

/**
 * Shows the log's newest entry to a {@link WallClock} twice a second. It waits only for the
 * cluster, so the clocks are compared just as often beside a slow or failing database or disk. For
 * one thread.
 */
public final class ClockWatch {
  private static final Duration REST = Duration.ofMillis(500);

  private final Semaphore replies = new Semaphore(0);
  private final SourceReader source;
  private final WallClock clock;
  private long readIndex;

  public ClockWatch(Source source, WallClock clock) {
    this.source = new SourceReader(source, replies::release);
    this.clock = clock;
  }

  /** Returns once the thread is interrupted. */
  public void repeat() {
    try {
      while (true) {
        try {
          look();
        } catch (RuntimeException _) {
          // The log's reader makes the same reads, and reports their failures.
        }
        Thread.sleep(REST);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Blocks for the newest entry, or briefly for the next if it has seen that one. */
  public void look() throws InterruptedException {
    long afterIndex = Math.max(readIndex, await(source.recentIndex()).index() - 1);
    ChangePage page = await(source.changes(afterIndex, 0)).body();
    readIndex = page.getLastIndex();
    List<ChangeEntry> entries = ChangePages.allEntries(page);
    if (!entries.isEmpty()) {
      clock.read(readIndex, entries.getLast().getTimeMs());
    }
  }

  private <T> SourceReader.Answer<T> await(SourceReader.Call<T> call) throws InterruptedException {
    replies.drainPermits();
    while (!call.isDone()) {
      replies.acquire();
    }
    return call.get();
  }
}

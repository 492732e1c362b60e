package quarry.meta.ledgerview.mirror;

import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.History;
import quarry.meta.follow.LogFollower;
import quarry.meta.follow.SourceReader;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Follows the log's end and never touches the database, so that {@link SharedChanges} gets each
 * entry while the nodes still have it. For one thread.
 */
public final class LogTail {
  private static final long RETRY_MS = 100;

  private final SourceReader source;
  private SourceReader.@Nullable Call<?> end;
  private @Nullable LogFollower log;
  private long retryAtMs = Long.MIN_VALUE;

  public LogTail(SourceReader source) {
    this.source = source;
  }

  /** As {@link ViewMirror#poll}, but it never blocks. */
  public long poll(long nowMs) {
    if (nowMs < retryAtMs) {
      return retryAtMs;
    }
    try {
      return log == null ? begin(nowMs) : follow(log, nowMs);
    } catch (RuntimeException e) {
      // The views make the same reads, and report their failures.
      if (e instanceof QuarryException refusal && refusal.code() == ErrorCode.CURSOR_COMPACTED) {
        log = null;
      }
      retryAtMs = nowMs + RETRY_MS;
      return retryAtMs;
    }
  }

  private long begin(long nowMs) {
    SourceReader.Call<?> call = end != null ? end : source.recentIndex();
    end = call.isDone() ? null : call;
    if (end != null) {
      return Long.MAX_VALUE;
    }
    log = new LogFollower(source, call.get().index(), History.UNKNOWN);
    return nowMs;
  }

  private static long follow(LogFollower log, long nowMs) {
    boolean received = log.receive(nowMs, Pacing.FETCH_INTERVAL_MS);
    while (log.next() != null) {
      // The page has been kept by now.
    }
    return received ? nowMs : log.dueMs();
  }
}

package quarry.meta.ledgerview.sql.postgres;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * Tells a block that PostgreSQL can never read from a read that failed once. Safe on any thread.
 */
final class FailedReads {
  private static final String IO_ERROR = "58030";
  private static final int TIMES = 3;
  private static final Duration SPAN = Duration.ofSeconds(5);

  /** Longer than any pause before a mirror tries again. */
  private static final Duration MEMORY = Duration.ofMinutes(2);

  private record Run(long firstNanos, long lastNanos, int times) {}

  /** By message, which names the file and the block. */
  private final Map<String, Run> runs = new HashMap<>();

  /** Notes a failure, and returns whether the same block has been unreadable for some time. */
  synchronized boolean persists(SQLException failure, long nowNanos) {
    String message = unreadBlockIn(failure);
    if (message.isEmpty()) {
      return false;
    }
    runs.values().removeIf(run -> nowNanos - run.lastNanos > MEMORY.toNanos());
    Run run =
        runs.merge(
            message,
            new Run(nowNanos, nowNanos, 1),
            (before, _) -> new Run(before.firstNanos, nowNanos, before.times + 1));
    return run.times >= TIMES && nowNanos - run.firstNanos >= SPAN.toNanos();
  }

  /** Goes by the server's routine, since the message may be in any language. Empty if none. */
  static String unreadBlockIn(SQLException failure) {
    for (Throwable cause : failure) {
      ServerErrorMessage error =
          cause instanceof PSQLException refusal ? refusal.getServerErrorMessage() : null;
      if (error != null
          && IO_ERROR.equals(error.getSQLState())
          && String.valueOf(error.getRoutine()).matches("md_?read.*")) {
        return String.valueOf(error.getMessage());
      }
    }
    return "";
  }
}

package quarry.meta.archive;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.archive.LogSource.Pinned;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.UnwatchedTime;

/**
 * For an archive or a log that a release before 0.5.0 had a part in. It fetches the steps of the
 * clocks that nodes of 0.3.0 left out of the archived changes, and follows the {@link
 * UnwatchedTime} until that is confirmed.
 */
final class MissedDoubts {
  private static final Logger LOG = LoggerFactory.getLogger("archive");
  private static final long FIRST_RETRY_MS = 5_000;
  private static final long LONGEST_RETRY_MS = 60_000;

  private final ArchiveWriter writer;
  private final LogSource source;
  private final Backoff retry;
  private boolean areFetched;

  MissedDoubts(ArchiveWriter writer, LogSource source, LongSupplier monotonicMs) {
    this.writer = writer;
    this.source = source;
    this.retry = new Backoff(FIRST_RETRY_MS, LONGEST_RETRY_MS, monotonicMs);
  }

  void step() throws IOException {
    if (areFetched || !retry.isDue()) {
      return;
    }
    retry.failed();
    try {
      Pinned pinned = source.pin(Optional.empty());
      ByteString doubts = pinned.namespace().settings().get(ClockDoubt.SETTING);
      if (doubts != null || writer.current().manifest.hasUnexplainedJumps()) {
        writer.recordDoubts(requireNonNullElse(doubts, ByteString.EMPTY), pinned.cursor().index());
      }
      if (pinned.unwatched().isPresent()) {
        writer.recordUnwatched(pinned.unwatched().get());
      }
      areFetched = UnwatchedTime.decode(writer.current().manifest.getUnwatchedTime()).isEmpty();
      pinned.release().run();
    } catch (QuarryException e) {
      LOG.warn("Could not ask whether the clocks have stepped: {}", e.getMessage());
    }
  }
}

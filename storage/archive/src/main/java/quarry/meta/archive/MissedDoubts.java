package quarry.meta.archive;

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
 * Fetches the steps of the clocks that nodes of 0.3.0 left out of an archive's changes. The next
 * base has them too, but it may be days away, and until then moments after a jump are refused. It
 * also follows the {@link UnwatchedTime} until that is confirmed.
 */
final class MissedDoubts {
  private static final Logger LOG = LoggerFactory.getLogger("archive");
  private static final long FIRST_RETRY_MS = 5_000;
  private static final long LONGEST_RETRY_MS = 60_000;

  private final ArchiveWriter writer;
  private final LogSource source;
  private final Backoff retry;
  private boolean areFetched;

  /** Of the last jump that it has asked about. */
  private long askedIndex;

  MissedDoubts(ArchiveWriter writer, LogSource source, LongSupplier monotonicMs) {
    this.writer = writer;
    this.source = source;
    this.retry = new Backoff(FIRST_RETRY_MS, LONGEST_RETRY_MS, monotonicMs);
  }

  void step() throws IOException {
    long jumpIndex = writer.current().manifest.getUnexplainedJumps().getLastIndex();
    if ((areFetched && jumpIndex == 0) || (jumpIndex <= askedIndex && !retry.isDue())) {
      return;
    }
    askedIndex = jumpIndex;
    retry.failed();
    try {
      Pinned pinned = source.pin(Optional.empty());
      ByteString doubts = pinned.namespace().settings().get(ClockDoubt.SETTING);
      if (doubts != null) {
        writer.recordDoubts(doubts, pinned.cursor().index());
      } else if (jumpIndex != 0 && pinned.oldReset().isPresent()) {
        // Only the silence of a node of 0.4.0 or later says that there are none.
        writer.recordDoubts(ByteString.EMPTY, pinned.cursor().index());
      }
      if (pinned.unwatched().isPresent()) {
        writer.recordUnwatched(pinned.unwatched().get());
      }
      // Any page may come from such a node until format level 3, from which cursors have eras.
      areFetched =
          pinned.cursor().era() != 0
              && UnwatchedTime.decode(writer.current().manifest.getUnwatchedTime()).isEmpty();
      pinned.release().run();
    } catch (QuarryException e) {
      LOG.warn("Could not ask whether the clocks have stepped: {}", e.getMessage());
    }
  }
}

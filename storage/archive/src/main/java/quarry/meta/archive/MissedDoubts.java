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

/**
 * Fetches the steps of the clocks that nodes of 0.3.0 left out of an archive's changes. The next
 * base has them too, but it may be days away, and until then moments would be misdated.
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
      if (doubts != null) {
        writer.recordDoubts(doubts, pinned.cursor().index());
      }
      // Any page may come from such a node until format level 3, from which cursors have eras.
      areFetched = pinned.cursor().era() != 0;
      pinned.release().run();
    } catch (QuarryException e) {
      LOG.warn("Could not ask whether the clocks have stepped: {}", e.getMessage());
    }
  }
}

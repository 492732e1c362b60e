package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.archive.wire.Manifest;
import quarry.meta.archive.wire.Witnessed;
import quarry.meta.follow.OutsideClock;
import quarry.meta.follow.WitnessedTime;
import quarry.meta.follow.WitnessedTime.Dispute;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;

/** Checks the log's time against the archiver's clock, for the manifest. For one thread. */
final class ArchiverClock {
  private static final Logger LOG = LoggerFactory.getLogger("archive");

  private final OutsideClock clock;
  private WitnessedTime witnessed;

  /** 0 until an entry with a time has been read. */
  private long lastEntryMs;

  ArchiverClock(OutsideClock clock, WitnessedTime stored) {
    this.clock = clock;
    this.witnessed = stored;
  }

  /** Takes each page that follows the archive's end. */
  void onRead(ChangePage page, boolean isCaughtUp) {
    for (ChangeEntry entry : page.getEntriesList()) {
      lastEntryMs = entry.getTimeMs();
      ByteString doubts = ClockDoubt.setBy(entry);
      if (doubts != null) {
        witnessed = clock.afterSteps(witnessed, ClockDoubt.decode(doubts));
      }
      witnessed = witnessed.atEntry(lastEntryMs);
    }
    if (!isCaughtUp || lastEntryMs == 0) {
      return;
    }
    boolean wasDisputed = witnessed.isDisputed();
    witnessed = clock.compare(witnessed, lastEntryMs);
    if (witnessed.isDisputed() && !wasDisputed) {
      LOG.warn(
          "The log's time is {}, but this machine's clock shows {}. Until they agree, moments must"
              + " be named with --index",
          Instant.ofEpochMilli(lastEntryMs),
          Instant.ofEpochMilli(clock.millis()));
    }
  }

  Witnessed toStored() {
    Witnessed.Builder stored = Witnessed.newBuilder().setAgreedMs(witnessed.agreedMs());
    for (Dispute dispute : witnessed.disputes()) {
      stored.addDisputesBuilder().setFromMs(dispute.fromMs()).setToMs(dispute.toMs());
    }
    return stored.build();
  }

  /** What a release before 0.6.0 archived counts as confirmed, as it did then. */
  static WitnessedTime in(Manifest manifest) {
    if (!manifest.hasWitnessed()) {
      return WitnessedTime.NONE.agreedAt(
          manifest.getFilesList().stream()
              .mapToLong(file -> file.getEnd().getTimeMs())
              .max()
              .orElse(0));
    }
    return new WitnessedTime(
        manifest.getWitnessed().getAgreedMs(),
        manifest.getWitnessed().getDisputesList().stream()
            .map(each -> new Dispute(each.getFromMs(), each.getToMs()))
            .toList());
  }
}

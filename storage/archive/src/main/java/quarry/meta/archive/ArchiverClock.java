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
    WitnessedTime before = witnessed;
    for (ChangeEntry entry : page.getEntriesList()) {
      witnessed = clock.reached(witnessed, entry.getIndex() - 1);
      lastEntryMs = entry.getTimeMs();
      ByteString doubts = ClockDoubt.setBy(entry);
      if (doubts != null) {
        witnessed = clock.afterSteps(witnessed, ClockDoubt.decode(doubts));
      }
      witnessed = witnessed.atEntry(lastEntryMs);
    }
    witnessed =
        isCaughtUp && lastEntryMs != 0
            ? clock.compare(witnessed, page.getLastIndex(), lastEntryMs)
            : clock.reached(witnessed, page.getLastIndex());
    // An archiver that cannot store them ends.
    clock.stored();
    if (witnessed.isDisputed() && !before.isDisputed()) {
      LOG.warn(
          "The log's time {} differs from what this machine's clock shows. Until they agree,"
              + " moments must be named with --index",
          Instant.ofEpochMilli(lastEntryMs));
    }
  }

  Witnessed toStored() {
    Witnessed.Builder stored = Witnessed.newBuilder().setAgreedMs(witnessed.agreedMs());
    for (Dispute dispute : clock.withLaterDisputes(witnessed).disputes()) {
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

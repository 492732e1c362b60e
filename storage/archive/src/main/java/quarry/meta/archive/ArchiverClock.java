package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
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

/** Checks the log's time against the archiver's clock, for the manifest. Thread-safe. */
final class ArchiverClock {
  private static final Logger LOG = LoggerFactory.getLogger("archive");

  private static final Duration NOTE_INTERVAL = Duration.ofMillis(500);

  private final OutsideClock clock;
  private final ArchiveSink sink;
  private WitnessedTime witnessed;

  /** 0 until an entry with a time has been read. */
  private long lastEntryMs;

  /** Only for the thread that makes the notes. */
  private List<Witnessed.Dispute> noted = List.of();

  ArchiverClock(OutsideClock clock, ArchiveSink sink) {
    this.clock = clock;
    this.sink = sink;
    WitnessedTime known = sink.found().map(ArchiverClock::in).orElse(WitnessedTime.NONE);
    for (Dispute dispute : disputesIn(sink.foundNote())) {
      known = known.with(dispute);
    }
    this.witnessed = known;
  }

  /** Takes each page that follows the archive's end. */
  synchronized void onRead(ChangePage page, boolean isCaughtUp) {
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

  synchronized Witnessed toStored() {
    Witnessed.Builder stored = Witnessed.newBuilder().setAgreedMs(witnessed.agreedMs());
    // The next run has none of this one's findings. An ended part would outlast a step back.
    for (Dispute dispute : clock.withLaterDisputes(witnessed).withOpenPartsJoined().disputes()) {
      stored.addDisputesBuilder().setFromMs(dispute.fromMs()).setToMs(dispute.toMs());
    }
    return stored.build();
  }

  /** For a thread of its own. Returns once that is interrupted. */
  void keepNoting() {
    try {
      while (true) {
        note();
        Thread.sleep(NOTE_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Keeps the disputes for the next run, since this one may die before its next manifest. */
  void note() {
    Witnessed now = toStored();
    if (!now.getDisputesList().equals(noted)) {
      noted = now.getDisputesList();
      try {
        sink.note(now);
      } catch (IOException e) {
        LOG.warn("Only the next manifest can keep the clock's disputes: {}", e.toString());
      }
    }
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
        manifest.getWitnessed().getAgreedMs(), disputesIn(manifest.getWitnessed()));
  }

  private static List<Dispute> disputesIn(Witnessed stored) {
    return stored.getDisputesList().stream()
        .map(each -> new Dispute(each.getFromMs(), each.getToMs()))
        .toList();
  }
}

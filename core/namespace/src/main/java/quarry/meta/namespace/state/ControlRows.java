package quarry.meta.namespace.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.PayloadExtension;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreView;

/**
 * What a store holds besides the rows that effects write: the write sessions, the settings and its
 * position. They are kept in memory too. Used under the apply lock.
 */
final class ControlRows {
  private final SessionJournal journal;
  private final List<PayloadExtension.Setting> unwritten = new ArrayList<>();
  private Totals totals;
  private Settings settings;

  ControlRows(StoreView rows, StorePosition position) {
    this.journal = new SessionJournal(rows, position.journalRows());
    this.settings = Settings.read(rows);
    this.totals = position.totals();
  }

  Settings settings() {
    return settings;
  }

  EpochStart epochStart() {
    return new EpochStart(totals, journal.toTable(), settings);
  }

  /** Adds to the batch the rows that the payloads change, and returns the position after them. */
  StorePosition addRows(
      List<Map.Entry<Long, Payload>> payloads,
      long lastIndex,
      byte[] stateMetadata,
      List<Row> batch) {
    for (Map.Entry<Long, Payload> logged : payloads) {
      take(logged.getKey(), logged.getValue());
    }
    unwritten.forEach(setting -> batch.add(Settings.toRow(setting)));
    journal.save(batch);
    StorePosition position = new StorePosition(lastIndex, stateMetadata, totals, journal.rows());
    batch.add(position.toRow());
    return position;
  }

  /** The store has taken the batch, so its settings may be seen. */
  void onWritten() {
    settings = settings.apply(unwritten);
    unwritten.clear();
  }

  private void take(long index, Payload payload) {
    if (payload.totals().payloads() != totals.payloads() + 1) {
      throw new IllegalStateException(
          "entry %d holds payload %d, but the last one applied was %d"
              .formatted(index, payload.totals().payloads(), totals.payloads()));
    }
    totals = payload.totals();
    journal.record(index, totals.timeMs(), payload.events());
    unwritten.addAll(payload.extension().settings());
  }
}

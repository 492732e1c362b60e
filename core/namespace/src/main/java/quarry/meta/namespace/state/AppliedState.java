package quarry.meta.namespace.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.cache.RowCache;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.PayloadExtension;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreView;

/**
 * The store, the row cache and the sessions, kept in step. Changes are blind: nothing is read in
 * order to apply a payload, and nothing is decided here.
 */
public final class AppliedState {
  private final OrderedStore store;
  private final RowCache rowCache;
  private final NamespaceViews views;

  private final SessionJournal journal;

  /** Held to change or publish state. Reads never take it; pins and a new leader do. */
  private final Object applyLock = new Object();

  private volatile Settings settings;

  /** The sessions, settings and totals from which a new leader starts to decide. */
  public record EpochStart(Totals totals, SessionTable sessions, Settings settings) {}

  public AppliedState(OrderedStore store, long cacheBytes) {
    this.store = store;

    StoreView rows = store.view();
    try {
      StorePosition position = StorePosition.decode(rows.get(StorePosition.key()));
      this.rowCache = new RowCache(cacheBytes, position.totals().objects());
      this.journal = new SessionJournal(rows, position.journalRows());
      this.settings = Settings.read(rows);
      this.views = new NamespaceViews(new NamespaceView(position, rows));
    } catch (RuntimeException e) {
      rows.close();
      store.close();
      throw e;
    }
  }

  public OrderedStore store() {
    return store;
  }

  public Settings settings() {
    return settings;
  }

  public NamespaceViews views() {
    return views;
  }

  public RowCache rowCache() {
    return rowCache;
  }

  /** Applies payloads, by index, as one step that readers see whole. On the apply thread. */
  public void apply(List<Map.Entry<Long, Payload>> payloads, long lastIndex, byte[] stateMetadata) {
    List<Effect> effects = new ArrayList<>();
    payloads.forEach(logged -> effects.addAll(logged.getValue().effects()));
    List<Row> batch = new ArrayList<>(effects.size() + 2);
    effects.forEach(effect -> batch.add(effect.toRow()));
    List<PayloadExtension.Setting> changed = new ArrayList<>(0);
    payloads.forEach(logged -> changed.addAll(logged.getValue().extension().settings()));
    changed.forEach(setting -> batch.add(Settings.toRow(setting)));
    synchronized (applyLock) {
      Totals totals = recordSessions(payloads);
      journal.save(batch);
      StorePosition position = new StorePosition(lastIndex, stateMetadata, totals, journal.rows());
      batch.add(position.toRow());
      store.write(batch);
      settings = settings.apply(changed);
      rowCache.apply(effects, lastIndex, totals.objects());
      publish(position);
    }
  }

  /** Publishes the same rows anew, so that an idle replica lets go of files that were replaced. */
  public void refresh() {
    synchronized (applyLock) {
      if (!views.isClosed()) {
        publish(views.position());
      }
    }
  }

  /**
   * As {@link NamespaceViews#acquire}, for a view that may stay open for hours. It waits for the
   * apply step, so the caller must hold no other view. Also null while the store is too busy.
   */
  public @Nullable NamespaceView acquireLasting() {
    synchronized (applyLock) {
      StoreView rows = views.isClosed() ? null : store.lastingView();
      return rows == null ? null : views.adopt(new NamespaceView(views.position(), rows));
    }
  }

  public EpochStart epochStart() {
    synchronized (applyLock) {
      return new EpochStart(views.position().totals(), journal.table().copy(), settings);
    }
  }

  /** Waits for readers, then closes the store and frees the cache. */
  public void close() {
    synchronized (applyLock) {
      views.close();
    }
    store.close();
    rowCache.clear();
  }

  private void publish(StorePosition position) {
    views.publish(new NamespaceView(position, store.view()));
  }

  private Totals recordSessions(List<Map.Entry<Long, Payload>> payloads) {
    Totals totals = views.position().totals();
    for (Map.Entry<Long, Payload> logged : payloads) {
      Payload payload = logged.getValue();
      if (payload.totals().payloads() != totals.payloads() + 1) {
        throw new IllegalStateException(
            "entry %d holds payload %d, but the last one applied was %d"
                .formatted(logged.getKey(), payload.totals().payloads(), totals.payloads()));
      }
      totals = payload.totals();
      journal.record(logged.getKey(), totals.timeMs(), payload.events());
    }
    return totals;
  }
}

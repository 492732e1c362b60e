package quarry.meta.namespace.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.cache.PageCache;
import quarry.meta.namespace.cache.RowCache;
import quarry.meta.namespace.codec.Annex;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.gaps.Census;
import quarry.meta.namespace.gaps.Stretch;
import quarry.meta.namespace.resident.ResidentRows;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreView;

/**
 * The store, the caches and the sessions, kept in step. Changes are blind: nothing is read in order
 * to apply a payload, and nothing is decided here.
 */
public final class AppliedState {
  private final OrderedStore store;
  private final RowCache rowCache;
  private final PageCache pageCache;
  private final ResidentRows resident;
  private final Census census;
  private final Views views;

  private final SessionJournal journal;

  /**
   * Held to change or publish state. Reads never take it; pins, a new leader and the warm-up do.
   */
  private final Object applyLock = new Object();

  private volatile boolean warmingUp = true;
  private volatile Settings settings;

  /** The sessions, settings and totals from which a new leader starts to decide. */
  public record Handover(Totals totals, SessionTable sessions, Settings settings) {}

  public AppliedState(OrderedStore store, long cacheBytes, long residentBytes, int cellRows) {
    this.store = store;
    this.census = new Census(cellRows);

    StoreView rows = store.view();
    try {
      Position position = Position.decode(rows.get(Position.key()));
      long pageBytes = cacheBytes / 3;
      this.rowCache = new RowCache(cacheBytes - pageBytes, position.totals().objects());
      this.pageCache = new PageCache(pageBytes, position.totals().objects());
      this.resident = new ResidentRows(residentBytes, rowCache.maxObjects(), store::splits);
      this.journal = new SessionJournal(rows, position.journalRows());
      this.settings = Settings.read(rows);
      resident.startIfDue(position.totals().objects());
      this.views = new Views(viewOf(position, rows));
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

  public Views views() {
    return views;
  }

  /** Whether the copy that was begun when the store was opened is still being filled. */
  public boolean isWarmingUp() {
    return warmingUp;
  }

  /** Returns a row through the cache, or null if it is absent. May wait for the disk. */
  public byte @Nullable [] get(View view, RowKey key) {
    byte[] cached = rowCache.get(key, view.index());
    if (cached != null) {
      return RowCache.valueOf(cached);
    }
    return rowCache.admits(key) ? load(view, key) : view.rows().get(key.bytes());
  }

  /** Reads a row from the store into the cache, for a caller that has just missed it there. */
  public byte @Nullable [] load(View view, RowKey key) {
    byte[] value = view.rows().get(key.bytes());
    rowCache.fill(key, value, view.index());
    return value;
  }

  public RowCache rowCache() {
    return rowCache;
  }

  public PageCache pageCache() {
    return pageCache;
  }

  /** Applies payloads, by index, as one step that readers see whole. On the apply thread. */
  public void apply(List<Map.Entry<Long, Payload>> payloads, long lastIndex, byte[] basis) {
    List<Effect> effects = new ArrayList<>();
    payloads.forEach(logged -> effects.addAll(logged.getValue().effects()));
    List<Row> batch = new ArrayList<>(effects.size() + 2);
    effects.forEach(effect -> batch.add(effect.toRow()));
    List<Annex.Setting> changed = new ArrayList<>(0);
    payloads.forEach(logged -> changed.addAll(logged.getValue().annex().settings()));
    changed.forEach(setting -> batch.add(Settings.toRow(setting)));
    synchronized (applyLock) {
      Totals totals = recordSessions(payloads);
      journal.save(batch);
      Position position = new Position(lastIndex, basis, totals, journal.rows());
      batch.add(position.toRow());
      store.write(batch);
      settings = settings.apply(changed);
      rowCache.apply(effects, lastIndex, totals.objects());
      pageCache.apply(effects, lastIndex, totals.objects());
      census.apply(effects, lastIndex);
      resident.apply(effects, totals.objects());
      publish(position);
    }
  }

  /** Takes a step towards whole {@link ResidentRows}; false if none was due. Any thread. */
  public boolean buildResident() {
    ResidentRows.Step step;
    View acquired;
    synchronized (applyLock) {
      step = views.isClosed() ? null : resident.begin(views.position().totals().objects());
      if (step == null) {
        return false;
      }
      acquired = requireNonNull(views.acquire());
    }
    try (View view = acquired) {
      step.read(view.stored());
    }
    synchronized (applyLock) {
      if (views.isClosed() || !resident.finish(step, views.position().totals().objects())) {
        return false;
      }
      publish(views.position());
      return true;
    }
  }

  /**
   * As {@link Views#acquire}, for a view that may stay open for hours. It waits for the apply step,
   * so the caller must hold no other view. Also null while the store is too busy.
   */
  public @Nullable View acquireLasting() {
    synchronized (applyLock) {
      StoreView rows = views.isClosed() ? null : store.lastingView();
      return rows == null ? null : views.adopt(viewOf(views.position(), rows));
    }
  }

  /** Counts one stretch for the {@link Census}, and returns false if none was due. */
  public boolean countRows() {
    Stretch stretch;
    View acquired;
    synchronized (applyLock) {
      stretch = views.isClosed() ? null : census.begin();
      if (stretch == null) {
        return false;
      }
      acquired = requireNonNull(views.acquire());
    }
    try (View view = acquired) {
      stretch.count(view.rows());
    }
    synchronized (applyLock) {
      census.finish(views.position().index());
    }
    return true;
  }

  public Handover handover() {
    synchronized (applyLock) {
      return new Handover(views.position().totals(), journal.table().copy(), settings);
    }
  }

  /** Waits for readers, then closes the store and frees the caches. */
  public void close() {
    synchronized (applyLock) {
      views.close();
    }
    store.close();
    rowCache.clear();
    pageCache.clear();
    resident.close();
  }

  private void publish(Position position) {
    views.publish(viewOf(position, store.view()));
  }

  /** Also tells the caches whether readers will look for objects in them. */
  private View viewOf(Position position, StoreView rows) {
    View view = new View(position, rows, census.gaps(), resident.view());
    rowCache.keepBucketsOnly(view.isAllCopied(), position.index());
    if (view.isAllCopied()) {
      pageCache.forget();
    }
    if (view.resident() == null || view.isAllCopied()) {
      warmingUp = false;
    }
    return view;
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

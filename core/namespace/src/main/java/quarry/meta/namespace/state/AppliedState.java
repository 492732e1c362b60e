package quarry.meta.namespace.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.cache.RowCache;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.RememberedAnswer;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.codec.RowScope;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreView;

/**
 * The apply step, which keeps the store, the row cache and the {@link ControlRows} at one index.
 * Changes are blind: nothing is read in order to apply a payload, and nothing is decided here.
 */
public final class AppliedState {
  /** A step whose rows take more than this is heavy. */
  private static final int HEAVY_BYTES = 2 << 20;

  private final OrderedStore store;
  private final boolean cachesRows;
  private final RowCache rowCache;
  private final NamespaceViews views;
  private final ControlRows control;
  private final UsageJournal usage;
  private final VersionedNames versioned;

  /** Held to change or publish state. Reads never take it; pins and a new leader do. */
  private final Object applyLock = new Object();

  /** That of the latest audit. Guarded by {@link #applyLock}. */
  private @Nullable RunningDigest runningDigest;

  public AppliedState(OrderedStore store, long cacheBytes) {
    this.store = store;
    this.cachesRows = cacheBytes > 0;

    StoreView rows = store.view();
    try {
      StorePosition position = StorePosition.decode(rows.get(StorePosition.key()));
      this.rowCache = new RowCache(cacheBytes, position.totals().objects());
      this.control = new ControlRows(rows, position);
      this.usage = new UsageJournal(rows);
      this.versioned = new VersionedNames(rows);
      this.views =
          new NamespaceViews(
              store, applyLock, new NamespaceView(position, control.settings(), rows, versioned));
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
    return views.settings();
  }

  public NamespaceViews views() {
    return views;
  }

  public RowCache rowCache() {
    return rowCache;
  }

  /**
   * Applies payloads, by index, as one step that readers see whole. On the apply thread. It may
   * empty their lists of effects, since a small heap has no room for a heavy entry, its decoded
   * rows and the store's copy of them at once.
   */
  public void apply(
      List<Map.Entry<Long, Payload>> payloads, long lastIndex, StepMetadata metadata) {
    List<Effect> effects = new ArrayList<>();
    payloads.forEach(logged -> effects.addAll(logged.getValue().effects()));
    if (!store.holdsVotersRows()) {
      effects.removeIf(effect -> RowScope.VOTERS.includes(effect.key().bytes()));
    }
    List<Row> batch = new ArrayList<>(effects.size() + 2);
    long weight = addRows(effects, batch);
    if (!metadata.appended().isEmpty()) {
      batch.add(metadata.appendedRow(lastIndex));
    }
    if (store.holdsVotersRows()) {
      for (Map.Entry<Long, Payload> logged : payloads) {
        for (RememberedAnswer answer : logged.getValue().extension().answers()) {
          batch.add(StoredAnswers.toRow(answer, logged.getKey()));
        }
      }
    }
    synchronized (applyLock) {
      Settings before = control.settings();
      StorePosition position = control.addRows(payloads, lastIndex, metadata.current(), batch);
      if (runningDigest != null) {
        runningDigest.onApplying(payloads, position);
      }
      usage.addRows(effects, position.totals().payloads(), batch);
      if (cachesRows || weight <= HEAVY_BYTES) {
        store.write(batch);
        rowCache.apply(effects, lastIndex, position.totals().objects());
      } else {
        payloads.forEach(logged -> logged.getValue().effects().clear());
        effects.clear();
        store.drain(batch);
        rowCache.skip(lastIndex);
      }
      control.onWritten();
      views.publish(position, control.settings());
      StoredAnswers.dropExpired(before, control.settings(), store);
    }
  }

  /** Returns their weight. */
  private long addRows(List<Effect> effects, List<Row> batch) {
    long weight = 0;
    for (Effect effect : effects) {
      batch.add(effect.toRow());
      weight += effect.weight();
      if (effect.key().kind() == RowKind.VERSIONED_MARK) {
        versioned.addMark(effect.key().bytes());
      }
    }
    return weight;
  }

  /** Starts a digest of no rows, ends the one before, and publishes the files as they are now. */
  public RunningDigest startDigest() {
    synchronized (applyLock) {
      if (runningDigest != null) {
        runningDigest.finish();
      }
      views.refresh();
      runningDigest = new RunningDigest(views.position());
      return runningDigest;
    }
  }

  public EpochStart epochStart() {
    synchronized (applyLock) {
      return control.epochStart();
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
}

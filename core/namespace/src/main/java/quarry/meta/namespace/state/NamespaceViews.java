package quarry.meta.namespace.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.namespace.store.StoreView;

/**
 * Publishes the newest {@link NamespaceView} and frees old ones. The apply thread does the freeing,
 * because it takes a lock in the store that readers must not wait for.
 */
public final class NamespaceViews {
  /** A reader whose disk hangs must not hold up applying for a node's whole lag limit. */
  private static final int READER_PATIENCE_MS = 1000;

  private final OrderedStore store;

  /** Held by the apply step. It guards all that changes here. */
  private final Object applyLock;

  private final List<NamespaceView> retired = new ArrayList<>();

  /** Lasting views may be thousands, so they report when they are unused, and are not searched. */
  private final Queue<NamespaceView> unusedLasting = new ConcurrentLinkedQueue<>();

  private int openLasting;
  private @Nullable NamespaceView newestLasting;
  private volatile NamespaceView current;
  private volatile boolean closed;

  NamespaceViews(OrderedStore store, Object applyLock, NamespaceView first) {
    this.store = store;
    this.applyLock = applyLock;
    this.current = first;
  }

  /** Returns the newest position. Any thread. */
  public StorePosition position() {
    return current.position();
  }

  /** Returns the newest settings. Any thread. */
  Settings settings() {
    return current.settings();
  }

  public boolean isClosed() {
    return closed;
  }

  /** Returns the newest view, which the caller must close, or null once closed. Any thread. */
  public @Nullable NamespaceView acquire() {
    while (!closed) {
      NamespaceView view = current;
      if (view.retain()) {
        return view;
      }
    }
    return null;
  }

  /**
   * As {@link #acquire}, for a view that may stay open for hours. It waits for the apply step, so
   * the caller must hold no other view. Also null while the store is too busy. Callers at one index
   * share one view.
   */
  public @Nullable NamespaceView acquireLasting() {
    synchronized (applyLock) {
      NamespaceView shared = closed ? null : newestLasting;
      if (shared != null
          && shared.index() == current.index()
          && !shared.rows().isExpired()
          && shared.retain()) {
        return shared;
      }
      freeUnused();
      StoreView rows = closed ? null : store.lastingView();
      if (rows == null) {
        return null;
      }
      openLasting++;
      newestLasting =
          new NamespaceView(position(), settings(), rows, current.versioned(), unusedLasting::add);
      return newestLasting;
    }
  }

  /** Publishes the same rows anew, so that an idle replica lets go of files that were replaced. */
  public void refresh() {
    synchronized (applyLock) {
      if (!closed) {
        publish(position(), settings());
      }
    }
  }

  /**
   * As {@link #refresh}, and then waits until no older view keeps a flushed buffer in the heap. A
   * read that has a view waits for no entry, so it ends without the caller's help.
   */
  public void refreshAndAwaitReaders() {
    refresh();
    for (int ms = 0; ms < READER_PATIENCE_MS && hasRetiredInUse(); ms++) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
  }

  private boolean hasRetiredInUse() {
    synchronized (applyLock) {
      freeUnused();
      return !retired.isEmpty();
    }
  }

  /** Shows readers what the store holds now. */
  void publish(StorePosition position, Settings settings) {
    NamespaceView previous = current;
    current = new NamespaceView(position, settings, store.view(), previous.versioned());
    retire(previous);
  }

  /** Refuses new readers, and waits for those at work. */
  void close() {
    closed = true;
    retire(current);
    while (!retired.isEmpty() || openLasting > 0) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
      freeUnused();
    }
  }

  private void retire(NamespaceView view) {
    view.close();
    retired.add(view);
    freeUnused();
  }

  private void freeUnused() {
    for (NamespaceView view = unusedLasting.poll(); view != null; view = unusedLasting.poll()) {
      openLasting--;
      view.rows().close();
    }
    for (int i = retired.size() - 1; i >= 0; i--) {
      if (retired.get(i).isUnused()) {
        retired.remove(i).rows().close();
      }
    }
  }
}

package quarry.meta.namespace.state;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the newest {@link NamespaceView} and frees old ones. The apply thread does the freeing,
 * because it takes a lock in the store that readers must not wait for.
 */
public final class NamespaceViews {
  private final List<NamespaceView> retired = new ArrayList<>();
  private volatile NamespaceView current;
  private volatile boolean closed;

  NamespaceViews(NamespaceView first) {
    current = first;
  }

  /** Returns the newest position. Any thread. */
  public StorePosition position() {
    return current.position();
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

  void publish(NamespaceView next) {
    NamespaceView previous = current;
    current = next;
    retire(previous);
  }

  /** Sees to it that a view is freed once it has been closed. */
  NamespaceView adopt(NamespaceView view) {
    retired.add(view);
    freeUnused();
    return view;
  }

  /** Refuses new readers, and waits for those at work. */
  void close() {
    closed = true;
    retire(current);
    while (!retired.isEmpty()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
      freeUnused();
    }
  }

  private void retire(NamespaceView view) {
    view.close();
    adopt(view);
  }

  private void freeUnused() {
    for (int i = retired.size() - 1; i >= 0; i--) {
      if (retired.get(i).isUnused()) {
        retired.remove(i).rows().close();
      }
    }
  }
}

package quarry.meta.namespace.state;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import quarry.meta.namespace.store.StoreView;

/**
 * The namespace at one index. Whoever reads {@link #rows} holds a reference, and gives it back with
 * {@link #close}. Once the count has fallen to zero it never rises again.
 */
public final class NamespaceView implements AutoCloseable {
  private final StorePosition position;
  private final Settings settings;
  private final StoreView rows;
  private final VersionedNames versioned;
  private final AtomicInteger references = new AtomicInteger(1);
  private final Consumer<NamespaceView> onUnused;

  NamespaceView(
      StorePosition position, Settings settings, StoreView rows, VersionedNames versioned) {
    this(position, settings, rows, versioned, _ -> {});
  }

  /** The thread that gives back the last reference calls {@code onUnused}. */
  NamespaceView(
      StorePosition position,
      Settings settings,
      StoreView rows,
      VersionedNames versioned,
      Consumer<NamespaceView> onUnused) {
    this.onUnused = onUnused;
    this.position = position;
    this.settings = settings;
    this.rows = rows;
    this.versioned = versioned;
  }

  public long index() {
    return position.index();
  }

  public StorePosition position() {
    return position;
  }

  public Settings settings() {
    return settings;
  }

  public StoreView rows() {
    return rows;
  }

  public VersionedNames versioned() {
    return versioned;
  }

  /** Takes another reference, unless the last one is gone. */
  public boolean retain() {
    return references.getAndUpdate(count -> count == 0 ? 0 : count + 1) != 0;
  }

  @Override
  public void close() {
    if (references.decrementAndGet() == 0) {
      onUnused.accept(this);
    }
  }

  boolean isUnused() {
    return references.get() == 0;
  }
}

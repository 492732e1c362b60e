package quarry.meta.namespace.state;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.gaps.Gaps;
import quarry.meta.namespace.resident.ResidentView;
import quarry.meta.namespace.store.StoreView;

/**
 * The namespace at one index. Whoever reads {@link #rows} holds a reference, and gives it back with
 * {@link #close}. Once the count has fallen to zero it never rises again.
 */
public final class View implements AutoCloseable {
  private final Position position;
  private final StoreView stored;
  private final @Nullable ResidentView resident;
  private final StoreView rows;
  private final AtomicInteger references = new AtomicInteger(1);

  View(Position position, StoreView stored, Gaps gaps, @Nullable ResidentView resident) {
    this.position = position;
    this.stored = stored;
    this.resident = resident;
    StoreView jumping = gaps.over(stored, position.index());
    this.rows = resident == null ? jumping : resident.over(jumping, Integer.MAX_VALUE);
  }

  public long index() {
    return position.index();
  }

  public Position position() {
    return position;
  }

  /** Returns the rows as the store has them. */
  public StoreView stored() {
    return stored;
  }

  /** Returns the copy in memory, if there is one. It needs no reference. */
  public @Nullable ResidentView resident() {
    return resident;
  }

  /** Whether the copy in memory lacks nothing, so that the caches have nothing to add. */
  public boolean isAllCopied() {
    return resident != null && resident.isWhole();
  }

  /** Whether to look for a key in the copy in memory, and not in the caches. */
  public boolean isCopied(byte[] key) {
    return resident != null && resident.covers(key);
  }

  /** Returns the buckets and objects from wherever is fastest. */
  public StoreView rows() {
    return rows;
  }

  /** Takes another reference, unless the last one is gone. */
  public boolean retain() {
    return references.getAndUpdate(count -> count == 0 ? 0 : count + 1) != 0;
  }

  @Override
  public void close() {
    references.decrementAndGet();
  }

  boolean isUnused() {
    return references.get() == 0;
  }
}

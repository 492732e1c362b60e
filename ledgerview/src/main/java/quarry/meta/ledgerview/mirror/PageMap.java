package quarry.meta.ledgerview.mirror;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.KeptPage.Span;

/**
 * Finds pages by index. They may overlap, but none lies within another, so one that begins later
 * also ends later. Not thread-safe.
 */
final class PageMap<P> {
  private final Function<P, Span> spanOf;
  private final NavigableMap<Long, P> byAfterIndex = new TreeMap<>();

  PageMap(Function<P, Span> spanOf) {
    this.spanOf = spanOf;
  }

  /** Returns the pages that are of no more use: those within this one, or else perhaps itself. */
  List<P> add(P page) {
    Span span = spanOf.apply(page);
    P around = after(span.afterIndex());
    if (around != null && spanOf.apply(around).lastIndex() >= span.lastIndex()) {
      return List.of(page);
    }
    List<P> within = new ArrayList<>();
    for (Map.Entry<Long, P> next;
        (next = byAfterIndex.ceilingEntry(span.afterIndex())) != null
            && spanOf.apply(next.getValue()).lastIndex() <= span.lastIndex(); ) {
      within.add(next.getValue());
      byAfterIndex.remove(next.getKey());
    }
    byAfterIndex.put(span.afterIndex(), page);
    return within;
  }

  /** The page that has the entry after this index, and reaches furthest. */
  @Nullable P after(long index) {
    Map.Entry<Long, P> nearest = byAfterIndex.floorEntry(index);
    return nearest != null && spanOf.apply(nearest.getValue()).lastIndex() > index
        ? nearest.getValue()
        : null;
  }

  @Nullable P first() {
    return byAfterIndex.isEmpty() ? null : byAfterIndex.firstEntry().getValue();
  }

  /** Returns whether it was here. */
  boolean remove(P page) {
    return byAfterIndex.remove(spanOf.apply(page).afterIndex(), page);
  }

  int size() {
    return byAfterIndex.size();
  }
}

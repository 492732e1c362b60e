package quarry.meta.namespace.resident;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.Cursor;
import quarry.meta.namespace.store.StoreView;

/** The tree at one generation. Any thread may read it, and nothing has to be released. */
public final class ResidentView {

  private final Pages pages;
  private final long generation;
  private final int root;
  private final int height;

  ResidentView(Pages pages, long generation, int root, int height) {
    this.pages = pages;
    this.generation = generation;
    this.root = root;
    this.height = height;
  }

  /**
   * Returns the buckets and objects, read from memory where possible. Closing the result does
   * nothing.
   *
   * @param stored the same rows, for pages that have changed since and values too long for a page
   * @param maxLeaves a cursor also turns to {@code stored} after visiting this many pages
   */
  public StoreView over(StoreView stored, int maxLeaves) {
    return new StoreView() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return ResidentView.this.get(key, stored);
      }

      @Override
      public Cursor cursor(byte[] from, byte[] to) {
        return new ResidentCursor(ResidentView.this, stored, maxLeaves, from, to);
      }

      @Override
      public void close() {}
    };
  }

  /**
   * Loads the leaf in which {@code key} belongs, or returns false if that cannot be known.
   *
   * @param onBranch sees each branch on the way, placed at the entry after the child taken
   */
  boolean descend(byte[] key, PageReader reader, Consumer<PageReader> onBranch) {
    int page = root;
    for (int level = height; level > 0; level--) {
      if (!reader.load(pages, page, generation)) {
        return false;
      }
      page = reader.childFor(key);
      onBranch.accept(reader);
    }
    return reader.load(pages, page, generation);
  }

  private byte @Nullable [] get(byte[] key, StoreView stored) {
    PageReader reader = PageReader.borrow();
    try {
      return get(key, stored, reader);
    } finally {
      reader.giveBack();
    }
  }

  private byte @Nullable [] get(byte[] key, StoreView stored, PageReader reader) {
    if (!descend(key, reader, _ -> {})) {
      return stored.get(key);
    }
    if (!reader.seek(key)) {
      return null;
    }
    int start = reader.valueOffset();
    return reader.valueLength() == 0
        ? stored.get(key)
        : Arrays.copyOfRange(reader.page, start, start + reader.valueLength());
  }
}

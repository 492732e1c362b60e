package quarry.meta.namespace.resident;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.Cursor;
import quarry.meta.namespace.store.StoreView;

/**
 * The tree at one generation, and what it then lacked. Any thread may read it, and nothing has to
 * be released.
 */
public final class ResidentView {
  /** About as many pages as a core can fetch at once and then keep in its first cache. */
  public static final int KEYS_AT_ONCE = 16;

  /** In place of a page number, where the tree cannot say whether it has a row. */
  static final int UNKNOWN = -1;

  final Pages pages;
  final long generation;
  final int root;
  final int height;
  final Missing missing;

  ResidentView(Pages pages, long generation, int root, int height, Missing missing) {
    this.pages = pages;
    this.generation = generation;
    this.root = root;
    this.height = height;
    this.missing = missing;
  }

  /** Whether every row had been copied. */
  public boolean isWhole() {
    return missing.isEmpty();
  }

  /** Whether the range that a key lies in had been copied. */
  public boolean covers(byte[] key) {
    return !missing.contains(key);
  }

  /** Whether the tree has begun to change since, so that some pages may be of no use. */
  public boolean isOvertaken() {
    return pages.newestGeneration > generation;
  }

  /**
   * Returns the buckets and objects, read from memory where possible. Closing the result does
   * nothing.
   *
   * @param stored the same rows, for ranges not yet copied, pages that have changed since, and
   *     values too long for a page
   * @param maxLeaves a cursor also turns to {@code stored} after visiting this many pages
   */
  public StoreView over(StoreView stored, int maxLeaves) {
    return new StoreView() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return ResidentView.this.get(locate(key)[0], key, stored);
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
   * Returns the leaf of each key, for {@link #get}, and brings it into the processor's cache. Most
   * of a lookup is waiting for memory, so the keys go down a level together and share the wait.
   */
  public int[] locate(byte[]... keys) {
    int[] found = new int[keys.length];
    for (int i = 0; i < keys.length; i++) {
      found[i] = covers(keys[i]) ? root : UNKNOWN;
    }
    PageSearch search = new PageSearch(pages);
    try {
      for (int level = height; level > 0; level--) {
        for (int i = 0; i < keys.length; i++) {
          if (found[i] != UNKNOWN) {
            int child = search.childFor(found[i], keys[i]);
            found[i] = pages.isUnchanged(found[i], generation) ? child : UNKNOWN;
          }
        }
        pages.fetch(found);
      }
    } catch (IllegalStateException closed) {
      Arrays.fill(found, UNKNOWN);
    }
    return found;
  }

  /** Returns a row from the leaf that {@link #locate} gave, or else from {@code stored}. */
  public byte @Nullable [] get(int leaf, byte[] key, StoreView stored) {
    if (leaf != UNKNOWN) {
      try {
        PageSearch search = new PageSearch(pages);
        search.seek(leaf, key);
        byte[] value = search.exact ? search.copyValue() : null;
        if (pages.isUnchanged(leaf, generation) && (value == null || value.length > 0)) {
          return value;
        }
      } catch (IllegalStateException closed) {
        // The store still has the row.
      }
    }
    return stored.get(key);
  }
}

package quarry.meta.listenerstore.run;

import java.util.Arrays;
import quarry.meta.listenerstore.page.Page;
import quarry.meta.listenerstore.page.PageFormat;

/**
 * Pages that say, by a key's hash, which page of rows holds it, or that none does. One cache line
 * then does the work of a filter, the root and an index page.
 *
 * <p>After its checksum, a page is a table of entries with linear probing: 16 bits of the hash
 * above one more than the page's number, or 0.
 */
final class HashIndex {
  /** What {@link #find} returns if the run lacks the key. */
  static final int ABSENT = -1;

  private static final int SLOTS = (PageFormat.SIZE - PageFormat.CHECKSUM_BYTES) / Integer.BYTES;

  /** Four fifths full, which is five bytes a key. An absent key then meets about 13 entries. */
  private static final int KEYS_PER_PAGE = 818;

  private static final int PAGE_BITS = 16;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

  /** How many entries are copied from the pool at a time. */
  private static final int PROBED_TOGETHER = 16;

  private long[] hashes = new long[16];
  private int count;
  private boolean fits = true;

  /** The page's number takes the place of bits that no lookup uses. */
  void add(long hash, int page) {
    hashes = count < hashes.length ? hashes : Arrays.copyOf(hashes, 2 * count);
    hashes[count++] = (hash & ~PAGE_MASK) | (page + 1);
    fits &= page < PAGE_MASK;
  }

  /** Returns whole pages, all but their checksums; none if the keys do not fit, which is rare. */
  byte[] build() {
    int pages = fits ? Math.ceilDiv(count, KEYS_PER_PAGE) : 0;
    byte[] bytes = new byte[pages * PageFormat.SIZE];
    int[] used = new int[pages];
    for (int i = 0; fits && i < count; i++) {
      int page = pageOf(hashes[i], pages);
      if (++used[page] == SLOTS) {
        return new byte[0];
      }
      int start = page * PageFormat.SIZE;
      int slot = slotOf(hashes[i]);
      while ((int) PageFormat.INT.get(bytes, start + offset(slot)) != 0) {
        slot = after(slot);
      }
      PageFormat.INT.set(bytes, start + offset(slot), (int) hashes[i]);
    }
    return bytes;
  }

  /** Returns the same keys' {@link KeyFilter}. */
  byte[] buildFilter() {
    return KeyFilter.build(hashes, count);
  }

  static int pageOf(long hash, int pages) {
    return (int) (((hash >>> 44) * pages) >>> 20);
  }

  /** Returns where in its page a search starts. */
  static int offsetOf(long hash) {
    return offset(slotOf(hash));
  }

  /** Returns {@link #ABSENT}, or a page that holds the key unless another has the same 16 bits. */
  static int find(Page page, long hash) {
    int copiedTo = 0;
    for (int probes = 0, slot = slotOf(hash); probes < SLOTS; probes++, slot = after(slot)) {
      if (slot >= copiedTo || slot == 0) {
        copiedTo = Math.min(SLOTS, slot + PROBED_TOGETHER);
        page.need(offset(slot), offset(copiedTo));
      }
      int entry = (int) PageFormat.INT.get(page.bytes, offset(slot));
      if (entry == 0 || (entry ^ (int) hash) >>> PAGE_BITS == 0) {
        return (entry & PAGE_MASK) - 1;
      }
    }
    return ABSENT;
  }

  private static int slotOf(long hash) {
    return (((int) (hash >>> Integer.SIZE) & 0xFFF) * SLOTS) >>> 12;
  }

  private static int after(int slot) {
    return slot + 1 == SLOTS ? 0 : slot + 1;
  }

  private static int offset(int slot) {
    return PageFormat.CHECKSUM_BYTES + slot * Integer.BYTES;
  }
}

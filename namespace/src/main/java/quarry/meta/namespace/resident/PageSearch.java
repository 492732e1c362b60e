package quarry.meta.namespace.resident;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Finds a key in a page where it lies. The page may be changing meanwhile, so nothing that is found
 * counts until {@link Pages#isUnchanged} has said so. Every method throws {@link
 * IllegalStateException} once the pages are closed. Not thread-safe.
 */
final class PageSearch {
  private static final int MAX_COUNT = PageFormat.CAPACITY / PageFormat.SLOT_BYTES;
  private static final boolean LITTLE_ENDIAN = ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN;

  final MemorySegment memory;

  // The page.
  long base;
  int count;

  /** The first entry at or after the target; {@link #count} if there is none. */
  int index;

  /** How much the target has in common with the entry before that, and with that entry. */
  int sharedBefore;

  int sharedAfter;

  /** Whether that entry is the target. */
  boolean exact;

  PageSearch(Pages pages) {
    this.memory = pages.memory;
  }

  void seek(int page, byte[] target) {
    base = Pages.offset(page);
    count = Math.min(memory.get(JAVA_INT_UNALIGNED, base + PageFormat.COUNT), MAX_COUNT);
    exact = false;
    int matched = 0;
    int at = 0;
    for (; ; at++) {
      long rank = PageFormat.rank(matched, PageFormat.byteAt(target, target.length, matched));
      at = skipRanksAbove(rank, at);
      if (at >= count) {
        break;
      }
      long slot = slot(at);
      if (PageFormat.rankOf(slot) < rank) {
        sharedAfter = PageFormat.shared(slot);
        break;
      }
      int same = match(slot, target, matched);
      int theirs =
          same < PageFormat.suffixLength(slot) ? suffixByte(slot, same) : PageFormat.NO_BYTE;
      int ours = PageFormat.byteAt(target, target.length, matched + same);
      if (theirs >= ours) {
        exact = theirs == ours;
        sharedAfter = matched + same;
        break;
      }
      matched += same;
    }
    index = at;
    sharedBefore = matched;
  }

  /** In a branch: returns the child that may hold the target, and moves to the entry after. */
  int childFor(int page, byte[] target) {
    seek(page, target);
    if (exact) {
      index++;
    }
    return memory.get(JAVA_INT_UNALIGNED, base + PageFormat.valueOffset(slot(index - 1)));
  }

  /** Returns the key of the entry at {@link #index}, given the target of the last search. */
  byte[] copyKey(byte[] target) {
    long slot = slot(index);
    int shared = PageFormat.shared(slot);
    int length = PageFormat.suffixLength(slot);
    byte[] key = Arrays.copyOf(target, shared + length);
    MemorySegment.copy(
        memory, JAVA_BYTE, base + PageFormat.suffixOffset(slot), key, shared, length);
    return key;
  }

  /** Returns the value of the entry at {@link #index}. */
  byte[] copyValue() {
    long slot = slot(index);
    byte[] value = new byte[PageFormat.valueLength(slot)];
    MemorySegment.copy(
        memory, JAVA_BYTE, base + PageFormat.valueOffset(slot), value, 0, value.length);
    return value;
  }

  long slot(int at) {
    return memory.get(JAVA_LONG_UNALIGNED, base + PageFormat.slotOffset(at));
  }

  int suffixByte(long slot, int at) {
    return memory.get(JAVA_BYTE, base + PageFormat.suffixOffset(slot) + at) & 0xFF;
  }

  private int skipRanksAbove(long rank, int from) {
    int at = from;
    while (at < count && PageFormat.rankOf(slot(at)) > rank) {
      at++;
    }
    return at;
  }

  /** Returns how many bytes of an entry's suffix equal the target's from {@code from} on. */
  private int match(long slot, byte[] target, int from) {
    long suffix = base + PageFormat.suffixOffset(slot);
    int most = Math.min(PageFormat.suffixLength(slot), target.length - from);
    int same = 0;
    while (same < most && from + same + Long.BYTES <= target.length) {
      long difference =
          memory.get(JAVA_LONG_UNALIGNED, suffix + same)
              ^ (long) PageFormat.LONG.get(target, from + same);
      if (difference != 0) {
        int bits =
            LITTLE_ENDIAN
                ? Long.numberOfTrailingZeros(difference)
                : Long.numberOfLeadingZeros(difference);
        return Math.min(most, same + bits / Byte.SIZE);
      }
      same += Long.BYTES;
    }
    while (same < most && memory.get(JAVA_BYTE, suffix + same) == target[from + same]) {
      same++;
    }
    return Math.min(most, same);
  }
}

package quarry.meta.namespace.resident;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static quarry.meta.namespace.resident.PageFormat.SLOT_BYTES;
import static quarry.meta.namespace.resident.PageFormat.bodyLength;
import static quarry.meta.namespace.resident.PageFormat.shared;
import static quarry.meta.namespace.resident.PageFormat.slotOffset;
import static quarry.meta.namespace.resident.PageFormat.suffixLength;
import static quarry.meta.namespace.resident.PageFormat.suffixOffset;
import static quarry.meta.namespace.resident.PageFormat.valueLength;
import static quarry.meta.namespace.resident.PageFormat.valueOffset;

import java.lang.foreign.MemorySegment;
import quarry.meta.namespace.store.Row;

/**
 * Makes one change to a leaf where it lies, if its free space allows. The space of a body that is
 * replaced comes back only when the page is next rewritten.
 */
final class LeafEditor {
  private final Pages pages;
  private final PageSearch at;

  LeafEditor(Pages pages) {
    this.pages = pages;
    this.at = new PageSearch(pages);
  }

  /** Returns false, with the leaf's rows as they were, if the leaf must be rewritten instead. */
  boolean apply(int leaf, Row change) {
    at.seek(leaf, change.key());
    pages.stamp(leaf);
    byte[] value = change.value();
    if (value == null) {
      return !at.exact || delete();
    }
    return at.exact ? replace(change.key(), value) : insert(change.key(), value);
  }

  private boolean replace(byte[] key, byte[] value) {
    long old = at.slot(at.index);
    int length = suffixLength(old) + PageFormat.storedLength(value);
    int offset = length <= bodyLength(old) ? suffixOffset(old) : claim(length, 0);
    if (offset < 0) {
      return false;
    }
    writeEntry(offset, key, shared(old), value);
    return true;
  }

  private boolean insert(byte[] key, byte[] value) {
    int offset = claim(key.length - at.sharedBefore + PageFormat.storedLength(value), SLOT_BYTES);
    if (offset < 0) {
      return false;
    }
    if (at.index < at.count) {
      // The next entry may share more with the new one than with its old neighbour.
      long next = at.slot(at.index);
      int more = at.sharedAfter - shared(next);
      setSlot(
          at.index,
          PageFormat.slot(
              at.sharedAfter,
              at.suffixByte(next, more),
              suffixOffset(next) + more,
              suffixLength(next) - more,
              valueLength(next)));
    }
    moveSlots(at.index, 1);
    writeEntry(offset, key, at.sharedBefore, value);
    return true;
  }

  private boolean delete() {
    if (at.count == 1) {
      return false;
    }
    long gone = at.slot(at.index);
    long next = at.index + 1 < at.count ? at.slot(at.index + 1) : gone;
    // What the next entry shared with this one alone becomes part of its own body.
    int lost = shared(next) - shared(gone);
    if (lost > 0) {
      int offset = claim(lost + bodyLength(next), 0);
      if (offset < 0) {
        return false;
      }
      move(suffixOffset(gone), offset, lost);
      move(suffixOffset(next), offset + lost, bodyLength(next));
      setSlot(
          at.index + 1,
          PageFormat.slot(
              shared(gone),
              at.suffixByte(gone, 0),
              offset,
              lost + suffixLength(next),
              valueLength(next)));
    } else if (suffixOffset(gone) == header(PageFormat.BODIES)) {
      setHeader(PageFormat.BODIES, valueOffset(gone) + valueLength(gone));
    }
    moveSlots(at.index + 1, -1);
    return true;
  }

  /** Returns the offset of a new body, or -1 if it and the new slots do not fit. */
  private int claim(int bodyBytes, int slotBytes) {
    int offset = header(PageFormat.BODIES) - bodyBytes;
    if (offset < slotOffset(at.count) + slotBytes) {
      return -1;
    }
    setHeader(PageFormat.BODIES, offset);
    return offset;
  }

  private void writeEntry(int offset, byte[] key, int shared, byte[] value) {
    int suffixLength = key.length - shared;
    int valueLength = PageFormat.storedLength(value);
    long body = at.base + offset;
    MemorySegment.copy(key, shared, at.memory, JAVA_BYTE, body, suffixLength);
    MemorySegment.copy(value, 0, at.memory, JAVA_BYTE, body + suffixLength, valueLength);
    int nextByte = PageFormat.byteAt(key, key.length, shared);
    setSlot(at.index, PageFormat.slot(shared, nextByte, offset, suffixLength, valueLength));
  }

  /** Shifts the slots from {@code from} on, which changes their number. */
  private void moveSlots(int from, int by) {
    move(slotOffset(from), slotOffset(from + by), (at.count - from) * SLOT_BYTES);
    setHeader(PageFormat.COUNT, at.count + by);
  }

  private void move(int from, int to, int length) {
    MemorySegment.copy(at.memory, at.base + from, at.memory, at.base + to, length);
  }

  private void setSlot(int index, long slot) {
    at.memory.set(JAVA_LONG_UNALIGNED, at.base + slotOffset(index), slot);
  }

  private int header(int field) {
    return at.memory.get(JAVA_INT_UNALIGNED, at.base + field);
  }

  private void setHeader(int field, int value) {
    at.memory.set(JAVA_INT_UNALIGNED, at.base + field, value);
  }
}

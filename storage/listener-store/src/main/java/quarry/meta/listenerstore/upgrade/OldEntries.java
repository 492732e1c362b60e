package quarry.meta.listenerstore.upgrade;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.run.Entries;
import quarry.meta.listenerstore.run.Layer;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.protocol.rows.Words;

/** Walks an {@link OldLevel}. */
final class OldEntries extends Entries {
  private final OldLevel level;
  private final OldPages pages = new OldPages();
  private final OldPage page = new OldPage();
  private final byte[] overflowPage = new byte[PageFormat.SIZE];
  private final ByteWriter whole = new ByteWriter(0);
  private int position;
  private int number;
  private int row;

  /** Of the run's entries before the current one. */
  private long weight;

  OldEntries(OldLevel level, byte @Nullable [] to) {
    super(to);
    this.level = level;
    this.key = page.key;
  }

  /** See {@link Layer#weightBelow}. */
  long weightBelow(byte[] target) {
    long inRun = seek(target, target.length) ? weight : 0;
    return inRun
        + level.runs.stream().limit(position).mapToLong(run -> run.summary().weight()).sum();
  }

  @Override
  public boolean seek(byte[] target, int length) {
    position = level.ends.countUpTo(target, 0, length);
    if (position == level.runs.size()) {
      return false;
    }
    long entry = 0;
    int indexPages = run().root().countUpTo(target, 0, length);
    if (indexPages > 0) {
      load(run().summary().indexAt() + indexPages - 1);
      for (; row < page.rows(); row++) {
        page.readKey(row);
        if (Arrays.compareUnsigned(key, 0, page.keyLength, target, 0, length) > 0) {
          break;
        }
        page.readValue(row);
        entry = Words.get(page.value, 0);
      }
    }
    weight = entry >> Integer.SIZE;
    load((int) entry);
    boolean found = read();
    while (found && isBelow(target, length)) {
      found = next();
    }
    return found;
  }

  @Override
  public boolean next() {
    weight += Entries.weight(isDelete, prior());
    if (++row == page.rows()) {
      int next = number + 1 + page.overflowPages();
      if (next >= run().summary().indexAt()) {
        if (++position == level.runs.size()) {
          return false;
        }
        next = 0;
        weight = 0;
      }
      load(next);
    }
    return read();
  }

  @Override
  public Prior prior() {
    return page.prior(row);
  }

  @Override
  public boolean loadValue() {
    if (!page.overflows(row)) {
      value = page.value;
      valueLength = page.readValue(row);
      return true;
    }
    int room = page.overflowPages() * PageFormat.OVERFLOW_BYTES;
    int at = Objects.checkFromIndexSize(page.overflowOffset(), page.overflowLength(), room);
    page.copyHead(page.value);
    whole.clear().raw(page.value, 0, OldPageFormat.HEAD_BYTES);
    for (int end = at + page.overflowLength(), count; at < end; at += count) {
      int start = at % PageFormat.OVERFLOW_BYTES;
      count = Math.min(end - at, PageFormat.OVERFLOW_BYTES - start);
      pages.read(run(), number + 1 + at / PageFormat.OVERFLOW_BYTES, overflowPage);
      whole.raw(overflowPage, PageFormat.CHECKSUM_BYTES + start, count);
    }
    setValue(whole);
    return true;
  }

  private void load(int wanted) {
    pages.read(run(), wanted, page.bytes);
    page.openRows();
    number = wanted;
    row = 0;
  }

  private boolean read() {
    page.readKey(row);
    keyLength = page.keyLength;
    isDelete = page.isDelete(row);
    return to == null || isBelow(to, toLength);
  }

  private OldLevel.OldRun run() {
    return level.runs.get(position);
  }
}

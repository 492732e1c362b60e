package quarry.meta.ledgerview.view;

import java.util.List;

/**
 * Objects and bytes by bucket and size range, to find small-file problems. The ranges are empty
 * objects, those under 1 KiB, and from there steps of four. Both bounds are inclusive.
 */
public final class SizeHistogram implements View {
  private static final long FIRST_STEP_BYTES = 1024;
  private static final Table TABLE =
      Table.totals(
          "size_histogram",
          List.of(Column.text("bucket"), Column.number("min_size"), Column.number("max_size")),
          "bytes");

  @Override
  public Table table() {
    return TABLE;
  }

  @Override
  public boolean needsOnlyUsage() {
    return true;
  }

  @Override
  public void map(StoredObject object, Rows rows) {
    long size = object.size();
    if (size == 0) {
      rows.emit(object.bucket(), 0L, 0L, size);
    } else if (size < FIRST_STEP_BYTES) {
      rows.emit(object.bucket(), 1L, FIRST_STEP_BYTES - 1, size);
    } else {
      int log2 = Long.SIZE - 1 - Long.numberOfLeadingZeros(size);
      long min = 1L << (log2 - log2 % 2);
      long max = min > Long.MAX_VALUE / 4 ? Long.MAX_VALUE : min * 4 - 1;
      rows.emit(object.bucket(), min, max, size);
    }
  }
}

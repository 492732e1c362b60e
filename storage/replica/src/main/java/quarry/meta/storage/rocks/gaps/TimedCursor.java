package quarry.meta.storage.rocks.gaps;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.SteeredCursor;
import quarry.meta.namespace.store.StoreCursor;

/**
 * Reports the key at which a slow move began. Time stands in for the number of deleted keys that
 * the move passed, and a report that had another cause only costs a short count.
 */
final class TimedCursor extends SteeredCursor {
  /** Over ten thousand deleted keys, and well above a read from a sound disk. */
  static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final LongSupplier nanoClock;
  private final Consumer<byte[]> onSlowMove;

  /** The lowest key that the next move can find. */
  private final ByteWriter from = new ByteWriter(256);

  TimedCursor(StoreCursor rows, byte[] start, LongSupplier nanoClock, Consumer<byte[]> onSlowMove) {
    super(rows);
    this.nanoClock = nanoClock;
    this.onSlowMove = onSlowMove;
    from.raw(start);
  }

  @Override
  public boolean next() {
    long startNanos = nanoClock.getAsLong();
    return arrive(rows.next(), startNanos);
  }

  @Override
  public boolean seek(byte[] target) {
    from.clear().raw(target);
    long startNanos = nanoClock.getAsLong();
    return arrive(rows.seek(target), startNanos);
  }

  private boolean arrive(boolean found, long startNanos) {
    if (nanoClock.getAsLong() - startNanos >= SLOW_NANOS) {
      onSlowMove.accept(from.toArray());
    }
    if (found) {
      from.clear().raw(rows.keyBuffer(), 0, rows.keyLength()).u8(0);
    }
    return found;
  }
}

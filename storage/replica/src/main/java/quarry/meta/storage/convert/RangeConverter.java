package quarry.meta.storage.convert;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.RangeWriter;
import quarry.meta.namespace.store.StoreCursor;

/** Moves one key range into runs. A row is dropped only once a durable run holds it. */
record RangeConverter(RowSource source, byte[] from, byte[] to, RangeWriter writer) {
  /** Goes on from wherever the writer had got, until the range is finished or it must stop. */
  void run(BooleanSupplier stopped) {
    byte[] durable = writer.lastDurableKey();
    byte[] next = durable == null ? from : successor(durable);
    while (next != null && !writer.isFinished() && !stopped.getAsBoolean()) {
      next = copyOneRun(next);
      if (next == null) {
        writer.finish();
      }
      durable = writer.lastDurableKey();
      if (durable != null) {
        source.drop(from, durable);
      }
    }
  }

  /** Returns the key to go on from, or null at the end of the range. */
  private byte @Nullable [] copyOneRun(byte[] start) {
    byte[] durable = writer.lastDurableKey();
    try (StoreCursor row = source.cursor(start, to)) {
      while (row.next()) {
        writer.add(row.keyBuffer(), row.keyLength(), row.valueBuffer(), row.valueLength());
        if (!Arrays.equals(writer.lastDurableKey(), durable)) {
          return successor(row.copyKey());
        }
      }
      return null;
    }
  }

  private static byte[] successor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }
}

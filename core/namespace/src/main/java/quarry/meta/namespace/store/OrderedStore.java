package quarry.meta.namespace.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows ordered by unsigned key bytes. A crash loses the newest writes, but only whole ones and only
 * from the end. Any method may throw {@link StoreException}. Arrays that cross this interface are
 * never modified afterwards.
 */
public interface OrderedStore extends AutoCloseable {
  /** Applies the rows in order, all or none. Called by one thread at a time. */
  void write(List<Row> rows);

  /** As {@link #write}, but may remove rows from the list once it has copied them. */
  default void drain(List<Row> rows) {
    write(rows);
  }

  /**
   * Announces a write of some megabytes, by the thread that will make it. The store may wait for
   * the disk to free memory, and then returns true. Open views still hold that memory.
   */
  default boolean makeRoomFor(long bytes) {
    return false;
  }

  /** Whether a write of a few hundred rows would now wait neither for the disk nor for merges. */
  default boolean writesAtOnce() {
    return false;
  }

  /** False for a listener's store, which is given no rows of {@code RowScope.VOTERS}. */
  default boolean holdsVotersRows() {
    return true;
  }

  /**
   * Says that the rows from {@code from} and below {@code to} will never matter again. They may
   * vanish at any time, even from open views, and a crash may bring them back. Only for rows of
   * {@code RowScope.VOTERS}, and on the thread that writes.
   */
  default void discard(byte[] from, byte[] to) {}

  /** Returns the rows as they are now. Never overlaps a write. */
  StoreView view();

  /**
   * As {@link #view}, for one that may stay open for hours. It holds on to no memory, but costs
   * more to make, and its first read may wait for the disk. Null if the store is too busy just now.
   */
  default @Nullable StoreView lastingView() {
    return view();
  }

  /** Returns the value that would survive a crash. Any thread. */
  byte @Nullable [] getFlushed(byte[] key);

  /** Starts making everything written so far durable. Any thread. */
  void requestFlush();

  /**
   * Returns how far its background work is behind: from 0, to 1 when {@link #write} will soon have
   * to wait. Any thread, at any time; it never waits.
   */
  default double backlog() {
    return 0;
  }

  /** Null unless the store chooses which rows are in memory, as a listener's does. */
  default @Nullable StoreMemory memory() {
    return null;
  }

  /** Returns fewer than {@code ranges} ascending keys that cut the rows into similar parts. */
  List<byte[]> splits(int ranges);

  /** Called after every view has been closed. */
  @Override
  void close();
}

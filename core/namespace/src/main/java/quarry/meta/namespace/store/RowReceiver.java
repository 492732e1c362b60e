package quarry.meta.namespace.store;

import org.jspecify.annotations.Nullable;

/** Told once about each key of {@link StoreView#getEach}, which it knows by its place there. */
public interface RowReceiver {
  /** The value is null for a row that is absent. */
  void onRow(int place, byte @Nullable [] value);

  /** The key needs a {@link StoreView#get}, which may wait for the disk, or report a failure. */
  void onDeclined(int place);

  /** Other keys may take over a millisecond, so what has come should be passed on. */
  default void beforeWait() {}

  /** Returns a receiver for some of this one's keys, which have these places here. */
  default RowReceiver at(int[] places) {
    RowReceiver whole = this;
    return new RowReceiver() {
      @Override
      public void onRow(int place, byte @Nullable [] value) {
        whole.onRow(places[place], value);
      }

      @Override
      public void onDeclined(int place) {
        whole.onDeclined(places[place]);
      }

      @Override
      public void beforeWait() {
        whole.beforeWait();
      }
    };
  }
}

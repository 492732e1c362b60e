package quarry.meta.listenerstore;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.listenerstore.buffer.WriteBuffer;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.read.LastingView;
import quarry.meta.listenerstore.read.LayerView;
import quarry.meta.listenerstore.run.StoreLimits;

/** The open lasting views, oldest first, and the limits on what they hold. Thread-safe. */
final class LastingViews {
  private static final Logger LOG = LoggerFactory.getLogger(LastingViews.class);

  private final List<LastingView> views = new ArrayList<>();
  private final Contents contents;
  private final StoreLimits limits;

  LastingViews(Contents contents, StoreLimits limits) {
    this.contents = contents;
    this.limits = limits;
  }

  /** Returns null if too many would need a copy of their buffers. */
  synchronized @Nullable LastingView open() {
    views.removeIf(LastingView::isClosed);
    long buffered = 0;
    for (LastingView view : views) {
      buffered += buffersOf(view).stream().mapToLong(WriteBuffer.Snapshot::bytes).sum();
    }
    if (buffered > StoreLimits.MAX_PINNED_BUFFERS * StoreLimits.MAX_BUFFER_BYTES) {
      return null;
    }
    views.add(new LastingView(contents.view()));
    return views.getLast();
  }

  /**
   * Returns a view that is the last to hold some write buffer, or null. One whose copy the disk
   * cannot spare is expired instead, well before {@link #limit} would expire the older ones too.
   */
  synchronized @Nullable LastingView toCopy(long deadBytes, Folder folder) throws IOException {
    views.removeIf(LastingView::isClosed);
    for (LastingView view : views) {
      List<WriteBuffer.Snapshot> buffers = buffersOf(view);
      if (view.isExpired() || buffers.isEmpty() || contents.holds(buffers.getLast().buffer())) {
        continue;
      }
      long copyBytes = buffers.stream().mapToLong(WriteBuffer.Snapshot::bytes).sum();
      long freeBytes = folder.freeBytes();
      if (freeBytes - copyBytes >= 2 * Math.min(limits.spareBytes(), deadBytes + copyBytes)) {
        return view;
      }
      LOG.warn(
          "Expiring a pin: its rows need a copy, and {} MiB of disk are free", freeBytes >> 20);
      view.expire();
    }
    return null;
  }

  /**
   * Expires the oldest view if they keep too much of the disk, and all of them if it is nearly full
   * and they keep more than is left. Ending pins that keep less would gain little.
   *
   * @param freeBytes what will be free once the next merge has been written
   */
  synchronized void limit(long liveBytes, long deadBytes, long freeBytes) {
    views.removeIf(LastingView::isClosed);
    boolean isFull = deadBytes > 0 && freeBytes < Math.min(limits.spareBytes(), deadBytes);
    if (isFull || deadBytes > StoreLimits.MAX_DEAD_SHARE * liveBytes + limits.spareBytes()) {
      for (LastingView view : views.subList(0, isFull ? views.size() : Math.min(1, views.size()))) {
        if (!view.isExpired()) {
          LOG.warn(
              "Expiring a pin: pins keep {} MiB of replaced files, and {} MiB of disk are free",
              deadBytes >> 20,
              freeBytes >> 20);
          view.expire();
        }
      }
    }
  }

  private static List<WriteBuffer.Snapshot> buffersOf(LastingView view) {
    try (LayerView layers = view.acquire()) {
      return layers == null ? List.of() : layers.buffers();
    }
  }
}

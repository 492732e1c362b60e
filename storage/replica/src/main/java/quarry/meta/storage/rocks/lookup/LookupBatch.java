package quarry.meta.storage.rocks.lookup;

import static quarry.meta.listenerstore.io.CachedFile.PAGE_BYTES;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.io.ReadQueue;
import quarry.meta.namespace.store.RowReceiver;

/**
 * Takes many lookups to their ends on one thread. Blocks in the page cache are read at once, and
 * the others go to the disk together.
 */
final class LookupBatch implements AutoCloseable {
  private final RowReceiver receiver;
  private final Scratch scratch;
  private final @Nullable DirectReads direct;
  private DirectReads.@Nullable Queue queue;
  private int atDisk;
  private int ended;

  /**
   * @param direct null to decline every lookup that needs the disk
   */
  LookupBatch(RowReceiver receiver, Scratch scratch, @Nullable DirectReads direct) {
    this.receiver = receiver;
    this.scratch = scratch;
    this.direct = direct;
  }

  void add(int place, Lookup lookup) {
    while (lookup.state() == Lookup.State.NEEDS_BLOCK
        && lookup.file().isCached(lookup.offset(), lookup.bytes())) {
      scratch.search(lookup, null);
    }
    if (lookup.state() == Lookup.State.ANSWERED) {
      receiver.onRow(place, lookup.value());
    } else if (lookup.state() == Lookup.State.DECLINED || !startRead(place, lookup)) {
      receiver.onDeclined(place);
    }
  }

  /** Returns once the receiver has been told of every lookup. */
  void finish() {
    boolean isSlow = false;
    while (queue != null && atDisk > 0) {
      queue.submit();
      int before = ended;
      queue.await(isSlow);
      isSlow = ended == before;
      if (atDisk > 0) {
        queue.submit();
        receiver.beforeWait();
      }
    }
  }

  /** After a failure, waits until the kernel is done with the files. */
  @Override
  public void close() {
    if (direct != null && queue != null) {
      if (atDisk == 0) {
        direct.giveBack(queue);
      } else {
        queue.close();
      }
    }
  }

  private boolean startRead(int place, Lookup lookup) {
    long skipped = lookup.offset() % PAGE_BYTES;
    long length = Math.ceilDiv(skipped + lookup.bytes(), PAGE_BYTES) * PAGE_BYTES;
    if (direct == null
        || length > DirectReads.MAX_BYTES
        || direct.isRepeat(lookup.file(), lookup.offset())) {
      return false;
    }
    if (queue == null) {
      queue = direct.borrow();
    }
    if (queue == null) {
      return false;
    }
    atDisk++;
    queue.add(
        lookup.file(),
        lookup.offset() - skipped,
        (int) length,
        new ReadQueue.Done() {
          @Override
          public void read(MemorySegment pages) {
            scratch.search(lookup, pages.asSlice(skipped, lookup.bytes()));
            add(place, lookup);
            onEnded();
          }

          @Override
          public void failed(IOException cause) {
            receiver.onDeclined(place);
            onEnded();
          }
        });
    return true;
  }

  private void onEnded() {
    atDisk--;
    ended++;
  }
}

package quarry.meta.listenerstore.buffer;

import java.util.Arrays;
import quarry.meta.listenerstore.run.Buffered;
import quarry.meta.listenerstore.run.Entries;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.ListBounds;
import quarry.meta.namespace.store.buffer.RowArena;

/** Starts several lists' walks of a write buffer together, on one thread. */
final class BufferWalks implements Buffered.Walks {
  private final BufferEntries entries;

  // For each list.
  private final ByteWriter[] firsts = new ByteWriter[MAX_LISTS];
  private final KeyOrder.Slice[] slices = new KeyOrder.Slice[MAX_LISTS];
  private final int[] prefixLengths = new int[MAX_LISTS];
  private final int[] mostKeys = new int[MAX_LISTS];
  private int count;

  private final int[] addresses = new int[MAX_LISTS * Nodes.CAPACITY];
  private RowArena arena;
  private KeyOrder order;
  private int end;

  @SuppressWarnings("unused")
  private long touched;

  BufferWalks(RowArena arena, KeyOrder order, int end) {
    this.arena = arena;
    this.order = order;
    this.end = end;
    entries = new BufferEntries(arena, order, end, null, true);
    Arrays.setAll(firsts, _ -> new ByteWriter(0));
    Arrays.setAll(slices, _ -> new KeyOrder.Slice());
  }

  /** Starts a round in another snapshot, perhaps of another buffer. */
  BufferWalks reset(RowArena nextArena, KeyOrder nextOrder, int nextEnd) {
    if (!nextOrder.equals(order)) {
      arena = nextArena;
      order = nextOrder;
    }
    end = nextEnd;
    entries.reset(nextArena, nextOrder, nextEnd);
    count = 0;
    return this;
  }

  @Override
  public void add(ListBounds bounds, int most) {
    firsts[count].clear().raw(bounds.from.array(), 0, bounds.from.size());
    prefixLengths[count] = bounds.prefixLength();
    mostKeys[count++] = most;
  }

  @Override
  public void find() {
    if (count == 0) {
      return;
    }
    touched = order.copyFromEach(firsts, slices, count);
    int wanted = 0;
    for (int list = 0; list < count; list++) {
      wanted = wantKeys(list, wanted);
    }
    touched += arena.touchWithVersions(addresses, 0, wanted, end);
  }

  /**
   * Notes a slice's first key, and those after it that the list may take. Returns the new total.
   */
  private int wantKeys(int list, int before) {
    KeyOrder.Slice slice = slices[list];
    int wanted = before;
    for (int i = 0; i < slice.count && wanted - before <= mostKeys[list]; i++) {
      if (i > 0 && Nodes.sharedOf(slice.entries[i]) < prefixLengths[list]) {
        break;
      }
      addresses[wanted] = Nodes.keyOf(slice.entries[i]);
      wanted += i > 0 && slice.isVoid(i, end) ? 0 : 1;
    }
    return wanted;
  }

  @Override
  public Entries entries() {
    return entries;
  }

  @Override
  public boolean begin(int list, ByteWriter to) {
    return entries.begin(slices[list], to);
  }
}

package quarry.meta.listenerstore.buffer;

import quarry.meta.listenerstore.run.Buffered;
import quarry.meta.listenerstore.run.Entries;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.ListBounds;
import quarry.meta.namespace.store.buffer.RowArena;

/** Starts several lists' walks of a write buffer together, on one thread. */
final class BufferWalks implements Buffered.Walks {
  private final BufferEntries entries;

  private final LeafSearches searches = new LeafSearches(MAX_LISTS);

  // For each list.
  private final int[] prefixLengths = new int[MAX_LISTS];
  private final int[] mostKeys = new int[MAX_LISTS];

  private final int[] addresses = new int[MAX_LISTS * Nodes.CAPACITY];
  private RowArena arena;
  private KeyOrder order;
  private int end;

  @SuppressWarnings("unused")
  private int touched;

  BufferWalks(RowArena arena, KeyOrder order, int end) {
    this.arena = arena;
    this.order = order;
    this.end = end;
    entries = new BufferEntries(arena, order, end, null, true);
  }

  /** Starts a round in another snapshot, perhaps of another buffer. */
  BufferWalks reset(RowArena nextArena, KeyOrder nextOrder, int nextEnd) {
    if (!nextOrder.equals(order)) {
      arena = nextArena;
      order = nextOrder;
    }
    end = nextEnd;
    entries.reset(nextArena, nextOrder, nextEnd);
    searches.clear();
    return this;
  }

  @Override
  public void add(ListBounds bounds, int most) {
    prefixLengths[searches.size()] = bounds.prefixLength();
    mostKeys[searches.size()] = most;
    searches.add(bounds.from);
  }

  @Override
  public void find() {
    if (searches.size() == 0) {
      return;
    }
    order.copyFromEach(searches);
    int wanted = 0;
    for (int list = 0; list < searches.size(); list++) {
      wanted = wantKeys(list, wanted);
    }
    touched = arena.touchWithVersions(addresses, 0, wanted, end);
  }

  /**
   * Notes a slice's first key, and those after it that the list may take. Returns the new total.
   */
  private int wantKeys(int list, int before) {
    KeyOrder.Slice slice = searches.slice(list);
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
    return entries.begin(searches.slice(list), to);
  }
}

package quarry.meta.listenerstore.page;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import quarry.meta.listenerstore.io.LazyMemory;

/**
 * A fixed number of frames outside the heap, which hold checked pages of any runs, and the {@link
 * RowCache}. A run's pages never change, so nothing is ever invalidated. Readers take no lock: they
 * copy, and then see by the frame's stamp whether it may have been reused meanwhile. Thread-safe.
 */
public final class PagePool implements AutoCloseable {
  /**
   * A page, and then its tag. The odd size also keeps the heads of all pages from competing for the
   * same few sets of the processor's cache.
   */
  private static final long FRAME_BYTES = PageFormat.SIZE + 64;

  /** The tag of a frame that is being filled. A free frame's is negative. */
  private static final long FILLING = 0;

  /** Frames share so few stamps that those stay in the processor's cache. */
  private static final int STAMPS = 512;

  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final int NONE = Replacement.NONE;

  /** The row cache may take one frame in this many. */
  private static final int ROW_CACHE_SHARE = 4;

  /** The {@link PlaceHints} take one byte in this many. */
  private static final int HINTS_SHARE = 128;

  /** What a page may displace when the pool is full. */
  public enum Rank {
    /** Nothing. */
    SPARE,
    /** Another page that has been used only once, until it proves itself. */
    FETCHED,
    /** Any page that has not been used lately. */
    HOT
  }

  /** Which frames hold one file's pages. It changes only under the pool's lock. */
  public static final class Table {
    private static final int NUMBER_BITS = 24;
    private static final long NUMBER_MASK = (1 << NUMBER_BITS) - 1;
    private static final AtomicLong SERIALS = new AtomicLong();
    private static final VarHandle FRAME = MethodHandles.arrayElementVarHandle(int[].class);

    final long serial = SERIALS.incrementAndGet();

    /** One more than each page's frame. */
    private int[] frames;

    private boolean dropped;

    /**
     * The pool numbers its tables as they come. Unlike the serial this does not depend on other
     * pools, so a simulated run replays exactly.
     */
    private long placeInPool;

    public Table(int pages) {
      frames = new int[pages];
    }

    public int size() {
      return frames.length;
    }

    /** Tells this page from every other in the process. */
    public long tag(int number) {
      return (serial << NUMBER_BITS) + number;
    }

    int frameOf(int number) {
      return (int) FRAME.getAcquire(frames, number) - 1;
    }

    private void setFrame(int number, int frame) {
      FRAME.setRelease(frames, number, frame + 1);
    }
  }

  /** The pages of the {@link RowCache}. */
  final Table rows;

  private final PlaceHints hints;
  private final MemorySegment memory;
  private final int capacity;
  private final Replacement replacement;
  private final IntPredicate evict = this::evict;
  private final LongAdder pagesRead = new LongAdder();
  private final LongAdder pagesFetched = new LongAdder();

  /** Each rises after one of its frames has left its table, and before the frame is overwritten. */
  private final AtomicLongArray stamps = new AtomicLongArray(STAMPS);

  // Guarded by this, like the tags. Frames from `touched` on have never been used, and so take no
  // memory. A free frame's tag names the next free frame.
  private int touched;
  private int firstFree = NONE;
  private volatile int usedFrames;
  private long tablesSeen;

  /** The tables that may have pages here, by their serials. */
  private final Map<Long, Table> tables = new HashMap<>();

  public PagePool(long bytes) {
    this.hints = new PlaceHints(bytes / HINTS_SHARE);
    this.capacity =
        Math.clamp((bytes - bytes / HINTS_SHARE) / FRAME_BYTES, 1, Integer.MAX_VALUE - 8);
    this.memory = LazyMemory.reserve(capacity * FRAME_BYTES);
    this.replacement = new Replacement(capacity);
    this.rows = new Table(Math.clamp(capacity / ROW_CACHE_SHARE, 1, 1 << Table.NUMBER_BITS));
  }

  public long capacityBytes() {
    return (long) capacity * PageFormat.SIZE;
  }

  public PlaceHints hints() {
    return hints;
  }

  public long usedBytes() {
    return (long) usedFrames * PageFormat.SIZE;
  }

  /** Counts pages that reads of any kind, merges too, had to take from the disk. */
  public LongAdder pagesRead() {
    return pagesRead;
  }

  /** Counts those of {@link #pagesRead} that a stat or a listing waited for. */
  public LongAdder pagesFetched() {
    return pagesFetched;
  }

  public boolean hasRoom() {
    return usedFrames < capacity;
  }

  public boolean holds(Table table, int number) {
    return table.frameOf(number) != NONE;
  }

  /** Says whether some pages, as far as they are here, should be the last to go or the first. */
  public void setWanted(Table table, int from, int to, boolean isWanted) {
    for (int number = from; number < to; number++) {
      int frame = table.frameOf(number);
      if (frame != NONE) {
        replacement.setWanted(frame, isWanted);
      }
    }
  }

  public synchronized boolean canPin() {
    return replacement.canPin();
  }

  /** Keeps some pages, as far as they are here and half of the pool holds them, or ends that. */
  public synchronized void setPinned(Table table, int from, int to, boolean isPinned) {
    for (int number = from; number < to; number++) {
      int frame = table.frameOf(number);
      if (frame != NONE) {
        replacement.setPinned(frame, isPinned);
      }
    }
  }

  /**
   * Notes that a page has been read from the disk for one row. Returns whether it would displace
   * another, and there is no sign that its other rows are wanted.
   */
  public synchronized boolean isPassing(Table table, int number) {
    return !hasRoom() && !replacement.passesAgain(placeOf(table, number));
  }

  /** Lets {@code into} copy parts of a page as it needs them. Returns false if it is not here. */
  public boolean open(Table table, int number, Page into) {
    for (int frame; (frame = table.frameOf(number)) != NONE; ) {
      long stamp = stampOf(frame);
      if (table.frameOf(number) == frame) {
        countUse(frame);
        into.setLazy(this, frame, stamp);
        return true;
      }
    }
    return false;
  }

  /**
   * Copies a whole page, or returns false if it is not here.
   *
   * @param isUse false for a scan, which says nothing about what will be read again
   */
  public boolean read(Table table, int number, Page into, boolean isUse) {
    into.setWhole();
    for (int frame; (frame = table.frameOf(number)) != NONE; ) {
      long stamp = stampOf(frame);
      if (table.frameOf(number) == frame && copy(frame, stamp, into.bytes, 0, PageFormat.SIZE)) {
        if (isUse) {
          countUse(frame);
        }
        return true;
      }
    }
    return false;
  }

  /** Keeps a page whose checksum has been checked. */
  public void put(Table table, int number, byte[] bytes, int offset, Rank rank) {
    if ((rank == Rank.SPARE && !hasRoom()) || holds(table, number)) {
      return;
    }
    int frame = claim(table, number, rank);
    if (frame != NONE) {
      VarHandle.releaseFence();
      MemorySegment.copy(bytes, offset, memory, JAVA_BYTE, startOf(frame), PageFormat.SIZE);
      publish(table, number, frame);
    }
  }

  /** For the writer of a table's file, before anybody reads it. No page may be cut off. */
  public synchronized void resize(Table table, int pages) {
    table.frames = Arrays.copyOf(table.frames, pages);
  }

  /** Frees the frames of a file that nobody will read again. */
  public void drop(Table table) {
    synchronized (this) {
      table.dropped = true;
    }
    for (int number = 0; number < table.size(); number++) {
      if (holds(table, number)) {
        drop(table, number);
      }
    }
    synchronized (this) {
      tables.remove(table.serial);
      // No cached row outlives the last run.
      if (tables.size() == 1 && tables.containsKey(rows.serial)) {
        for (int number = 0; number < rows.size(); number++) {
          drop(rows, number);
        }
      }
    }
  }

  private synchronized void drop(Table table, int number) {
    int frame = table.frameOf(number);
    if (frame != NONE && evict(frame)) {
      free(frame);
    }
  }

  /** Gives the memory back. Every store that used the pool must be closed. */
  @Override
  public void close() {
    LazyMemory.discard(memory);
    hints.discard();
  }

  /**
   * Returns where a frame starts in the pool's memory. For none, that lies a whole frame before.
   */
  static long startOf(int frame) {
    return frame * FRAME_BYTES;
  }

  /** Reads the pool's memory, which may be changing. */
  byte peek(long at) {
    return memory.get(JAVA_BYTE, at);
  }

  void peek(long at, byte[] into, int offset, int length) {
    MemorySegment.copy(memory, JAVA_BYTE, at, into, offset, length);
  }

  /** For a byte that readers take only as a hint, in a frame that the lock keeps as it is. */
  void poke(long at, byte value) {
    memory.set(JAVA_BYTE, at, value);
  }

  /**
   * Changes a page of the row cache, if it is here, given the memory and the page's start. Readers
   * see that as they would see the page leave and come again.
   */
  synchronized void change(Table table, int number, ObjLongConsumer<MemorySegment> change) {
    int frame = table.frameOf(number);
    if (frame != NONE) {
      table.setFrame(number, NONE);
      stamps.incrementAndGet(frame & (STAMPS - 1));
      VarHandle.releaseFence();
      try {
        change.accept(memory, startOf(frame));
      } finally {
        table.setFrame(number, frame);
      }
      countUse(frame);
    }
  }

  long peekWord(long at) {
    return memory.get(WORD, at);
  }

  /** Copies part of a frame's page, and returns whether the frame still had this stamp. */
  boolean copy(int frame, long stamp, byte[] into, int from, int to) {
    Objects.checkFromToIndex(from, to, PageFormat.SIZE);
    MemorySegment.copy(memory, JAVA_BYTE, startOf(frame) + from, into, from, to - from);
    return hasStamp(frame, stamp);
  }

  /** Returns whether all that has been read from a frame was of the filling with this stamp. */
  boolean hasStamp(int frame, long stamp) {
    VarHandle.acquireFence();
    return stampOf(frame) == stamp;
  }

  long stampOf(int frame) {
    return stamps.getAcquire(frame & (STAMPS - 1));
  }

  void countUse(int frame) {
    // Looking is a wait for memory, and while the pool has room nobody needs the count.
    if (!hasRoom()) {
      replacement.countUse(frame);
    }
  }

  /** Returns a frame that no table names and nobody else will take, or {@link #NONE}. */
  private synchronized int claim(Table table, int number, Rank rank) {
    boolean isFull = !hasRoom();
    if (table.dropped || (isFull && rank == Rank.SPARE)) {
      return NONE;
    }
    int frame = isFull ? replacement.choose(evict) : takeFree();
    if (frame != NONE) {
      setTag(frame, FILLING);
      tables.putIfAbsent(table.serial, table);
      replacement.admit(
          frame,
          isFull && rank == Rank.FETCHED && !replacement.hasReturned(placeOf(table, number)));
    }
    return frame;
  }

  private long placeOf(Table table, int number) {
    if (table.placeInPool == 0) {
      table.placeInPool = ++tablesSeen;
    }
    return (table.placeInPool << Table.NUMBER_BITS) + number;
  }

  /** While the frame was being filled, its table may have gone or have got the page elsewhere. */
  private synchronized void publish(Table table, int number, int frame) {
    if (table.dropped || holds(table, number)) {
      free(frame);
    } else {
      setTag(frame, table.tag(number));
      table.setFrame(number, frame);
    }
  }

  private synchronized void free(int frame) {
    replacement.setPinned(frame, false);
    setTag(frame, -2L - firstFree);
    firstFree = frame;
    usedFrames = usedFrames - 1;
  }

  private synchronized int takeFree() {
    usedFrames = usedFrames + 1;
    if (firstFree == NONE) {
      return touched++;
    }
    int frame = firstFree;
    firstFree = (int) (-2 - tagOf(frame));
    return frame;
  }

  /** Takes a frame from its table. Returns false if it is being filled. */
  private boolean evict(int frame) {
    long tag = tagOf(frame);
    if (tag == FILLING) {
      return false;
    }
    Table owner = requireNonNull(tables.get(tag >>> Table.NUMBER_BITS));
    owner.setFrame((int) (tag & Table.NUMBER_MASK), NONE);
    stamps.incrementAndGet(frame & (STAMPS - 1));
    return true;
  }

  private long tagOf(int frame) {
    return memory.get(JAVA_LONG, startOf(frame) + PageFormat.SIZE);
  }

  private void setTag(int frame, long tag) {
    memory.set(JAVA_LONG, startOf(frame) + PageFormat.SIZE, tag);
  }
}

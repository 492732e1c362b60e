package quarry.meta.listenerstore.page;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import quarry.meta.listenerstore.io.LazyMemory;

/**
 * A fixed number of frames outside the heap, which hold checked pages of any runs. Pages never
 * change, so nothing is ever invalidated. Readers take no lock and pin nothing: they copy, and then
 * see by the frame's stamp whether it was reused meanwhile. Thread-safe.
 */
public final class PagePool implements AutoCloseable {
  // A frame: its stamp, its page's tag, and the page. The odd size also keeps the heads of all
  // pages from competing for the same few sets of the processor's cache.
  private static final long STAMP = 0;
  private static final long TAG = 8;
  private static final long CONTENT = 16;
  private static final long FRAME_BYTES = PageFormat.SIZE + 64;

  /** The stamp of a frame that is free or being filled. Every filling gets a new one. */
  private static final long NO_STAMP = 0;

  private static final ValueLayout.OfInt LITTLE_INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final int NONE = Replacement.NONE;
  private static final VarHandle WORD = JAVA_LONG.varHandle();

  /** What a page may displace when the pool is full. */
  public enum Rank {
    /** Nothing. */
    SPARE,

    /** Another page that has been used only once, until it proves itself. */
    FETCHED,

    /** Any page that has not been used lately. */
    HOT
  }

  /** Where one file's pages were last put. A frame's tag tells whether it still holds that page. */
  public static final class Table {
    private static final int NUMBER_BITS = 24;
    private static final long NUMBER_MASK = (1 << NUMBER_BITS) - 1;
    private static final AtomicLong SERIALS = new AtomicLong();

    private final long serial = SERIALS.incrementAndGet();

    /** One more than each page's frame. Cleared at eviction, so a miss need not visit a frame. */
    private int[] frames;

    /** Guarded by the pool. */
    private boolean dropped;

    /**
     * Guarded by the pool, which numbers its tables as they come. Unlike the serial it does not
     * depend on other pools, so a simulated run replays exactly.
     */
    private long placeInPool;

    public Table(int pages) {
      frames = new int[pages];
    }

    /** For the file's writer, before anybody reads it. */
    public void resize(int pages) {
      frames = Arrays.copyOf(frames, pages);
    }

    public int size() {
      return frames.length;
    }

    /** Tells this page from every other in the process. */
    public long tag(int number) {
      return (serial << NUMBER_BITS) + number;
    }
  }

  private final MemorySegment memory;
  private final int capacity;

  private final Replacement replacement;
  private final IntPredicate evict = this::evict;
  private final LongAdder pagesRead = new LongAdder();

  // Guarded by this. Frames from `touched` on have never been used, and so take no memory. A free
  // frame's tag is the next free frame.
  private int touched;
  private int firstFree = NONE;
  private volatile int usedFrames;
  private long stamps;
  private long tablesSeen;

  /** The tables that may have pages here, by their serials. */
  private final Map<Long, Table> tables = new HashMap<>();

  public PagePool(long bytes) {
    this.capacity = Math.clamp(bytes / FRAME_BYTES, 1, Integer.MAX_VALUE - 8);
    this.memory = LazyMemory.reserve(capacity * FRAME_BYTES);
    this.replacement = new Replacement(capacity);
  }

  public long capacityBytes() {
    return (long) capacity * PageFormat.SIZE;
  }

  public long usedBytes() {
    return (long) usedFrames * PageFormat.SIZE;
  }

  /** Counts pages that reads of any kind, merges too, had to take from the disk. */
  public LongAdder pagesRead() {
    return pagesRead;
  }

  public boolean hasRoom() {
    return usedFrames < capacity;
  }

  public boolean holds(Table table, int number) {
    return stampOf(table, number, table.frames[number] - 1) != NO_STAMP;
  }

  /** Lets {@code into} copy parts of a page as it needs them. Returns false if it is not here. */
  public boolean open(Table table, int number, Page into) {
    int frame = table.frames[number] - 1;
    long stamp = stampOf(table, number, frame);
    if (stamp == NO_STAMP) {
      return false;
    }
    countUse(frame);
    into.setLazy(this, frame * FRAME_BYTES, stamp);
    return true;
  }

  /**
   * Copies a whole page, or returns false if it is not here.
   *
   * @param isUse false for a scan, which says nothing about what will be read again
   */
  public boolean read(Table table, int number, Page into, boolean isUse) {
    int frame = table.frames[number] - 1;
    long stamp = stampOf(table, number, frame);
    into.setWhole();
    if (stamp == NO_STAMP || !copy(frame * FRAME_BYTES, stamp, into.bytes, 0, PageFormat.SIZE)) {
      return false;
    }
    if (isUse) {
      countUse(frame);
    }
    return true;
  }

  /** Keeps a page whose checksum has been checked. */
  public void put(Table table, int number, byte[] bytes, int offset, Rank rank) {
    if ((rank == Rank.SPARE && !hasRoom()) || holds(table, number)) {
      return;
    }
    int frame;
    long stamp;
    synchronized (this) {
      frame = table.dropped ? NONE : claim(table, number, rank);
      stamp = ++stamps;
    }
    if (frame == NONE) {
      return;
    }
    long at = frame * FRAME_BYTES;
    VarHandle.releaseFence();
    WORD.setOpaque(memory, at + TAG, table.tag(number));
    MemorySegment.copy(bytes, offset, memory, JAVA_BYTE, at + CONTENT, PageFormat.SIZE);
    WORD.setRelease(memory, at + STAMP, stamp);
    table.frames[number] = frame + 1;
  }

  /** Frees the frames of a file that nobody will read again. */
  public void drop(Table table) {
    synchronized (this) {
      table.dropped = true;
      tables.remove(table.serial);
    }
    for (int number = 0; number < table.frames.length; number++) {
      if (holds(table, number)) {
        free(table, number);
      }
    }
  }

  /** Gives the memory back. Every store that used the pool must be closed. */
  @Override
  public void close() {
    LazyMemory.discard(memory);
  }

  /** Returns where a page probably starts in the pool's memory, or a negative number. */
  long startOf(Table table, int number) {
    return (table.frames[number] - 1) * FRAME_BYTES + CONTENT;
  }

  /** Reads the pool's memory, which may be changing. */
  byte peek(long at) {
    return memory.get(JAVA_BYTE, at);
  }

  int peekInt(long at) {
    return memory.get(LITTLE_INT, at);
  }

  /** Copies part of a frame's page, and returns whether the frame still had this stamp. */
  boolean copy(long at, long stamp, byte[] into, int from, int to) {
    Objects.checkFromToIndex(from, to, PageFormat.SIZE);
    MemorySegment.copy(memory, JAVA_BYTE, at + CONTENT + from, into, from, to - from);
    VarHandle.acquireFence();
    return (long) WORD.getOpaque(memory, at + STAMP) == stamp;
  }

  /** The tag may be a later filling's, but then no copy will pass with the stamp returned. */
  private long stampOf(Table table, int number, int frame) {
    if (frame == NONE) {
      return NO_STAMP;
    }
    long at = frame * FRAME_BYTES;
    long stamp = (long) WORD.getAcquire(memory, at + STAMP);
    return (long) WORD.getOpaque(memory, at + TAG) == table.tag(number) ? stamp : NO_STAMP;
  }

  private void countUse(int frame) {
    // Looking is a wait for memory, and while the pool has room nobody needs the count.
    if (!hasRoom()) {
      replacement.countUse(frame);
    }
  }

  private synchronized void free(Table table, int number) {
    int frame = table.frames[number] - 1;
    // A read that has been given up may still put this page into another frame.
    if (stampOf(table, number, frame) != NO_STAMP) {
      WORD.setVolatile(memory, frame * FRAME_BYTES + STAMP, NO_STAMP);
      WORD.setVolatile(memory, frame * FRAME_BYTES + TAG, (long) -firstFree - 2);
      firstFree = frame;
      usedFrames = usedFrames - 1;
    }
  }

  /** Returns a frame with no stamp that nobody else will take, or {@link #NONE}. */
  private int claim(Table table, int number, Rank rank) {
    boolean isFull = !hasRoom();
    int frame = !isFull ? takeFree() : rank == Rank.SPARE ? NONE : replacement.choose(evict);
    if (frame != NONE) {
      if (tables.putIfAbsent(table.serial, table) == null) {
        table.placeInPool = ++tablesSeen;
      }
      long page = (table.placeInPool << Table.NUMBER_BITS) + number;
      replacement.admit(frame, isFull && rank == Rank.FETCHED && !replacement.hasReturned(page));
    }
    return frame;
  }

  private synchronized int takeFree() {
    usedFrames = usedFrames + 1;
    if (firstFree == NONE) {
      return touched++;
    }
    int frame = firstFree;
    firstFree = (int) (-(long) WORD.getOpaque(memory, frame * FRAME_BYTES + TAG) - 2);
    return frame;
  }

  /** Returns false if the frame is being filled. */
  private boolean evict(int frame) {
    long at = frame * FRAME_BYTES;
    if ((long) WORD.getAcquire(memory, at + STAMP) == NO_STAMP) {
      return false;
    }
    WORD.setVolatile(memory, at + STAMP, NO_STAMP);
    long tag = (long) WORD.getOpaque(memory, at + TAG);
    int number = (int) (tag & Table.NUMBER_MASK);
    Table owner = tables.get(tag >>> Table.NUMBER_BITS);
    // Only a hint: a table that is still being written may be replacing its array.
    int[] frames = owner == null ? null : owner.frames;
    if (frames != null && number < frames.length && frames[number] == frame + 1) {
      frames[number] = 0;
    }
    return true;
  }
}

package quarry.meta.namespace.store;

import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.protocol.rows.EntryReader;
import quarry.meta.protocol.rows.Words;

/** What one call of a {@link BatchReader} found, by the reads' numbers. A thread needs only one. */
public final class BatchAnswers {
  /** How a read ended. */
  public enum Outcome {
    /** Its bytes are a stored value, or a list's entries for an {@link EntryReader}. */
    FOUND,
    /** There is no such key, or the page is empty. A stat's or a list's bucket exists. */
    ABSENT,
    NO_SUCH_BUCKET,
    /** It lacks pages, or is too much work for a batch. See {@link #takeWait}. */
    DEFERRED
  }

  private static final Outcome[] OUTCOMES = Outcome.values();

  private final ByteWriter out = new ByteWriter(Words.SLACK);
  private final int enoughBytes;
  private final byte[] outcomes;
  private final @Nullable PageWait[] waits;
  private final int[] starts;
  private final int[] ends;
  private final int[] lastNameLengths;

  /**
   * Makes room for the answers to batches of a capacity.
   *
   * @param enoughBytes a call begins no further list once its answers are this long
   */
  public BatchAnswers(int capacity, int enoughBytes) {
    this.enoughBytes = enoughBytes;
    outcomes = new byte[capacity];
    waits = new PageWait[capacity];
    starts = new int[capacity];
    ends = new int[capacity];
    lastNameLengths = new int[capacity];
  }

  public Outcome outcome(int read) {
    return OUTCOMES[outcomes[read]];
  }

  /** Holds the bytes of the reads that were found, and {@link Words#SLACK}. */
  public byte[] bytes() {
    return out.room(Words.SLACK);
  }

  public int start(int read) {
    return starts[read];
  }

  public int end(int read) {
    return ends[read];
  }

  /**
   * Of a list that was found: 0 if no entry follows its page. Otherwise the name for the
   * continuation token has this length, and starts at {@link #end}.
   */
  public int lastNameLength(int list) {
    return lastNameLengths[list];
  }

  /**
   * Of a deferred read: what it lacks. Without that, it must be read through a {@link Fetch}, which
   * can read any.
   */
  public @Nullable PageWait takeWait(int read) {
    PageWait wait = waits[read];
    waits[read] = null;
    return wait;
  }

  /** For readers, like the methods below: where the answers are written. */
  public ByteWriter out() {
    return out;
  }

  public boolean hasEnough() {
    return out.size() >= enoughBytes;
  }

  /** For any outcome but the two that have their own methods. */
  @SuppressWarnings("EnumOrdinal") // Storing a reference would cost the collector a fence.
  public void set(int read, Outcome outcome) {
    outcomes[read] = (byte) outcome.ordinal();
  }

  public void defer(int read, @Nullable PageWait wait) {
    set(read, Outcome.DEFERRED);
    waits[read] = wait;
  }

  /** Notes a read's bytes. Any that have been written after them are a list's last name. */
  public void setFound(int read, int start, int end) {
    set(read, Outcome.FOUND);
    starts[read] = start;
    ends[read] = end;
    lastNameLengths[read] = out.size() - end;
  }
}

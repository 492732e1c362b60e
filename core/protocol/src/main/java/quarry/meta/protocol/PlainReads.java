package quarry.meta.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.rows.Words;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * A batch of {@link PlainRead}s with the same staleness bound, cluster, history, era and demand for
 * a complete bucket. They may differ in their sessions' indexes. It is taken, used and released on
 * one thread.
 */
public final class PlainReads {
  /** About as many as a client puts in a packet. Twice as many were no cheaper. */
  public static final int MAX_READS = 64;

  /** Holds any stat, and any list but one with several very long terms. */
  private static final int MAX_FRAME_BYTES = 4096;

  private static final int MAX_BYTES = 16 << 10;

  /**
   * A thread reuses this many batches, which keep their largest size: under 4 MiB in all. Further
   * ones are only as large as their reads, for which the budget pays.
   */
  private static final int REUSED_BATCHES = 128;

  private static final byte[] NO_BYTES = {};

  /** What became of a frame that was offered. */
  public enum Offer {
    ADDED,
    NOT_PLAIN,
    /** This batch is full, or has another envelope. An empty batch never says so. */
    NEEDS_ANOTHER_BATCH
  }

  private static final class Spares {
    final ArrayDeque<PlainReads> free = new ArrayDeque<>();
    int made;
  }

  private static final FastThreadLocal<Spares> SPARES =
      new FastThreadLocal<>() {
        @Override
        protected Spares initialValue() {
          return new Spares();
        }
      };

  private final @Nullable Spares home;
  private final FieldScanner scanner = new FieldScanner();
  private PlainRead[] reads = {};
  private byte[] bytes = NO_BYTES;
  private byte[] replies = NO_BYTES;
  private int usedBytes;
  private int count;

  // Of the reads that have not been detached.
  private int attached;
  private int attachedBytes;
  private int lists;
  private int work;

  private PlainReads(@Nullable Spares home) {
    this.home = home;
  }

  /** Returns an empty batch. */
  public static PlainReads take() {
    Spares spares = SPARES.get();
    PlainReads spare = spares.free.pollLast();
    if (spare != null) {
      return spare;
    }
    if (spares.made == REUSED_BATCHES) {
      return new PlainReads(null);
    }
    spares.made++;
    return new PlainReads(spares);
  }

  /** Returns a batch of one request, or null if that is not a plain read. */
  public static @Nullable PlainReads of(Request request) {
    if (!request.hasStat() && !request.hasListObjects()) {
      return null;
    }
    byte[] frame = request.toByteArray();
    PlainReads one = take();
    if (one.offer(frame, 0, frame.length) == Offer.ADDED) {
      return one;
    }
    one.release();
    return null;
  }

  /** Ends its use. */
  public void release() {
    replies = NO_BYTES;
    usedBytes = 0;
    count = 0;
    attached = 0;
    attachedBytes = 0;
    lists = 0;
    work = 0;
    if (home != null) {
      home.free.addLast(this);
    }
  }

  /** Copies a frame's content into the batch, if it belongs there. */
  public Offer offer(byte[] frame, int at, int length) {
    Offer room = makeRoom(length);
    if (room != Offer.ADDED) {
      return room;
    }
    System.arraycopy(frame, at, bytes, usedBytes, length);
    return decode(length);
  }

  /** The same, for a frame's content in a buffer, whose indexes do not move. */
  public Offer offer(ByteBuf frame, int at, int length) {
    Offer room = makeRoom(length);
    if (room != Offer.ADDED) {
      return room;
    }
    frame.getBytes(at, bytes, usedBytes, length);
    return decode(length);
  }

  private Offer makeRoom(int length) {
    if (length > MAX_FRAME_BYTES) {
      return Offer.NOT_PLAIN;
    }
    int needed = usedBytes + length + Words.SLACK;
    if (count == MAX_READS || needed > MAX_BYTES) {
      return Offer.NEEDS_ANOTHER_BATCH;
    }
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.min(MAX_BYTES, Math.max(needed, 2 * bytes.length)));
      scanner.setArray(bytes);
    }
    if (count == reads.length) {
      reads = Arrays.copyOf(reads, Math.max(1, 2 * count));
      for (int read = count; read < reads.length; read++) {
        reads[read] = new PlainRead();
      }
    }
    return Offer.ADDED;
  }

  private Offer decode(int length) {
    PlainRead read = reads[count];
    if (!read.decode(scanner.reset(usedBytes, usedBytes + length))) {
      return Offer.NOT_PLAIN;
    }
    if (count > 0 && !read.sharesEnvelopeWith(reads[0], bytes)) {
      return Offer.NEEDS_ANOTHER_BATCH;
    }
    read.frameAt = usedBytes;
    read.frameLength = length;
    usedBytes += length;
    count++;
    tally(read, 1);
    return Offer.ADDED;
  }

  /** How many reads were added, those that have been detached included. */
  public int count() {
    return count;
  }

  public PlainRead get(int read) {
    return reads[read];
  }

  /** How many reads have not been detached. */
  public int attached() {
    return attached;
  }

  /** The length of their frames. */
  public int attachedBytes() {
    return attachedBytes;
  }

  public boolean hasLists() {
    return lists > 0;
  }

  /** See {@link Operation#work}. */
  public int work() {
    return work;
  }

  /** Holds the reads' texts. */
  public byte[] bytes() {
    return bytes;
  }

  /** Holds the replies of the reads that have been answered. */
  public byte[] replies() {
    return replies;
  }

  /** Lends the batch an array of replies, which must not change until the batch is released. */
  public void setReplies(byte[] encoded) {
    replies = encoded;
  }

  /** A read's bucket, valid until the next call. */
  public CharSequence bucket(int read) {
    return scanner.ascii(get(read).bucketAt, get(read).bucketLength);
  }

  /** Whether some {@link BucketPatterns} allow every read's bucket. */
  public boolean isWithin(List<String> patterns) {
    for (int read = 0; read < count && !patterns.isEmpty(); read++) {
      if (!BucketPatterns.allow(patterns, bucket(read))) {
        return false;
      }
    }
    return true;
  }

  /** Stands for the batch: its first read, with the highest minimum index of those attached. */
  public Request envelope() {
    long minIndex = 0;
    for (int read = 0; read < count; read++) {
      minIndex = Math.max(minIndex, get(read).isDetached ? 0 : get(read).minIndex);
    }
    Request first = request(0);
    return minIndex == first.getMinIndex()
        ? first
        : first.toBuilder().setMinIndex(minIndex).build();
  }

  /** Parses a read with the generated parser. */
  public Request request(int read) {
    try {
      return Request.parser().parseFrom(bytes, get(read).frameAt, get(read).frameLength);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a malformed frame was taken for a plain read", e);
    }
  }

  /** Parses the reply of a read that has been answered. */
  public Reply reply(int read) {
    try {
      return Reply.parser().parseFrom(replies, get(read).replyAt, get(read).replyLength);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a reply was encoded wrongly", e);
    }
  }

  /** Takes a read out of the batch. */
  public Request detach(int read) {
    markDetached(get(read));
    return request(read);
  }

  /** Moves the attached reads that have no reply, from this one on, into a new batch. */
  public PlainReads detachFrom(int first) {
    PlainReads rest = take();
    for (PlainRead read : Arrays.asList(reads).subList(first, count)) {
      if (!read.isDetached && read.replyLength == 0) {
        markDetached(read);
        rest.offer(bytes, read.frameAt, read.frameLength);
      }
    }
    return rest;
  }

  private void markDetached(PlainRead read) {
    if (read.isDetached) {
      throw new IllegalStateException("a read was detached twice");
    }
    read.isDetached = true;
    tally(read, -1);
  }

  private void tally(PlainRead read, int sign) {
    attached += sign;
    attachedBytes += sign * read.frameLength;
    lists += read.isList ? sign : 0;
    work += sign * (read.isList ? Operations.workOfList(read.pageKeys) : 1);
  }
}

package quarry.meta.requests.connection;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.PlainRead;
import quarry.meta.protocol.PlainReads;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.protocol.budget.ConnectionBudget;
import quarry.meta.protocol.rows.Words;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.requests.Loop;

/**
 * Gathers a connection's replies, and writes them with one system call, at the latest once the loop
 * has finished the tasks that it already has. Called on the connection's loop.
 */
final class ReplyWriter {
  /** Past this, a buffer is handed to the socket instead of being grown. */
  private static final int BUFFER_BYTES = BudgetLimits.ALLOWANCE_BYTES;

  private static final VarHandle LENGTH =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private final Loop loop;
  private final ClientSocket socket;
  private final ConnectionBudget budget;
  private final Runnable flushTask = this::flushIfPending;
  private @Nullable ByteBuf buffer;
  private boolean flushPending;

  // What has been handed to the socket since the last flush, and what was paid for that.
  private long handedBytes;
  private long paidBytes;

  ReplyWriter(Loop loop, ClientSocket socket, ConnectionBudget budget) {
    this.loop = loop;
    this.socket = socket;
    this.budget = budget;
  }

  /** Returns false, having written nothing, if there is no room. */
  boolean write(long id, Reply reply) {
    return write(id, reply, false);
  }

  /**
   * Writes the reply of each read that has one.
   *
   * @param shared the fields to add to each
   * @param unsent told the number of each attached read that has no reply, or no room for it
   */
  void writeAll(PlainReads batch, Reply shared, IntConsumer unsent) {
    ByteWriter fields = fieldsOf(shared);
    // Thousands of lone callers would otherwise each hold a whole buffer for a hundred bytes.
    int leastBytes = batch.count() == 1 && !flushPending ? 0 : BUFFER_BYTES;
    for (int next = 0; next < batch.count() && socket.isOpen(); ) {
      PlainRead read = batch.get(next);
      ByteBuf out =
          read.isDetached || read.replyLength == 0
              ? null
              : bufferFor(mostBytes(read, fields), leastBytes, false);
      if (out != null) {
        next = fill(out, batch, next, fields);
      } else if (read.isDetached) {
        next++;
      } else {
        unsent.accept(next++);
      }
    }
  }

  /**
   * As {@link #writeAll} and {@link #flush}, but with no buffer. Returns false, having done
   * nothing, unless every attached read has a reply, they are short, and no other reply is waiting.
   */
  boolean sendAll(PlainReads batch, Reply shared) {
    if (flushPending || batch.attached() == 0 || !socket.isOpen()) {
      return false;
    }
    ByteWriter fields = fieldsOf(shared);
    byte[] frames = Frames.scratch(BUFFER_BYTES + Words.SLACK);
    int end = 0;
    for (int next = 0; next < batch.count(); next++) {
      PlainRead read = batch.get(next);
      if (read.isDetached) {
        continue;
      } else if (read.replyLength == 0 || end + mostBytes(read, fields) > BUFFER_BYTES) {
        return false;
      }
      end = putFrame(frames, end, batch, read, fields);
    }
    if (!budget.replies.take(end)) {
      return false;
    }
    socket.send(frames, end);
    onFlushed(end, end);
    return true;
  }

  /** Returns what follows each reply of a batch, up to its id. */
  private static ByteWriter fieldsOf(Reply shared) {
    int indexBytes =
        CodedOutputStream.computeUInt64Size(Reply.INDEX_FIELD_NUMBER, shared.getIndex());
    ByteString told =
        shared.getIndex() != 0 && shared.getSerializedSize() == indexBytes
            ? ByteString.EMPTY
            : shared.toBuilder().clearIndex().build().toByteString();
    return new ByteWriter(told.size() + 1 + Words.SLACK).raw(told).varintTag(Reply.ID_FIELD_NUMBER);
  }

  /** Appends replies while they fit, with one copy, and returns the number of the next read. */
  private static int fill(ByteBuf out, PlainReads batch, int first, ByteWriter fields) {
    int room = out.writableBytes();
    byte[] frames = Frames.scratch(room + Words.SLACK);
    int end = 0;
    int next = first;
    for (; next < batch.count(); next++) {
      PlainRead read = batch.get(next);
      if (read.isDetached || read.replyLength == 0 || end + mostBytes(read, fields) > room) {
        break;
      }
      end = putFrame(frames, end, batch, read, fields);
    }
    out.writeBytes(frames, 0, end);
    return next;
  }

  /** Returns where the frame ends. */
  private static int putFrame(
      byte[] frames, int at, PlainReads batch, PlainRead read, ByteWriter fields) {
    int start = at + Integer.BYTES;
    System.arraycopy(batch.replies(), read.replyAt, frames, start, read.replyLength);
    Words.copy(fields.array(), 0, frames, start + read.replyLength, fields.size());
    int end = ByteWriter.putVarint(frames, start + read.replyLength + fields.size(), read.id);
    LENGTH.set(frames, at, end - start);
    return end;
  }

  private static int mostBytes(PlainRead read, ByteWriter fields) {
    return Frames.MAX_OVERHEAD_BYTES + read.replyLength + fields.size();
  }

  /** For a reply that cannot give way to a refusal. Without room, the connection is closed. */
  void writeEssential(long id, Reply reply) {
    if (!write(id, reply, true)) {
      budget.evict();
    }
  }

  void flush() {
    flushPending = false;
    handOver();
    long handed = handedBytes;
    long paid = paidBytes;
    handedBytes = 0;
    paidBytes = 0;
    socket.flush();
    onFlushed(handed, paid);
  }

  /** The socket nearly always takes everything at once, and then no listener is needed. */
  private void onFlushed(long handed, long paid) {
    if (budget.hasUnsent()) {
      budget.beginSending(handed);
      socket.whenSent(() -> budget.finishSending(budget.replies, paid));
    } else {
      budget.onSentAtOnce(budget.replies, paid);
    }
  }

  void flushIfPending() {
    if (flushPending) {
      flush();
    }
  }

  private boolean write(long id, Reply reply, boolean essential) {
    int bytes = Frames.MAX_OVERHEAD_BYTES + reply.getSerializedSize();
    ByteBuf out = bufferFor(bytes, BUFFER_BYTES, essential);
    if (out == null) {
      return !socket.isOpen();
    }
    if (bytes <= BUFFER_BYTES) {
      Frames.writeWithId(out, reply, id);
    } else {
      Frames.write(out, reply.toBuilder().setId(id).build());
    }
    return true;
  }

  /** Returns null if there is no room, or the socket is closed. */
  private @Nullable ByteBuf bufferFor(int bytes, int leastBytes, boolean essential) {
    if (buffer != null && buffer.writableBytes() >= bytes) {
      return buffer;
    }
    return socket.isOpen() ? newBuffer(Math.max(bytes, leastBytes), essential) : null;
  }

  /** Handing a buffer over can finish other calls, and so come back here. */
  private @Nullable ByteBuf newBuffer(int bytes, boolean essential) {
    if (!take(bytes, essential)) {
      flush();
      if (!take(bytes, essential)) {
        return null;
      }
    }
    handOver();
    if (!flushPending) {
      flushPending = true;
      loop.execute(flushTask);
    }
    buffer = socket.allocate(bytes);
    return buffer;
  }

  private boolean take(int bytes, boolean essential) {
    return essential ? budget.replies.takeEssential(bytes) : budget.replies.take(bytes);
  }

  private void handOver() {
    for (ByteBuf full = buffer; full != null; full = buffer) {
      buffer = null;
      handedBytes += full.readableBytes();
      paidBytes += full.maxCapacity();
      socket.write(full);
    }
  }
}

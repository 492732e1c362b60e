package quarry.meta.server.net;

import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.Reply;

/**
 * Gathers a connection's replies, and writes them with one system call once the loop has finished
 * the tasks that it already has. Called on the channel's loop.
 */
final class ReplyWriter {
  /** Past this, a buffer is handed to the channel instead of being grown. */
  private static final int BUFFER_BYTES = 16 << 10;

  private static final int SCRATCH_BYTES = 256 << 10;

  /** Protobuf encodes fastest into an array. */
  private static final FastThreadLocal<byte[]> SCRATCH =
      new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
          return new byte[SCRATCH_BYTES];
        }
      };

  private final Channel channel;
  private final Runnable flushTask = this::flush;
  private @Nullable ByteBuf buffer;

  ReplyWriter(Channel channel) {
    this.channel = channel;
  }

  /** Adds the id in front of the reply's own fields, so that the reply need not be rebuilt. */
  void write(long id, Reply reply) {
    int size =
        CodedOutputStream.computeUInt64Size(Reply.ID_FIELD_NUMBER, id) + reply.getSerializedSize();
    byte[] bytes = size <= SCRATCH_BYTES ? SCRATCH.get() : new byte[size];
    try {
      CodedOutputStream out = CodedOutputStream.newInstance(bytes, 0, size);
      out.writeUInt64(Reply.ID_FIELD_NUMBER, id);
      reply.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    room(Integer.BYTES + size).writeInt(size).writeBytes(bytes, 0, size);
  }

  void flush() {
    if (buffer != null) {
      ByteBuf full = buffer;
      buffer = null;
      channel.writeAndFlush(full, channel.voidPromise());
    }
  }

  private ByteBuf room(int bytes) {
    ByteBuf current = buffer;
    if (current != null && current.writableBytes() >= bytes) {
      return current;
    }
    ByteBuf fresh = channel.alloc().ioBuffer(Math.max(bytes, BUFFER_BYTES));
    buffer = fresh;
    if (current == null) {
      channel.eventLoop().execute(flushTask);
    } else {
      channel.write(current, channel.voidPromise());
    }
    return fresh;
  }
}

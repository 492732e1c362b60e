package quarry.meta.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.wire.Reply;

/**
 * Gathers a connection's replies, and writes them with one system call once the loop has finished
 * the tasks that it already has. Called on the channel's loop.
 */
final class ReplyWriter {
  /** Past this, a buffer is handed to the channel instead of being grown. */
  private static final int BUFFER_BYTES = 16 << 10;

  private final Channel channel;
  private final Runnable flushTask = this::flush;
  private @Nullable ByteBuf buffer;

  ReplyWriter(Channel channel) {
    this.channel = channel;
  }

  void write(long id, Reply reply) {
    Frames.writeWithId(room(Frames.MAX_OVERHEAD_BYTES + reply.getSerializedSize()), reply, id);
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

package quarry.meta.requests.connection;

import io.netty.buffer.ByteBuf;

/** What a {@link ClientConnection} needs of its socket. Called on the connection's loop. */
public interface ClientSocket {
  boolean isOpen();

  /** False while the client has left too many replies unread, and once closed. */
  boolean isWritable();

  void setReading(boolean reading);

  /** Returns a buffer that cannot grow. */
  ByteBuf allocate(int bytes);

  /** Takes over the buffer, and sends it after the next {@link #flush}. */
  void write(ByteBuf replies);

  void flush();

  /** Writes a copy of some bytes, and flushes. */
  default void send(byte[] replies, int length) {
    write(allocate(length).writeBytes(replies, 0, length));
    flush();
  }

  /** Runs the task once all that was written has been sent, or dropped by a close. */
  void whenSent(Runnable task);
}

package peers.others;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import peers.harness.Cluster;

/**
 * A pipelined TCP connection. Frames queued while a write is in progress go out together in the
 * next one.
 */
final class Wire {
  static final byte PUT = 0,
      PUT_SHARED = 1,
      GET_FRESH = 2,
      GET_SHARED = 3,
      IS_LEADER = 4,
      OK = 5,
      FAILED = 6;
  static final byte[] EMPTY = {};

  interface Handler {
    void frame(Wire wire, byte type, long id, byte[] body);
  }

  private final Socket socket;
  private ByteBuffer queued = ByteBuffer.allocate(1 << 16);
  private boolean closed;

  Wire(Socket socket, Handler handler) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    Cluster.daemon(() -> readLoop(handler));
    Cluster.daemon(this::writeLoop);
  }

  synchronized boolean send(byte type, long id, byte[] body) {
    if (closed) return false;
    if (queued.remaining() < body.length + 11)
      queued = ByteBuffer.allocate(queued.capacity() * 2).put(queued.flip());
    if (queued.position() == 0) notify();
    queued.put(type).putLong(id).putShort((short) body.length).put(body);
    return true;
  }

  private void readLoop(Handler handler) {
    try (DataInputStream in =
        new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16))) {
      for (ByteBuffer header = ByteBuffer.allocate(11); ; ) {
        in.readFully(header.array());
        byte[] body = new byte[header.getShort(9)];
        in.readFully(body);
        handler.frame(this, header.get(0), header.getLong(1), body);
      }
    } catch (IOException e) {
      close();
    }
  }

  private void writeLoop() {
    try {
      for (ByteBuffer out = ByteBuffer.allocate(1 << 16); ; out.clear()) {
        synchronized (this) {
          while (queued.position() == 0 && !closed) wait();
          if (closed) return;
          ByteBuffer full = queued;
          queued = out;
          out = full;
        }
        socket.getOutputStream().write(out.array(), 0, out.position());
      }
    } catch (IOException | InterruptedException e) {
      close();
    }
  }

  private synchronized void close() {
    closed = true;
    notify();
  }
}

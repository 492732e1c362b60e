package quarry.meta.ledgerview;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Forwards connections to a database, and can slow them, or stall one without closing it. */
final class StallingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final String url;
  private final URI target;

  /** Connections with a lower number forward nothing any more. */
  private volatile int firstAlive;

  private final AtomicLong bytesUntilStall = new AtomicLong(Long.MAX_VALUE);
  private volatile long bytesPerSecond = Long.MAX_VALUE;
  final CountDownLatch stalled = new CountDownLatch(1);

  StallingProxy(String url) throws IOException {
    this.url = url;
    this.target = URI.create(url.substring("jdbc:".length()));
    Thread.startVirtualThread(this::accept);
  }

  String url() {
    return url.replace(target.getAuthority(), "127.0.0.1:" + listener.getLocalPort());
  }

  /** Stalls the connections that are open. New ones work. */
  void stall() {
    firstAlive = sockets.size();
    stalled.countDown();
  }

  /** Stalls once clients have sent so many more bytes, as a pause in mid-batch does. */
  void stallAfter(long bytes) {
    bytesUntilStall.set(bytes);
  }

  /** Limits what each client can send. */
  void slowTo(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  private void accept() {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(target.getHost(), target.getPort());
        int number = sockets.size();
        sockets.addAll(List.of(client, server));
        Thread.startVirtualThread(() -> forward(number, client, server, true));
        Thread.startVirtualThread(() -> forward(number, server, client, false));
      }
    } catch (IOException _) {
      // The proxy was closed.
    }
  }

  private void forward(int number, Socket from, Socket to, boolean counted) {
    byte[] bytes = new byte[8192];
    try {
      for (int length; (length = from.getInputStream().read(bytes)) > 0; ) {
        if (counted && bytesUntilStall.addAndGet(-length) < 0) {
          stallAfter(Long.MAX_VALUE);
          stall();
        }
        if (number < firstAlive) {
          return;
        }
        if (counted) {
          LockSupport.parkNanos(length * 1_000_000_000L / bytesPerSecond);
        }
        to.getOutputStream().write(bytes, 0, length);
      }
      if (number >= firstAlive) {
        to.close();
      }
    } catch (IOException _) {
      // One side has gone.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}

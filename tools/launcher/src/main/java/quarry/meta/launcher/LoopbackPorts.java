package quarry.meta.launcher;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/** Loopback ports. */
public final class LoopbackPorts {
  static final String HOST = "127.0.0.1";

  // Below the ephemeral range, so that no outgoing connection takes a stopped node's port.
  private static final int LOWEST = 24_000;
  private static final int HIGHEST = 32_000;
  private static final int ATTEMPTS = 50;

  private LoopbackPorts() {}

  /** Returns the first of {@code count} consecutive ports that are free just now. */
  public static int findFree(int count) throws IOException {
    for (int attempt = 1; ; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(LOWEST, HIGHEST - count);
      try {
        requireFree(first, count);
        return first;
      } catch (BindException e) {
        if (attempt == ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  static void requireFree(int first, int count) throws IOException {
    for (int port = first; port < first + count; port++) {
      try (ServerSocket socket = new ServerSocket()) {
        socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      } catch (BindException e) {
        throw new BindException(
            "cannot use port %d (%s); the cluster needs ports %d to %d"
                .formatted(port, e.getMessage(), first, first + count - 1));
      }
    }
  }
}

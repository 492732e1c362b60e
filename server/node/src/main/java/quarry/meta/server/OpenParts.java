package quarry.meta.server;

import io.netty.channel.EventLoopGroup;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.server.net.Sockets;

/** The parts of a running node, which close in the reverse of the order in which they opened. */
final class OpenParts implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OpenParts.class);
  private static final int LOOP_STOP_SECONDS = 5;

  private final Deque<AutoCloseable> parts = new ArrayDeque<>();

  <T extends AutoCloseable> T keep(T part) {
    parts.push(part);
    return part;
  }

  /** Makes event loops. Stopping them closes their connections. */
  EventLoopGroup loops(String name, int threads) {
    EventLoopGroup loops = Sockets.loops(name, threads);
    keep(() -> stop(loops));
    return loops;
  }

  static void stop(EventLoopGroup loops) {
    loops.shutdownGracefully(0, LOOP_STOP_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Override
  public void close() {
    while (!parts.isEmpty()) {
      try {
        parts.pop().close();
      } catch (Exception e) {
        LOG.warn("A part of the node did not close cleanly", e);
      }
    }
  }
}

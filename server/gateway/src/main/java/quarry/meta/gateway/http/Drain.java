package quarry.meta.gateway.http;

import io.netty.channel.Channel;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The event that tells each connection that the node is stopping. A caller's connection joins, and
 * closes once it has answered what it has taken. A peer's carries on, since those answers need it.
 */
public final class Drain {
  private final Queue<Channel> callers = new ConcurrentLinkedQueue<>();

  public void join(Channel caller) {
    callers.add(caller);
  }

  public Iterable<Channel> callers() {
    return callers;
  }
}

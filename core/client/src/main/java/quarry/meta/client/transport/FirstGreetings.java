package quarry.meta.client.transport;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Holds back a new client's first connections until every node that it has dialled has answered or
 * failed. One of them may be revoked, and only the others would say so. Used on one event loop.
 */
final class FirstGreetings<C> {
  /** What a silent seed may cost, from the first greeting on. */
  private static final long PATIENCE_MS = 500;

  private final EventLoop loop;
  private final Set<C> awaited = new HashSet<>();
  private final List<Runnable> held = new ArrayList<>();
  private boolean over;

  FirstGreetings(EventLoop loop) {
    this.loop = loop;
  }

  void onDialled(C connection) {
    if (!over && held.isEmpty()) {
      awaited.add(connection);
    }
  }

  /** Runs {@code open} once the others have been heard. */
  void onGreeted(C connection, Runnable open) {
    awaited.remove(connection);
    held.add(open);
    if (over || awaited.isEmpty()) {
      release();
    } else if (held.size() == 1) {
      loop.schedule(this::release, PATIENCE_MS, TimeUnit.MILLISECONDS);
    }
  }

  void onClosed(C connection) {
    if (awaited.remove(connection) && awaited.isEmpty() && !held.isEmpty()) {
      // Events must not come from inside the dispatcher's own call.
      loop.execute(this::release);
    }
  }

  private void release() {
    over = true;
    awaited.clear();
    List<Runnable> ready = List.copyOf(held);
    held.clear();
    ready.forEach(Runnable::run);
  }
}

package quarry.meta.client.transport;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Holds back a new client's first connections until every seed has answered or failed. Any of them
 * may be revoked, and only the others would say so. A reader dials only two seeds, so the remaining
 * ones are heard after those. Used on one event loop.
 */
final class FirstGreetings<C> {
  /** What a silent seed may cost, from the first greeting on. */
  static final long PATIENCE_MS = 500;

  private final EventLoop loop;
  private final Set<C> awaited = new HashSet<>();
  private final List<Runnable> held = new ArrayList<>();
  private final Supplier<List<C>> dialOtherSeeds;
  private boolean widened;
  private boolean over;

  FirstGreetings(EventLoop loop, Supplier<List<C>> dialOtherSeeds) {
    this.dialOtherSeeds = dialOtherSeeds;
    this.loop = loop;
  }

  void onDialled(C connection) {
    if (!over && held.isEmpty()) {
      awaited.add(connection);
    }
  }

  boolean awaits(C connection) {
    return awaited.contains(connection);
  }

  /** Runs {@code open} once the others have been heard. */
  void onGreeted(C connection, Runnable open) {
    awaited.remove(connection);
    held.add(open);
    if (over || awaited.isEmpty()) {
      onAllHeard();
    } else if (held.size() == 1) {
      loop.schedule(this::widen, PATIENCE_MS, TimeUnit.MILLISECONDS);
    }
  }

  void onClosed(C connection) {
    if (awaited.remove(connection) && awaited.isEmpty() && !held.isEmpty()) {
      // Events must not come from inside the dispatcher's own call.
      loop.execute(this::onAllHeard);
    }
  }

  private void onAllHeard() {
    if (!widened && !over) {
      widen();
    } else if (awaited.isEmpty()) {
      release();
    }
  }

  private void widen() {
    if (over || widened) {
      return;
    }
    widened = true;
    awaited.clear();
    awaited.addAll(dialOtherSeeds.get());
    if (awaited.isEmpty()) {
      release();
    } else {
      loop.schedule(this::release, PATIENCE_MS, TimeUnit.MILLISECONDS);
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

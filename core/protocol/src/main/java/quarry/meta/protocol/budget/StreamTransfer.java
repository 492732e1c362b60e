package quarry.meta.protocol.budget;

import java.util.Set;

/**
 * A request or a reply on one of a connection's streams. It is timed by itself, so that it cannot
 * hold its memory behind the progress of other streams. For the connection's thread.
 */
public final class StreamTransfer {
  private final Set<StreamTransfer> unfinished;
  private final Runnable abort;
  private final Transfers timer = new Transfers();
  private long movedBytes;

  StreamTransfer(Set<StreamTransfer> unfinished, Runnable abort) {
    this.abort = abort;
    this.unfinished = unfinished;
    timer.begin();
  }

  public void onMoved(long bytes) {
    movedBytes += bytes;
  }

  /** May be called more than once. */
  public void finish() {
    unfinished.remove(this);
  }

  void abort() {
    finish();
    abort.run();
  }

  /** Returns whether the other end has taken too long. */
  boolean tick(boolean isInTheWay) {
    return timer.tick(movedBytes, isInTheWay);
  }
}

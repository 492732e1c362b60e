package quarry.meta.ledgerview.mirror;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Since when a mirror has known of entries that it has not applied. An entry's own time is by
 * another machine's clock, and hides lag if that is ahead of the store's. For one thread.
 */
public final class Backlog {
  private static final long SPACING_MS = 1_000;

  private record Sighting(long index, long atMs) {}

  private final Deque<Sighting> ahead = new ArrayDeque<>();

  /** The stored time that the mirror started from, until its first entry; 0 if there is none. */
  private long resumedAtMs;

  /** The most that the log's clock can be ahead of the store's, until the mirror has caught up. */
  private long leadMs;

  public Backlog(long storedCurrentAtMs) {
    this.resumedAtMs = storedCurrentAtMs;
  }

  /**
   * The earliest time, by the store's clock, of the next entry. The first came after the stored
   * time.
   */
  public long dated(long entryMs) {
    if (resumedAtMs != 0) {
      leadMs = Math.max(0, entryMs - resumedAtMs);
      resumedAtMs = 0;
    }
    return entryMs - leadMs;
  }

  /** From now on its own sightings bound the lag. */
  public void caughtUp() {
    resumedAtMs = 0;
    leadMs = 0;
  }

  /** The freshness at a commit, with a time that is no later than that of the oldest sighting. */
  public Generation.Freshness freshness(
      long index, long sourceIndex, long currentAtMs, long wallMs) {
    while (!ahead.isEmpty() && ahead.getFirst().index <= index) {
      ahead.removeFirst();
    }
    if (sourceIndex > index && (ahead.isEmpty() || wallMs - ahead.getLast().atMs >= SPACING_MS)) {
      ahead.add(new Sighting(sourceIndex, wallMs));
    }
    long sinceMs = ahead.isEmpty() ? currentAtMs : Math.min(currentAtMs, ahead.getFirst().atMs);
    return new Generation.Freshness(Math.max(index, sourceIndex), sinceMs, wallMs);
  }
}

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

package quarry.meta.faults.history;

/**
 * Which index a read asked for.
 *
 * @param value the bound in milliseconds, or the pin's index
 */
public record Freshness(Mode mode, long value) {
  public static final Freshness DEFAULT = new Freshness(Mode.DEFAULT, 0);

  /** The ways to ask. */
  public enum Mode {
    DEFAULT,
    STALE,
    PINNED
  }

  public static Freshness staleBy(long boundMs) {
    return new Freshness(Mode.STALE, boundMs);
  }

  public static Freshness pinnedAt(long index) {
    return new Freshness(Mode.PINNED, index);
  }
}
